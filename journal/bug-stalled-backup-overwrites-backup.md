# A stalled backup overwrote a finished one

**Found by** an independent tester (a model). A backup waited for a paused node, and had created no file. A second one into the same directory
succeeded. The first then replaced its files one by one, and an interruption left a backup that could not be restored.

**Cause.** The command checked once that the directory was empty, and took no lock. `recover plan --output` had the same check before a write.

**Fix.** A backup locks the file `lock` in its directory, as a node does, and removes it once the backup is complete. A directory with only
that file counts as empty, so a backup that never reached its cluster can be repeated. The plan's file is created exclusively.

A lock on the directory itself would leave no file, but a network file system need not pass it to other hosts. A marker file would outlive a
killed command.

**Cost.** A backup that fails leaves the file `lock`.

**Tests.** `test_second_backup_is_refused_while_the_first_waits_for_its_cluster` and `test_plan_does_not_replace_a_file_that_appears_meanwhile`.
