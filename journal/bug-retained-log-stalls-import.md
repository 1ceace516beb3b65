# The retained log stalled imports and grew in memory

| | |
|---|---|
| Found by | An independent tester of the [fix that retains the log](bug-slot-with-two-replicas.md) (a model) |
| Symptom | With a failed slot replica and no substitute, an import of several bulk runs got 429 until its timeout. Each log member also grew by 130 bytes of memory per request, limited only by its disk. |
| Cause | That fix caused both. The next run waits for a truncation, and the refusals kept the log from ever reaching its limit. Every entry has a header in memory until it is truncated. |
| Fix | While the log is retained, bulk requests take ordinary epochs. Writes are refused once the headers take 1/32 of the smallest member's memory. Dropping the replica at every bulk run was rejected: an import would cost the third copy. |
| Test | `test_retained_log.py` |
| Cost | Such an import is slower until the retention ends; not measured. |
