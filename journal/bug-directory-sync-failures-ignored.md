# Replicas moved back to a node whose directory syncs failed

**Found by** an independent tester of the operator's tools (a model).

| Symptom | Cause | Fix | Test in `test_directory_sync.py` |
|---|---|---|---|
| Replaced replicas kept moving back to the node, and `healthy` alternated. | `Member::ProbeStorage` synced a file, but unlike a checkpoint neither renamed it nor synced the directory. | The probe commits its file like a checkpoint. | `test_slots_do_not_move_back_while_directory_syncs_fail` |
| Failed syncs in `gateway/` left no trace. | `MembershipStore` repeated the write and discarded the error. | It logs the error, at most every 10 s. | `test_failed_sync_of_the_gateway_directory_is_logged` |

`healthy` stays true in the second case, because it describes the replicas and log members. The node reports only what it has stored as evidence.

**Cost.** One rename and one directory sync per probe, which runs only after a storage failure.
