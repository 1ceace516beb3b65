# A frozen connector blocked its successor and other sources

| | |
|---|---|
| Found by | An independent tester (a model), with a proxy that stopped within a statement, and with SIGSTOP. A developer (a model) found the third and fourth cause by listing every session's locks. |
| Symptom | Neither the successor nor another source with text keys stored anything, without a warning: for 60 s after a pause between two statements, and otherwise until TCP keepalives ended the session. |
| Causes | 1. [The lock for new keys](bug-mapped-link-ids-collide.md) was held over three round trips, and `idle_in_transaction_session_timeout` does not cover the wait between Parse and Bind. 2. `TakeOwnership` waited without limit for the lock around the schema's creation. 3. A successor ended the session of the tree table only after its copy, whose slot waited for that session's transaction. 4. No successor ended the session that samples the keys, which locks the table. 0.2.0 also has the second. |
| Fix | One simple-protocol message takes the key lock, inserts and commits; the server reads all of it first. The list of other sources is read before, and checked under the lock. The timeout is removed. A successor ends the other three sessions. |
| Not chosen | Ending the predecessor's key session at a takeover: other sources would still wait until a successor starts. |
| Unchanged | A frozen connector's open transaction delays another source's copy, like any transaction of the server, until its successor starts. |
| Test | `test_partitioned_connector_blocks_neither_its_successor_nor_another_source` has causes 1 to 3. |
| Cost | The keys are now in the statement's text, so the server's log has them if that statement fails. A batch takes two round trips fewer. The first copy of 500,000 UUID links took 8.1, 7.9 and 7.2 s before, and 8.3, 7.4 and 7.2 s after, in alternating runs on a loaded machine. |
