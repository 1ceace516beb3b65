# A slot reloaded without end behind a small history

**Found by** simulator seed `--bulk` 9405325. With a history of 1,000 bytes, a node reloaded its slots 248 times and never became healthy.

**Cause.** The history kept only two epochs, and the other replicas completed more than two during one poll of that node. So each poll after a
complete load named a version that the cell had dropped.

**Fix.** The epochs of the last second stay, up to 32 MiB, whatever `--history-size` says. A shard leaves a cell after that much silence anyway.
The default size is above that bound, so nothing changes for it. Retaining updates only while slots load, like the splices, was rejected: the
slot would reload whenever that retention ends.

**Test.** `LaggingShardTest.ServesAlthoughItsRoundTripOutlastsASmallHistory` had 30 reloads. Three tests that need a history of two epochs now set
`min_history_duration` to 0, which is the former behaviour.

**Cost.** Up to 32 MiB above a smaller `--history-size`.

## Seed 9400235 was the simulator's client

There no epoch committed for 36 s. A trace showed that all 184 requests continued one bulk run, less than 3 s apart, so the run rightly stayed
open. The client now ends a run after 20 s without a visible version.
