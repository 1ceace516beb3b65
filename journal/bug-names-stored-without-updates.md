# An interrupted write stored its names without its updates

**Found by** an independent tester of the clients (a model).

**Symptom.** The leader was killed during a write with 1.1 MB of new names and no session. In 6 of 7 runs, the reply was 504, and only the names were stored.
They count toward the limit of the name table. No link is lost, and a retry stores the updates with the same names.

**Cause.** The names are a log entry of their own before that of the updates, and a new leader may have only the first.

**Not fixed.** Atomicity needs one entry for both, which changes the log's format. One replication message would not suffice, since a crash can still
end a log between the entries. The opposite order would store links without their names. Neither was implemented.

**Test.** `test_interrupted_write_stores_its_names_only_with_its_updates`, an expected failure.
