# A Python program with an open source never exited

| | |
|---|---|
| Found by | An independent tester (a model), on Python 3.11 |
| Symptom | A program that did not close its source hung at exit, always if its endpoint was a host name. |
| Cause | The generator that owns the session closed it during the interpreter's finalization. That request waited for a lookup thread, which can no longer run then. |
| Fix | The session is left to expire once `sys.is_finalizing()`, and `start_thread` raises `RuntimeError` then, as Python 3.12 does. The session of a failed write is still closed earlier, by the pool's finalizer. |
| Test | `test_python_source_failures.py::test_program_with_an_open_source_exits` |
| Cost | The session stays in the cluster's table for its timeout, or until the source is opened again. |
