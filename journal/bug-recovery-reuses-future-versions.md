# Two recoveries reused versions that were ahead of the clock

**Found by** an independent tester (a model). After `restore --base-version 1000000000000000`, two recoveries from copies of one directory acknowledged the
same version for different updates, and a lost `min_version` got 200. A restore of that cluster's backup started below the versions of a recovery.

**Cause.** Once the versions were ahead of the clock, a recovery added the constant 2^40, and a restore added the time since the backup.

**Fix.** A restore stores how far its base version is ahead of the clock. The log and backups keep that offset, and every later recovery and restore adds it to
the clock's number. Deriving the offset from the stored base version does not work: nothing recorded the time of the restore, and adding the whole base version
would reach 2^53 after some dozens of restores.

**Cost.** One optional field in the log and in the manifest. A cluster that release 0.2.0 restored ahead of the clock has no offset, and keeps the constant
until its next restore.

**Test.** `test_versions_ahead_of_the_clock_are_not_reused`.
