# One write to a single slot took its replicas beyond their memory

| | |
|---|---|
| Found by | An independent tester (a model) of the [bound for epochs](bug-large-write-exceeds-memory.md). 0.2.0 has it too. |
| Symptom | 1,000,000 puts of one link took the three replicas of its slot to 157 of 100 MiB, again at each start. Different links of one slot took them to 330 of 104 MiB. |
| Cause | Admission charged a slot the mean number of updates, which is not a bound. |
| Fix | A shard node allows for all updates in one slot: 200 bytes each, and in a request above a batch 320, or 420 for those that are not counted as cuts. |
| What failed | 200 bytes cover the repeated link, but not new links. With 320 bytes, 1 of 20 runs still reached 112 of 104 MiB, which is 370 bytes per put. |
| Cost | The log does not count a request's updates by slot, so small shard nodes also refuse more of the evenly spread requests. Nearly empty nodes of 100 MiB take about 120,000 updates at once. `spantree plan` prints more memory for the shard nodes of small graphs. |
| Test | `test_largest_write_to_a_single_slot_fits` in `tests/regression/test_epoch_memory.py` |
| Fixed [later](bug-skewed-puts-exceed-memory.md) | A bulk run was still admitted by the mean: `test_import_into_a_single_slot_fits` reached 114 of 104 MiB. The worst case would shorten every import's runs by the number of shard nodes divided by three, so this needs counts by slot in the log. |
