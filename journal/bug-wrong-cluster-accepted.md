# Wrong endpoints overwrote another cluster's links

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | If the table had not changed since its first copy, a cluster without an offset got that copy. A running connector also filled a new cluster that awaited its restore, and emptied the tree table. |
| Cause | The state could not tell a wrong cluster from one that had not yet stored the first copy. |
| Fix | Each copy and resumption records the cluster's id. A restored cluster and its original both have an offset, so each is refused while a connector streams to the other. The tree mirror writes only for the cluster and the server that the follower has validated. |
| Test | `test_postgres_privileges.py`: `test_other_cluster_is_refused_although_the_table_has_not_changed`, `test_restored_cluster_is_refused_while_its_original_is_followed`; `test_postgres_tree_table.py`: `test_empty_cluster_at_the_same_address_gets_no_links_and_keeps_the_tree_table` |
| Cost | A connector that starts with a copy does not update the tree table until that copy is stored. |
