# A source writer continued after a call that had raised

| | |
|---|---|
| Found by | An independent tester (a model) |
| Symptom | A consumer logged the `ValueError` for one invalid cost and went on. Its next call stored a later offset, so the valid records of the failed call were skipped for good. |
| Cause | `SourceWriter` encoded the records and checked the offset before the code that stops it after an exception. |
| Fix | Any exception of `apply_updates` or `put_links` stops the writer. An invalid argument of `store_offset` does not, since that call has no records. |
| Rejected | Encoding under the writer's lock would deadlock an iterator that calls `store_offset`. |
| Test | `test_python_source_failures.py::test_source_stops_after_any_exception_of_a_write`. `test_python_writer_and_commands` relied on the skip, and now opens the source again. |
| Cost | A program that corrects a refused batch must open the source again first. |
