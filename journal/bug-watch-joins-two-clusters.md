# A watch continued in another cluster at the same address

**Found by** an independent tester of the clients (a model).

**Symptom.** A cluster was deleted and founded again within a watch's timeout. `spantree watch` and `watch_tree` then delivered its changes after those of the old one, without an error, so a mirror was wrong.

**Cause.** A watch resumed by its version alone. A restored cluster refuses that version, but a new one assigns it again.

**Fix.** A watch ends with `history_truncated` when `Spantree-Cluster-Id` differs from that of its start. A second tester (a model) replaced the cluster between an export and the
first change of its watch, so in Python a `from_version` that the client has seen belongs to the cluster that it last used.

**Test.** `test_watch_continues_only_in_its_own_cluster`. **Cost.** None.
