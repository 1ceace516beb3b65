# The remedy for a failed sync omitted the remount

| | |
|---|---|
| Found by | An independent tester of node removal (a model) |
| Symptom | After a failed sync on ext4, each start exited with `Input/output error`, and suggested a new directory or a backup. A remount sufficed, and lost nothing. |
| Cause | The kernel returned `EIO` for the failed range once its pages were evicted. |
| Fix | The error and the manual name the remount. |
| Test | None; only text has changed. |
