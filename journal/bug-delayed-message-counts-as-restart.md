# Each delayed message of a former process counted as two restarts

| | |
|---|---|
| Found by | Seed 1 of the simulator's `--deposed-leaders` mode. Release 0.2.0 has the same code. |
| Symptom | 3 s after the cluster had become healthy, a what-if got `OVERLOADED`. The queue held up to 141 requests, mostly copies of a few what-ifs. |
| Cause | `FailureMonitor` counted every change of a peer's boot id as a restart, and the gateways then repeated all open calls. Delayed messages of the former process alternated with those of the current one, about 80 times per gateway. |
| Fix | Only a boot id that is not among the peer's last 8 counts as a restart. |
| Test | `FailureMonitorTest.DelayedMessageOfAFormerProcessIsNoRestart` |
| What failed | The first change took the refusal for the queue's documented timeout, and relaxed the simulator's check. An independent reviewer (a model) noticed that the queue shrank faster than clients got answers. That change is reverted. |
| Cost | 32 bytes per peer. |
