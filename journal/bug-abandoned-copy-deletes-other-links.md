# The keys of an abandoned copy were deleted by the next one

| | |
|---|---|
| Found by | An independent tester (a model), before any release had the bug. |
| Symptom | After a start with the wrong `--table`, which stored nothing, the corrected start deleted another source's 120,000 links. |
| Cause | [A copy commits its keys at once](bug-copy-invalidates-own-slot.md), and the next copy deleted every registered id that its table lacked. |
| Fix | New rows get the next `copy_number`, which only the copy's commit reaches. Rows with that number leave the registry without a delete. |
| Test | `test_postgres_copy.py`: `test_keys_of_an_abandoned_copy_are_not_deleted` |
| Cost | After such a copy, release 0.2.0 copies again if it takes over. |
