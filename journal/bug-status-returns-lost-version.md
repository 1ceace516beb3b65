# `/healthz` and `/v1/status` returned a lost version

| | |
|---|---|
| Found by | An independent tester of forced recoveries (a model) |
| Symptom | After a forced recovery during a bulk run, both briefly returned a version that got `410` as a `min_version`. |
| Cause | They returned the last epoch's version. The run's epoch ends inside the lost range, and the gap's epoch follows later. |
| Fix | `GetVisibleVersion` returns the version before the lost range until then. |
| Tests | `VersionGapTest.VisibleVersionPrecedesTheLostRangeOfTheLastEpoch`. The tester's script failed in four of four runs before the fix, and passes after it. |
| Cost | None. |
