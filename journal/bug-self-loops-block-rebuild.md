# Self-loops kept a forest node from recomputing the tree

| | |
|---|---|
| Found by | An independent tester (a model), as a regression of [the rebuild's memory check](bug-recovery-overloads-survivor.md) |
| Symptom | A graph of 2 sites had a million self-loops. After the loss of its disk, a forest node of 128 MiB refused to recompute the tree, "since the sites do not fit". |
| Cause | The check charged each site of the rebuild's table, which also had those of the self-loops. |
| Fix | The rebuild skips self-loops. Its link ids are distinct, so they replace no other link. |
| Cost | One comparison per link, not measured |
| Test | `test_self_loops_do_not_count_as_sites_in_a_recomputation` |
