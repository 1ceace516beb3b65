# Four open bugs at the limits of admission, leader transfer and TLS bursts

An independent tester (a model) found them by reading the latest fixes. Each is a [known issue](../README.md#known-issues),
with a test that is marked `xfail` and a control that passes.

| Test | Symptom | Cause, from reading | Release 0.2.0 | Possible fix |
|---|---|---|---|---|
| `test_concurrent_batches_to_one_slot.py` | 11 concurrent writes of 100,000 links of one slot took shard nodes of 104 MiB to 185 MiB | `MakeBudget` charges pending puts by the mean per slot | 138 MiB | Count pending puts by slot |
| `test_full_shard_with_many_slots_refuses_batch.py` | A full shard node of 150 MiB with 4 primaries refuses 100,000 deletes | The floor for a batch covers the queued certificates of one primary | Accepts them | Include those of all primaries |

The leader that stayed beside a hung read [is fixed](bug-hung-leader-stays-beside-hung-read.md).
