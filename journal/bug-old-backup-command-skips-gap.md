# The `backup` of d7e3101 lost updates after a version gap

**Found by** an independent tester of the operator's tools (a model), on real processes. The version gap introduced it; no release has it.

**Symptom.** The nodes are upgraded, the backup host is not, and the log still has the gap of a forced recovery. `backup` and `restore` exit
with 0, and 100 of 200 acknowledged links are missing. The old `restore` fails an internal check on a new backup with a gap.

**Cause.** The old command stores the gap as an empty block. A restore then numbers the later updates from before the gap, and drops them as older than the slots' checkpoints.

**Fix.** A client declares that it stores gaps, and a node refuses the gap to any other. A backup with a gap has format 2, which the releases refuse.
`restore` also refuses a backup whose updates end before its version.

**Tests.** `test_version_gap_is_refused_to_an_earlier_release` and `ManifestTest.BackupWhoseUpdatesEndBeforeItsVersionIsRefused`.

**Cost.** One request field, and one format version. An old `backup` fails until the log is truncated behind the gap.
