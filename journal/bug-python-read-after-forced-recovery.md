# The default Python client did not notice that a forced recovery lost its write

**Found by** an independent tester of the clients (a model): `is_in_tree` of an acknowledged link was false, without an error.

**Cause.** The client [verified its floor](bug-python-read-after-restore.md) only when the cluster id changed. A forced recovery keeps the id, and
since it skips versions, its answers exceed the floor.

**Fix.** When the floor jumps by a million or more, the client remembers the previous floor and reads once with it as `min_version`, before it returns
the answer or sends another write. Skipped versions follow the clock at 4 million per second, and a forced recovery waits 2 s, so no gap is smaller.
A write whose own reply shows the jump has applied, so it succeeds and the next call raises the error.

**Rejected.** A header with the end of the last lost range would need no constant, but every reply would have to carry that value from the replica
that answered.

**Test.** `test_python_lost_floor.py`.

**Cost.** One read after each jump, as after a bulk run.
