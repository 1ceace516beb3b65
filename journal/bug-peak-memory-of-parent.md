# The peak memory in the status was that of the parent process

| | |
|---|---|
| Found by | An independent tester of the core (a model) |
| Symptom | An empty node that a large process had started reported 388 MB as `peak_resident_bytes`. |
| Cause | `ru_maxrss` is kept across `execve`. |
| Fix | The metric is `VmHWM` of `/proc/self/status`. |
| Test | `test_reported_peak_memory_excludes_that_of_the_parent_process` |
| Cost | One read of that file per sample; not timed. |
