# Each new leader restarted the replacement timeout

| | |
|---|---|
| Found by | The docs admitted it. An independent tester of the record (a model) and another model reproduced it. |
| Symptom | With a leader change every 5 s, a dead node kept its slots and its vote without bound, and the log was never truncated. |
| Cause | The times of the last report and of the last contact were soft state of one term. |
| Fix | The leader sends the duration of each outage to the other members once per report interval, and a successor continues it after its first probe or report timeout. Storing the start in the cluster map was rejected: each short outage would cost two revisions, which void all claims. Each member stores the table in `gateway/outages`, outside the log directory, whose files are renamed and erased as a whole. A successor waits only two report intervals for a service that was already down, and records a new outage from then on: with the whole report timeout of 1.5 s, shorter terms never started or ended one. |
| Test | `ReplacementTest.TimeoutContinuesAcross*`, `test_replacement_limits.py` |
| Cost | One small message per member and report interval during an outage, and two small file writes per second until its timeout. Not measured. |
