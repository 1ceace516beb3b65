# Which planted bugs the tests catch

The whole list of 108 mutations ran once on the source of 6b1cde3c, on a loaded machine. Until then only parts of it had run since release 0.1.0.

| Tool | Mutations | Caught at once | The others |
|---|---|---|---|
| `mutate.py simulate`, with at most 1,500 seeds each | 99 | 95 | See the next table. All are caught now. |
| `catch_mutations.py`, the history checker on real processes | 24 | 22 | `no_read_index` and `idle_bulk_run_stays_open` were caught in a second run. Their triggers depend on timing. |

| Mutation | What was wrong | Change |
|---|---|---|
| `no_deduplication` | It no longer compiled. `mutate.py check` only matches the text. | Corrected; seed 2 catches it. |
| `recovery_without_listening` | Its test passed, because a notice reached the node before it could have elected itself. | The test cuts that node off for the first 700 ms. |
| `recovery_without_census`, `history_is_not_stored` | No seed of 1,500 caught them. | They name the simulator's scenario tests, which do. So the random `--old-disks` mode covers the census less well than it seemed. |
| `unbound_delta`, which counts as caught | The check of the read index failed first, for an unrelated reason. | The mutation now leaves the read index alone. Seed 33 catches the deposed leader's delta itself. |

Most failure messages were not examined, so others may also be caught for an unrelated reason.
