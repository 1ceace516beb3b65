# A founder with fixed roles kept one log member for life

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | One node founded a cluster with `--role`, and four automatic nodes joined. The cluster was healthy with one log member, whose rebuild lost everything. |
| Cause | If all founders had fixed roles, their number of log nodes was stored as `--log-members`. |
| Fix | That count is stored only from three on, and a failed member is never dropped from three or fewer. A cluster that has stored a lower count cannot tell it from the flag; `nodes set-role` gives it further members. |
| Test | `LogMemberCountTest` |
| Cost | None known. |
