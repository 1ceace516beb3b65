# Links of lost transactions survived a restore or a recovery of the cluster

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | After an asynchronous failover, the cluster kept a link that the table lacked, without an error and despite `--recopy`. The tree was wrong. |
| Cause | Only an offset beyond the database's last chunk started the search for lost links. A recovery from checkpoints keeps links that are newer than the offsets. A restore brings back an offset of the abandoned timeline, whose chunk number the database has passed since. |
| First fix | The connector also searched if it had evidence of both events: another cluster or generation than the offset's, and a failover or restore of the database, for which the state recorded the last chunk before it. That missed a database that was reset to a file-system image, which keeps its timeline and looks restarted. It also missed a dump that was restored into the same database, and a restored cluster without any offset of the source, which looked like a new one. |
| Fix | The connector searches unless it has evidence that nothing was lost. The offset records the cluster's generation, and the database's *incarnation*: a hash of the server's id, timeline and start time, and of the state table's file. If both differ from the present ones, the search covers all ids that the keys can have. So it does without an offset, unless the cluster has never been restored or recovered, and is not the one from which the source was deleted. This replaces the recorded chunk. |
| Not chosen | Storing the abandoned chunk ranges would spare a search after a lossless failover or a restart. But a backup of a recovered cluster has an offset outside those ranges, and still has the lost link. |
| Cost | After a restore or recovery of the cluster, a mere restart of PostgreSQL since the offset causes a copy and one export of the graph. With integer keys, the operator must then mark the links of other writers, even if nothing was lost. The links in the registries of connectors with the same database and role need no decision. The offset has two more numbers. |
| Limits | A virtual machine that is reset together with its memory keeps the incarnation. That matters only if the cluster is also recovered to an offset from before that snapshot, with later links. A database from before the first copy, with a cluster that has lost the offset, looks like a new setup. An offset of 0.2.0 may be newer than a restore, so the first start after an upgrade searches only with `--recopy` or after a failover. |
| Tests | `test_restored_link_of_a_lost_transaction_is_found`, `test_lost_link_that_is_newer_than_the_recovered_offset_is_found`, `test_lost_link_is_found_after_*`. Two guard against a needless exit: `test_restore_after_a_lossless_failover_needs_no_decision_about_another_connector` and `test_link_of_another_writer_needs_a_decision_only_after_a_restore_and_a_restart`. |
