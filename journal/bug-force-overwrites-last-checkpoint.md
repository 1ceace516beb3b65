# A forced recovery overwrote the last checkpoint of the former history

**Found by** an independent tester of recoveries (a model), for files of release 0.1.0. The developer of the fix (a model) found the other two cases by reading. Real processes showed all three.
An independent reviewer and an independent tester of upgrades (both models) showed the loss of every slot with copied and with downloaded files.

**Symptom.** A replica [keeps its last checkpoint](bug-renamed-checkpoints-of-continuing-history.md) from before a forced recovery. It did not if 0.1.0 had written the file, if it had
downloaded it, or if its directory had been copied at some earlier time. With files of 0.1.0, a history that then superseded the forced one had no checkpoint left, and stayed unavailable after the remedy.

**Cause.** Files without a history were exempt. So were copied files, to save the space after a move of the cluster. But a download is a copy too, and an idle cluster rewrites no file.

**A failed fix** made the exemption a property of the directory: it covered the forced recoveries that a copy had heard of when a leader confirmed it. An independent tester of the log
(a model) copied the only shard node after a forced recovery that it had missed. The copy joined the forced history, overwrote its checkpoints, and was superseded. After the remedy no slot
had a replica (2 of 2 runs). Both exemptions assumed that the original directory still exists, which a node cannot know.

**Fix.** There is no exemption. Every checkpoint with fewer forced recoveries than the current history is kept.

A replica also takes back a diverged file of 0.1.0, if its version precedes the first timeline. It does not in a cluster that 0.1.0 itself has recovered by force, where the file
[may have discarded links](bug-returned-node-keeps-discarded-links.md); the file stays on disk.

**Tests.** `tests/regression/test_kept_checkpoints.py`, and `DivergedCheckpointTest.FileOfTheFirstReleaseIsRestoredUnlessThatHasForcedARecovery`.

**Cost.** The checkpoints take twice their disk space after every forced recovery, also that of a move, until the operator deletes the kept files.
Without that space writes get `disk_full`, whose message names the files.
