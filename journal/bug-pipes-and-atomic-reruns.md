# Three inputs of `import` took the wrong path

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| `PRODUCER \| gzip \| spantree import -` stored `98` for `98765` when the producer crashed. | A gzip pipe is copied to a file, and so escaped the [rule for a pipe's last row](bug-truncated-pipe.md). Its trailer proves only that gzip has finished. | `InputFile::is_pipe` describes the original descriptor, and all commands use it. |
| With `--bulk` or `--no-bulk`, an invalid row 150,001 of a pipe left 100,000 rows stored. | The first million rows were read only to choose the mode. | They are always read. The first fix exempted a mode flag together with `--batch-rows`, for slow producers, so two flags that say nothing of validation still shortened it. Only `--prefetch-rows` does now. |
| The rerun of an `--atomic` file that ends with a blank line was refused, with the advice `--restart`. | The check asked for unread bytes. | It tries to read a row. |

**Tests.** `test_truncated_pipes.py`, which expected the gzip pipe to be accepted, and the last two of `test_import_outcome.py`.

**Cost.** A complete gzip file without a final line end is refused if it arrives through a pipe. A slow producer's first request waits for a million rows, unless
`--prefetch-rows` is lower. The tests that interrupt a small pipe pass that flag. Sending once the producer pauses was rejected, since the promise would then depend on timing.
