# Two concurrent writes stored look-alike spellings as two sites

**Found by** reasoning about [the check against stored names](bug-stored-look-alike.md), and reproduced by an independent tester (a model).

**Symptom.** Two requests with the new names `St John's` and `St John’s` both got status 200. An import did the same with a name that another client had stored since its start.

**Cause.** A name was compared only with those that were stored when its request arrived. An import compared its names once, and sent them as literal ones.

**Fix.** The leader, which orders all names, closes the interval. A node sends a look-alike key with each name, and the length of the list that it has compared. The leader keeps the keys of
the names that it has appended, and refuses a new name with one of them. It has no keys from earlier terms, so a request that has not seen all of those names gets 503, and is compared again when it is repeated.
Imports, and Python's requests with appended names, pass `check_appended_names=true` and so take the same path.

| Rejected | Why |
|---|---|
| Refusing whenever the list has grown | Writers of unrelated new names, and the pipelined requests of one import, would refuse each other |
| Folding names at the leader | 240,000 names take longer than an election timeout |
| Keys in the log's state | A new format, which depends on the version of Unicode |

The test showed a second fault. Of two concurrent requests with the same new name `St John’s`, one was refused as a look-alike of itself, because the name was stored between its two lookups.

**Tests.** `test_concurrent_writes_store_one_of_two_look_alike_names`, `test_import_refuses_a_look_alike_that_was_stored_after_its_start`,
`test_appended_names_are_checked_only_on_request` and `CatalogTest.NameIsComparedWithThoseThatItsSenderHasNotSeen`.

**Cost.** The leader keeps 16 bytes and a hash table's overhead per name of its term. A node checks an import's new names again. On three nodes of one loaded machine,
in three alternating runs with equal totals:

| | d7e3101 | Before | After |
|---|---|---|---|
| `import` of 900,000 links that introduce 200,000 Cyrillic names, s | 3.3, 4.4, 6.2 | 3.7, 3.9, 4.8 | 5.2, 8.3, 6.8 |
| Then a put with one new name, median in ms | 4.2, 4.8, 7.8 | 6.5, 10.3, 7.4 | 6.5, 9.3, 10.3 |
