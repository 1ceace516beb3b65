# Small requests took minutes or gigabytes to parse

**Found by** an independent tester of storage and limits (a model); the last three rows by searching for the same mistake.

| Symptom | Cause | Fix |
|---|---|---|
| A query with 128 KB of combining marks took 35 s | `utf8proc_map` orders marks by an exchange sort, and ran before any check of the length | A text above 765 bytes is refused first. `NormalizeText` orders marks by a stable sort |
| A title of 15 KB in `columns` blocked the event loop for 8 s | It was normalized again for each column, field and delimiter | Each title is normalized once |
| Six bodies of 32 MiB with `name_bytes` took 2.6 GiB | A view of each line was built before the first check | `name_bytes` is at most the name table's size, and its lines are not collected |
| | A header could have a million columns, each with several allocations | A record has at most 16,384 fields |
| | The search for the header could normalize 100 lines of 1 MiB, four times | It ends after 256 KiB, and folds only titles of up to 255 bytes. With 1 MiB, titles of U+FDFA, which expands to 18 characters, took 7.9 s on an overloaded machine |
| | The folded names of one request could take 11 times the name table's size | Only their checksums are kept |

A limit on the length alone was rejected: a body can hold many names, each quadratic. A limit of 30 marks in a run would change the meaning
of stored names that have more.

**Tests.** `BoundedWorkTest`, which also compares the normalization with the library's, and `test_appended_names_are_limited_in_bytes`.

**Cost.** A CSV file with more than 16,384 columns, or 256 KiB up to the end of its header, is refused. The time of normalization is not measured.
