# A copy kept the links of transactions that the database had lost

| | |
|---|---|
| Found by | A review of the documented limits by a model. |
| Symptom | After a failover to an asynchronous standby the connector exited, and even `--recopy` left those links. The remedy was an empty cluster. |
| Cause | A copy deletes the ids of the registry, which is in the database and had lost the same transactions. |
| Fix | Such a copy exports the cluster's link ids, and looks for those that the registry lacks. The offset has the range of the source's ids and the number of its updates. If the connectors' numbers add up to the cluster's version, and their ranges are disjoint, the links are the source's own and are deleted. Otherwise the operator marks them in `unknown_links`. A running connector does this by itself on a later timeline. It also repeats its takeover if the failover has lost that. |
| Not chosen | By reasoning only. Deleting every link that the table lacks would delete other writers' links. An owner for each link would change every stored format. The 1,024 bytes of an offset hold too few ids. A checksum of the live ids needs a lookup for each update. |
| Test | `test_postgres_failover.py`: the seeded test, `test_links_of_lost_transactions_are_deleted_beside_another_connector`, `test_operator_decides_about_links_that_another_writer_may_have_put`, `test_connector_continues_if_a_failover_loses_its_start` |
| Cost | One export of the graph after such a failover. A manual step remains beside other writers, after a restore, and for a cluster that 0.2.0 has filled. |
