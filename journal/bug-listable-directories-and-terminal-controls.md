# Other users could list data directories, and site names could control a terminal

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | Data and backup directories had mode 755, although only their owner is promised access. Commands printed names with U+009B, U+2028 or U+202E unchanged. |
| Cause | Only the files had a private mode. The check of names refuses only ASCII controls, and `--literal-names` stores the others. |
| Fix | New directories have mode 700. On a terminal, standard output has `\uXXXX` for C1 controls, line and paragraph separators, and bidirectional embeddings, overrides and isolates. |
| Rejected | Refusing such names, since stored ones must stay usable. Escaping them in files and pipes, since an export must import as the same sites. |
| Test | `tests/integration/test_local_exposure.py` |
| Cost | Existing directories keep their mode. Output that reaches a terminal through a pipe is not escaped. |
