# A full shard node refused a default batch of deletes

| | |
|---|---|
| Found by | An independent tester (a model), as a regression of the [bound for epochs](bug-large-write-exceeds-memory.md) |
| Symptom | After an import until `memory_full`, shard nodes of 150 MiB with 8 cores took only 84,075 deletes at once, and nodes of 200 MiB with 32 cores 97,704. |
| Cause | The reserves for rebuilds covered the last 10% of the limit, so the budget was only the epoch's reserve. The charge also grew with the cores, without a bound. |
| Fix | On a node without the forest, a batch may always use that 10% too. A node runs at most one compute thread per 8 MiB of its limit, and is charged for those. |
| Cost | A node under 256 MiB uses fewer than 32 compute threads. The effect on its speed was not measured. |
| Test | `test_full_shard_nodes_take_a_default_batch_of_deletes` in `tests/regression/test_epoch_memory.py`. The nodes peak at about 105 of 150 MiB. |

`test_reprices_on_a_full_node_stay_within_its_memory_limit` was suspected of a second regression, since its import sometimes ended
with "await their epoch". With six clusters on one core, 0.2.0 failed in the same way in 3 of 3 runs: the epoch of the bulk run outlasts the import's
`--timeout 5`. The test now resumes the import, and still requires the refusal for memory.
