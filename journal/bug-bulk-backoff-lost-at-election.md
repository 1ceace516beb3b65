# A new leader forgot the backoff between bulk runs

**Found by** an independent tester of the core (a model).

**Symptom.** After a restart of the leader, a second run started 3.6 s after an interrupted one, instead of 60 s.

**Cause.** The time was only in the leader's memory, and the run's entries are truncated before the next can start.

**Fix.** The leader appends the end of each backoff to the log at its next tick. A new leader takes the 2 s after an ordinary write from the retained entries.
It ignores those before the last recovery election: log time stops while a cluster is down, so they would keep the first import after a restart from the bulk path.

**Tests.** `BulkRunTest.OrdinaryWriteEndsItAndPreventsTheNext`, `LeaderChangeTest.BulkQuietTimeSurvivesAnElectionButNoRestart`.

**Cost.** One log entry per interrupted run, within log format 3.
