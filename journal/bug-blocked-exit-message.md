# A node did not exit while standard error was blocked

| | |
|---|---|
| Found by | A developer (a model), as the remainder of [a stalled reader](bug-stalled-log-reader.md); then reproduced with a full pipe |
| Symptom | After a failed log write or a fatal signal, the thread blocked in its last message. The other threads kept running, and no supervisor restarted the node. A failed start hung too. |
| Cause | These messages bypass the logger and its timeout. A signal handler cannot use it, since it locks and allocates. |
| Fix | An `alarm` of 1 s precedes the write. Its handler ends the process with the same status or signal. The report of an interrupted import uses it too. Other errors of commands still wait, since a pager may read them later. |
| Test | `tests/regression/test_blocked_exit.py` |
| Cost | The message is lost if standard error accepts nothing for 1 s. A thread in an uninterruptible disk wait still delays the end of the process, but the others stop. |
