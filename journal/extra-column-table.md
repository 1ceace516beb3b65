# One table of titles decides which extra columns are checked

**Problem.** The reader searched titles for substrings, and Python had other patterns. The reader refused `trees_removed`, counts under `units` and the airport `DEL`,
which Python accepted, and both stored links with a false `in_service`. Each new rule had caused new false refusals.

**Decision.** A title counts only if all of it is in the table of [files.md](../docs/files.md#extra-columns). Since the table cannot be complete, the import's summary names the ignored columns.

| Option | Result |
|---|---|
| One data file, with generated C++ and Python | Not built: the Python package would need a build step for seven lines |
| Checks only in the server | Python sends JSON without the extra columns |
| Three copies and a test (chosen) | `test_extra_columns.py` compares the texts, and sends the same values through both implementations |
| Keeping the lists of known units and currencies for `unit_name` | Dropped: no short table can document them |

**Cost.** Two organizations under `unit_name` or `unit_code` need `--ignore-extra-columns`; omitting those titles would store mixed units again. Titles outside
the table, such as `billing_ccy` and `unit_id`, are no longer checked.
