# A reused sequence got 200 without its site names being stored

| | |
|---|---|
| Found by | An independent tester (a model) |
| Symptom | A write repeated the sequence and the updates of an earlier one, with other site names or another `job_checksum`. It got 200, and neither was stored. |
| Cause | The request hash covers only the updates and the source offset. |
| Fix | A retry gets 409 if one of its names is not stored, or if it has the session's last sequence and its checksum is not the job's. A true retry always passes, since names are never removed. |
| Rejected | Extending the hash. A leader of 0.2.0 would refuse true retries, and accepting the old hash too would keep the bug for an original without names. |
| Test | `ReusedSequenceTest` |
| Cost | One lookup per name of a retry. A reuse still gets 200 if all its names are stored, or if it differs only in a checksum that a later request has replaced. It would store nothing in either case. |
