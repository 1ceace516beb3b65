# A forced recovery overwrote the last checkpoint of the former history

**Found by** an independent tester of recoveries (a model), for files of release 0.1.0. The developer of the fix (a model) found the other two cases by reading. Real processes showed all three.
An independent reviewer and an independent tester of upgrades (both models) showed the loss of every slot with copied and with downloaded files.

**Symptom.** A replica [keeps its last checkpoint](bug-renamed-checkpoints-of-continuing-history.md) from before a forced recovery. It did not if 0.1.0 had written the file, if it had
downloaded it, or if its directory had been copied at some earlier time. With files of 0.1.0, a history that then superseded the forced one had no checkpoint left, and stayed unavailable after the remedy.

**Cause.** Files without a history were exempt. So were copied files, to save the space after a move of the cluster. But a download is a copy too, and an idle cluster rewrites no file.

**Fix.** The exemption is now a property of the directory: it covers the forced recoveries that a copied directory had heard of when a leader confirmed it. That count is in `gateway/history`, since a
node can restart before it has replaced its checkpoints. Every other checkpoint with fewer forced recoveries than the current history is kept.

A replica also takes back a diverged file of 0.1.0, if its version precedes the first timeline. It does not in a cluster that 0.1.0 itself has recovered by force, where the file
[may have discarded links](bug-returned-node-keeps-discarded-links.md); the file stays on disk.

**Tests.** `tests/regression/test_kept_checkpoints.py`, and `DivergedCheckpointTest.FileOfTheFirstReleaseIsRestoredUnlessThatHasForcedARecovery`.

**Cost.** The disk space of those files, until the operator deletes them. A moved directory keeps one block of 16 bytes in `gateway/history`.
