# One unreadable file ended a node at every start

**Found by** an independent tester of storage (a model), by reading.

| Symptom and cause | Fix | Test |
|---|---|---|
| A read error on `identity`, `membership`, `history` or a checkpoint ended the start, even with `membership-copy` intact. Only checksum errors were handled. | A read error counts as damage. If no copy of the membership is readable, the start still fails with that error. | `DataDirectoryTest.UnreadableFilesCountAsDamaged` |
| A lost `identity` was rewritten with any address. One start with a wrong `--advertise` then locked out the right one. | The address must equal that in the stored map. | `DataDirectoryTest.RewritesALostIdentityOnlyWithTheStoredAddress` |

**Cost.** None.
