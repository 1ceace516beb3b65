# An upgrade revived checkpoints that a forced recovery had discarded

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Under 0.1.0, a node was down during a forced recovery. After the upgrade it loaded its checkpoints of the discarded
history, and the committed tree became wrong on all nodes.

**Cause.** A checkpoint of 0.1.0 has no history, and its forced recoveries have no timeline, so only the versions were compared.

**Fix.** Every forced recovery raises the high half of the map's revision. The membership file keeps the last revision that 0.1.0
stored. If the log counts more recoveries without a timeline than that revision shows, the node offers no checkpoint without a history, and replaces its
own by a download. It uses its own only if that is from before the recovery: the log records the last epoch before the entry of 0.1.0. It then rewrites the file with a history, so that it can offer it.

**Failed attempt.** The first version renamed the file to `*.diverged` at once. An independent tester (a model) upgraded a cluster whose shard nodes
had all been down during a recovery that lost nothing: all 12 checkpoints were renamed, and the graph was inaccessible.

The second version used the file if every other replica had none. Another tester (a model) emptied those replicas, and got the wrong tree again. The offer also relied on the node's map, which is outdated just after its
start: in 17 of 20 runs of a new test, another replica downloaded the discarded file. A node now offers no such file until a leader has told it the count.

**What remains.** A node that returned while it still ran 0.1.0 has stored the newer map. That is [a bug of its own](bug-returned-node-keeps-discarded-links.md), whose fix also replaced the count from the leader by that of the witness.

**Test.** `FirstReleaseCheckpointTest`, and the archive `release-1-forced.tar.xz` in `test_stored_formats.py`. `test_first_release_recovery.py` covers the emptied replicas. The testers' scripts, which need the 0.1.0
program, pass too.

**Cost.** Eight bytes in the membership file. Such a node downloads its replicas again, also if they were valid.
