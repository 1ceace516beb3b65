# Puts of a few slots took those slots' nodes beyond their memory

| | |
|---|---|
| Found by | An independent tester (a model) of the [bound for epochs](bug-large-write-exceeds-memory.md). 0.2.0 has it too. |
| Symptom | With link ids of one of 10 slots, 11 concurrent batches took shard nodes of 104 MiB to 185 MiB, and an import to 114 MiB. A full node of 150 MiB with four primaries refused 100,000 evenly spread deletes. |
| Cause | The log did not know the slots of a request. Four estimators charged pending puts by the mean per slot, which is no bound. A fifth charged a request as if all of it belonged to one slot, which refused even ones. |
| Fix | The leader counts each request's updates by slot, and keeps the highest count (`UpdateCounts`). Every budget is in bytes, and `epoch_memory.cc` computes what the counts need. The separate version limit of bulk runs, the fallback put count and the exemption of put batches from the epoch's bound are deleted. The backlog is limited to one update per KiB of the smallest forest node, which holds all of it. |
| Not built | A count for each slot and request, or snapshots of a histogram. The sum of the requests' highest counts is a bound too, takes 8 bytes per request, and lets equal nodes share one budget. |
| Measured | The batches now peak at 71 MiB, and the import at 55 MiB, in one run each. |
| Cost | The leader decodes the link ids of each request: 4.6 instead of 0.7 ns per update, as the best of 200 passes over 100,000 puts. The pending updates of an earlier leader, or from before a change of the slot count, count as puts of one slot until the nodes report them. |
| Tests | `test_concurrent_batches_to_one_slot.py`, `test_import_into_a_single_slot_fits`, `test_full_shard_with_many_slots_refuses_batch.py`, `PutsAreChargedByTheSlotThatGetsTheMost` |
| Not fixed | Each update still counts as a cut, so nodes of 104 MiB take 180,000 of the 300,000 deletes of `test_small_shard_node_accepts_a_large_request_that_fits`. Charging a delete no dearer link did not suffice. A tester's shard nodes of 300 MiB take 582,000 of 1,000,000 reprices, which 0.2.0 applied at a peak of 220 MiB. A fix to try: the gateway counts a large request's tree links at a recent version, which bounds its cuts. |
