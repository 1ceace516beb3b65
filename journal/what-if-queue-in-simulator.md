# The simulator accepts the documented timeout of the what-if queue

| | |
|---|---|
| Found by | Seed 1 of `--deposed-leaders`: a what-if got `OVERLOADED` 3 s after the cluster had become healthy. |
| Cause | The check was wrong. A node runs one what-if at a time, and [others wait for 3 s](../docs/limits.md). The workload does not wait for answers, so the queue that formed during the recovery still had 17 entries, although it made steady progress. |
| Decision | `OVERLOADED` is accepted only for a what-if that has waited the full 3 s, and only if at least 10 earlier what-ifs succeeded in that time. A stalled queue, an early refusal and the refusal of any other query still fail the seed. |
| Rejected | Another seed, or a workload that limits its pending what-ifs. Both would hide the overloaded queue from the simulator. |
| Cost | A healthy period no longer demands that every what-if succeeds. `check.what_if_queue_timeout` counts the accepted refusals. |
