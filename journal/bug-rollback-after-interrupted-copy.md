# Release 0.2.0 misread the remains of an interrupted copy

A copy of release 0.2.0 is one transaction. This release [commits its keys and chunks at once](bug-copy-invalidates-own-slot.md), so an
interrupted copy leaves rows that 0.2.0 does not expect after a rollback.

| | |
|---|---|
| Found by | An independent tester (a model) found the first two, before any release had them. A developer (a model) found the third by reading the code. |
| Symptoms | For a table without a unique key, 0.2.0 exited with "another row has the same key", although no key was repeated. It deleted the ids of [the abandoned rows](bug-abandoned-copy-deletes-other-links.md) that its table lacked, even another writer's links. It counted the abandoned chunks as its own, and copied again until its chunk numbers had passed them. |
| Fix | Before a copy, a state of format 1 gets a trigger. If 0.2.0 takes ownership while a copy is due, the trigger deletes the keys and chunks of that copy in the same statement. Only 0.2.0 changes `owner` without `owner_start_time_us`. |
| Failed first | A copy increased `copy_number` by 2, which ended only the first symptom. No value in the registry hides a row from 0.2.0, which deletes every id with another number than its own. |
| Not chosen | A separate table for new keys: moving them at the commit writes their log again, now retained by the slot, which is the bug that the early commit has fixed. Attaching that table by inheritance waits for `pg_dump`, and adds a table for each copy. Neither was built. |
| Tests | `test_postgres_copy_sources.py`: `test_previous_release_takes_over_after_a_copy` and `test_previous_release_ignores_the_keys_and_chunks_of_an_abandoned_copy`, with PostgreSQL 15 and 18 |
| Cost | A copy of a source that 0.2.0 has set up needs PL/pgSQL, which databases have by default. The first start of 0.2.0 after an interrupted copy scans the registry once. A copy does no further work for each row. |
