# Ctrl-C deadlocked a batch writer on Python 3.14

| | |
|---|---|
| Found by | An independent tester (a model) |
| Symptom | After 8 to 21 signals in a loop of `submit_update`, the `with` block never ended. |
| Cause | CPython 3.14 can raise `KeyboardInterrupt` after a `with` statement has acquired a lock, and before its handler covers it. The tester's bare loop leaked 1,185 of 3,000 locks on 3.14.8, and none on 3.10, 3.11 or 3.13. |
| Fix | Every lock that a caller's thread takes is an `RLock`, which knows its owner. `release_lock_on_error` releases it if an exception leaves the method with the lock held. |
| Test | `test_python_leaked_locks.py` injects the leak, since CI has no Python 3.14. |
| Cost | One more call per submitted item. |
