# A name lookup ended a watch early, or delayed a reply beyond 6 s

**Found by** two independent testers, of request records and of the core (models).

| Symptom | Cause | Fix |
|---|---|---|
| A watch with `names=true` ended after 1.7 s of a partition, not 10 s | Only the read of changes was retried | One retry loop serves both calls |
| Inside a line of over 128 KiB, the same failure left no error line | Each part had its own lookup | The names of the whole line are fetched before its first part, and count as buffered bytes |
| With slow syncs, a write with a new name got its 504 after 7 s | The lookup and the write had 4.5 s each | All calls of one request share 5.5 s |

**Test.** `stream_test.cc`.

**Cost.** A watch holds the names of the line that it is sending, at most 8 MiB and their index.
