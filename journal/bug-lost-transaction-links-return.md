# Links of lost transactions survived a restore or a recovery of the cluster

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | After an asynchronous failover, the cluster kept a link that the table lacked, without an error and despite `--recopy`. The tree was wrong. |
| Cause | Only an offset beyond the database's last chunk started the search for lost links. A recovery from checkpoints keeps links that are newer than the offsets. A restore brings back an offset of the abandoned timeline, whose chunk number the database has passed since. |
| Fix | The offset records the cluster's generation, and the state records the last chunk before each failover or restore of the database. The connector also searches if the cluster or its generation has changed since the offset, and the database has forked since it too. The offset's range of ids may be outdated then, so the search covers all ids that the keys can have. |
| Not chosen | Storing the abandoned chunk ranges would spare a search after a lossless failover. But a backup of a recovered cluster has an offset outside those ranges, and still has the lost link. |
| Cost | If both events coincide, the graph is exported once, and the operator must mark the links of other writers, even if nothing was lost. The links in the registries of connectors with the same database and role need no decision. The offset has one more number. |
| Limits | The search needs evidence of both events. A database that is reset to a file-system image keeps its timeline, and looks restarted if the recovered offset is older than that image. A restored cluster without any offset of the source looks like a new one. Both keep the lost link, as the two `xfail` tests `test_lost_link_is_found_after_a_*` show. |
| Tests | `test_restored_link_of_a_lost_transaction_is_found`, `test_lost_link_that_is_newer_than_the_recovered_offset_is_found`; `test_restore_after_a_lossless_failover_needs_no_decision_about_another_connector` guards against a needless exit. |
