# The default Python client did not notice that a forced recovery lost its write

**Found by** an independent tester of the clients (a model): `is_in_tree` of an acknowledged link was false, without an error.

**Cause.** The client [verified its floor](bug-python-read-after-restore.md) only when the cluster id changed. A forced recovery keeps the id, and
since it skips versions, its answers exceed the floor.

**Fix.** When the floor jumps by a million or more, the client remembers the previous floor and reads once with it as `min_version`, before it returns
the answer or sends another write. Skipped versions follow the clock at 4 million per second, and a forced recovery waits 2 s, so no gap is smaller.
A write whose own reply shows the jump has applied, so it succeeds and the next call raises the error.

A second tester (a model) found two omissions. Only the first unverified jump was remembered, so a write that was itself a jump could be lost
unnoticed; now each is. And the client sent the larger of its floor and the caller's `min_version`, which hid a lost `min_version`, also after a restore.
It now sends the caller's value, and repeats the read with the floor if the answer is older.

**Rejected.** A header with the end of the last lost range would need no constant, but every reply would have to carry that value from the replica
that answered.

**Test.** `test_python_lost_floor.py`.

**Cost.** One read after each jump, as after a bulk run, and a second one if a replica is between `min_version` and the floor.
