# An empty slot of an earlier release waits for its other replicas

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** At the first start after the upgrade, with two of an empty slot's three replicas down, the service was unavailable for about 60 s. d7e3101 serves.

**Cause.** An empty checkpoint of an earlier release does not name its slot, so it [may be another slot's](bug-foreign-slot-checkpoint.md), and its node loads it only
after another replica has confirmed it, or all have answered that they have none. A substitute used to end the wait at the replacement timeout, but [could make the tree wrong](bug-foreign-empty-checkpoint-downloaded.md).

**Failed attempt.** The replica used its file once a download had found no other, which takes about 3 s with silent sources. That ended the wait, but with another slot's empty file and
replicas that start 20 s later, the committed tree was wrong: 7 links were missing and 6 surplus. Nodes that start some seconds apart are usual in an upgrade.

**Why it remains.** The two cases differ only on the disks that are down. The file has the same bytes in both, and the log is truncated at its version.

| Other evidence | Why it is not enough |
|---|---|
| The tree has a link of the slot. | That proves the file wrong, but a slot can have only links outside the tree. |
| A count of the links | No earlier release stored one outside the slots. |
| The file's times or inode | A restored or moved directory changes them as a misplaced file does. |

That argument is too strong in one case, from reading: if every other slot has links at the file's version, none of them can have written an empty file. Nothing uses that yet.

Otherwise a shorter wait makes a wrong answer more likely. Starting one more replica with its own disk ends the wait, and so does starting both with empty data directories.

**Tests.** `test_empty_slot_loads_without_its_other_replicas` is the expected failure. `ForeignFileTest.EmptyCheckpointWithoutANameWaitsForReplicasThatStartLater` fails with the attempt.
