# A backup of 0.1.0 nodes dropped the lost versions

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The new program backed up a once restored cluster that still ran 0.1.0. After the next restore, a read with a lost
`min_version` got 200 without its write.

**Cause.** A 0.1.0 node does not send `lost_versions`. The manifest got an empty list, which also disabled the fallback for manifests without one.

**Fix.** Without the field, `backup` records every version below the cluster's base version as lost. For backups that were
already taken that way, the fallback also applies to an empty list. `lost_versions` is the only field that the backup replies have gained since 0.1.0.

**Tests.** `test_backup_of_nodes_that_report_no_lost_versions`, which removes the field in a proxy, and
`ManifestTest.RestoredClusterWithEmptyLostVersionsCoversOnlyItsCopiedLog`.

**Cost.** None.

**Restores at a low base version.** The fallback at first needed a version of at least 2^43, so a restore with `--base-version 100` went unnoticed, and a read with a lost
`min_version` got 200. Below 2^43 such a backup equals that of a cluster that was never restored. A needless `410` costs a client one more read, and a wrong 200 hides a lost write,
so the fallback now applies at any version:

| Manifest | Fallback |
|---|---|
| No `lost_versions`: the program of 0.1.0 wrote it | Yes |
| An empty list, no origin in `updates`, and no history in `slot-0`: the program of d7e3101 copied nodes of 0.1.0 | Yes. Dropping the condition only for the absent field would have left this case. |
| Any other empty list | No. Applying it to all would refuse old versions after every ordinary restore. |

`test_backup_without_lost_versions_covers_a_restore_at_a_low_base` used a proxy to make a current node report an empty list, which no release does after such a restore.
It now restores three backups that the two releases wrote, one for each row, and replaces the unit test of the empty list. Release 5f70cec fails the first two.
