# No epoch commits while the forest nodes cannot reach each other

**Found by** the simulator, [by accident](bug-open-seeds.md), and reproduced on real processes.

**Symptom.** All links between the three forest nodes are cut, and one shard node reaches none of them. Each forest node reaches the log and the other shards, which hold every slot. Writes get 504 until a link returns.

**Cause.** Each shard node polls one cell, and leaves it only if it is silent. Each cell takes over as the coordinator, but none has the results of every slot.

**Why it is open.** No answer is wrong, and no fix was built. The shards would have to agree on one cell, by a new timeout that must not fire during a large epoch.

**Test.** `test_separated_cells.py`, expected to fail.
