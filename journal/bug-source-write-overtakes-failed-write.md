# A failed write applied after the same client's later write to a source

| | |
|---|---|
| Found by | An independent tester (a model), with one delayed request. The C++ case was found by reading. |
| Symptom | A Python write timed out. The client's next write, through an open source, was acknowledged at version 2, and the delayed one overwrote it at version 3. |
| Cause | Only the end of its session fences a failed write. Python ended such sessions in `send_write`, which the writes of a source and of a numbered `put_links` bypass. In C++, `UseOnlySession`, and so `OpenSource`, forgot the session of a failed write. |
| Fix | Python ends them in `send_write_in_session`, through which every write passes. C++ defers the new session until the failed one is closed. |
| Tests | `test_python_source_failures.py::test_source_write_fences_an_earlier_failed_write`, `VersionFloorTest.SourceWriteEndsTheSessionOfAnEarlierFailedWrite` |
| Cost | One request after a failed write. If the session cannot be closed, the source's write fails too. |
