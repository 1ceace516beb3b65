# An upgrade revived checkpoints that a forced recovery had discarded

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Under 0.1.0, a node was down during a forced recovery. After the upgrade it loaded its checkpoints of the discarded
history, and the committed tree became wrong on all nodes.

**Cause.** A checkpoint of 0.1.0 has no history, and its forced recoveries have no timeline, so only the versions were compared.

**Fix.** Every forced recovery raises the high half of the map's revision. The membership file keeps the last revision that 0.1.0
stored. If the log counts more recoveries without a timeline than that revision shows, the node offers no checkpoint without a history, renames its
own to `*.diverged`, and downloads new ones.

**What remains.** A node that returned while it still ran 0.1.0, or the release after it, has stored the newer map. Nothing on its disk then shows
which history its checkpoints are from.

**Test.** `FirstReleaseCheckpointTest`. The tester's script, which needs the 0.1.0 program, passes too.

**Cost.** Eight bytes in the membership file. Such a node downloads its replicas again, also if they were valid.
