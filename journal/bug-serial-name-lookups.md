# Commands sent one request per 150 site names

**Found by** an independent tester of the file fixes (a model).

**Symptom.** With 240,000 names and a round trip of 100 ms, `export --min-version`, `path` and `watch` took over 160 s.

**Cause.** The fix for reads without a log majority replaced the list of all names by serial lookups by id.

**Fix.** A command with many names, and `export` with any, requests the list first. If that fails for 3 s, it looks up by id from then on. The same commands took 0.7, 1.7 and
1.2 s, and 0.7, 2.3 and 1.1 s with a415ad4 (one run each).

**Test.** `test_request_count_does_not_grow_with_the_names_while_a_majority_exists`.

**Cost.** Without a majority, a command first waits for that timeout, and its lookups stay serial. Python uses the list only for a query batch above
32 MiB, which [needed the majority](bug-python-names-need-majority.md) until nodes listed their own copy.
