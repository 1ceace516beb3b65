# A return from a spare cluster kept the links of lost transactions

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | A site failed with its primary and its cluster. The connector followed the promoted standby into a spare cluster, and later returned to the first one. That cluster kept the link of a lost transaction, without an error and despite `--recopy`. |
| Cause | The copy into the spare cluster reused the lost transaction's chunk number, so the first cluster's offset was no longer ahead of the database. |
| Fix | The connector searches the offset's range of ids if the state names another cluster or generation, and the database's [incarnation](bug-lost-transaction-links-return.md) is not the offset's. The state gets the new cluster only after a successful resumption or with a copy, so a kill cannot erase that evidence. |
| Cost | One export of the graph after such a return. |
| Test | `test_lost_link_is_deleted_after_a_return_from_a_spare_cluster` |
