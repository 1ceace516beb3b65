# Clients took a version of another cluster or generation for their own

**Found by** independent testers (models), in Python. The C++ client had the same omissions, found by reading.

| Symptom | Cause |
|---|---|
| A read in a new cluster at the same address lacked the client's own write. | After a change of the cluster id, Python only asked for its floor as `min_version`, which any cluster reaches in time. C++ compared no ids. |
| A batch writer ended without an error, although a recovery had lost its update. | Only the cluster id was compared. The recovery showed as a jump of the version, after the next write had applied. |
| `diff_trees` compared a snapshot with itself. | It dropped the cluster id of the old snapshot. So did `renew` and `find_no_ops`. |
| A new snapshot was below the version floor. | It pins the visible tree, and the floor may be in an open bulk run. |

**Fix.** Each client remembers the cluster and generation that have its floor: `Reader.check_cluster` in Python, and `Transport::SendWithRetries` in C++.
Another generation must answer a read at the floor before any of its answers is used, and before a session writes. In Python the staged versions of a bulk run
count too. Another cluster must also name the former one as `origin_cluster_id` in its status. A backup now stores its cluster's id, and the restore puts it
into the log beside the lost versions. A snapshot below the floor is released, and created again once the floor is visible.

| Rejected | Why |
|---|---|
| Refuse every other cluster id | A client whose floor is in the backup would stop working. |
| Accept any cluster that has lost versions | It may be restored from the backup of an unrelated cluster. |
| Remove the check for jumps of the version | It still covers an initial `min_version`, and a proxy that drops the headers. |

**Tests.** `test_foreign_versions.py` and `VersionFloorTest`. Two tests of `test_python_lost_floor.py` expected the write after the loss to apply, and now expect that it does not.

**Cost.** One or two reads after a restore or a recovery. A client that outlives a restore gets `history_truncated`, even if its floor was kept, when the origin
is unknown: after two restores in a row, or with a backup of release 0.2.0. Release 0.2.0 ignores both new fields, so they need no protocol version.

**A mistake in the fix.** The origin made `LogBounds` larger. A status reply between nodes copied that struct's bytes, so a node crashed beside release 0.2.0.
Another developer (a model) found and corrected that before any release. The fix's own tests had used no mixed cluster.

**Checked too.** The C++ client's [retry timeout](bug-small-nodes-and-default-requests.md#an-import-timed-out-just-after-it-had-progressed) once ran on although an earlier, pipelined write was acknowledged.
Python cannot have that bug: a session has one request in flight, and each request starts its own timeout.
