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

**What remains.** The fallback needs a version of at least 2^43. Below that, a backup of 0.1.0 equals that of a cluster that was never restored, whose earlier versions must stay readable.
`test_backup_without_lost_versions_covers_a_restore_at_a_low_base` is the expected failure.
