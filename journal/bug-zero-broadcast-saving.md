# `--min-broadcast-saving 0` ended the coordinator at the first write

| | |
|---|---|
| Found by | An independent tester (a model). Release 0.2.0 has it too. |
| Symptom | The forest nodes exited with SIGFPE, one after another. |
| Cause | `DeltaRelay` divides by that value, and the flag had no minimum. |
| Fix | The flag needs at least 1, which means the same. The tester tried the smallest values of ten other flags. |
| Cost | None |
| Test | `test_zero_broadcast_saving_is_refused` |
