# A large local read with names needed the log's majority

| | |
|---|---|
| Found by | A reviewer of the documents (a model). It was a known issue of 0.2.0. |
| Symptom | A local Python batch of queries, what-if or list of sites got `unavailable` in a partition if its names took it above 32 MiB. |
| Cause | The client replaces the names by ids from `GET /v1/sites`, which only the log's leader answered. |
| Fix | With `consistency=local`, a node lists its own copy. The client replaces the names that it finds there, and asks for the complete list only if the body is still too large, or the node runs 0.2.0. A partial list cannot show that a name stands for its NFC form, so only exact matches count. |
| Rejected | Splitting the batch, whose parts could get different versions. Hashing names in Python, which has no XXH3, and would no longer refuse an unknown name. |
| Cost | One more download of the list, if the copy does not suffice |
| Test | `test_oversized_python_reads_with_names_need_no_majority` |
