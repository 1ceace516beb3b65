# The log accepted a segment of another member

**Found by** an independent tester of storage (a model), by reading. The unit tests reproduce it.

**Symptom.** A segment of another member or cluster, or an earlier copy of an own one, was replayed as intact if its indexes fitted.
Entries of a deposed leader could then precede later ones. Raft compares only the last entry, and would never replace them.

**Cause.** A record's checksum covers its location, but nothing that tells one log from another.

**Fix.** Sync markers use their free fields for the cluster id, the node id and the size of the previous segment. Another node or size
is corruption, which the member repairs from a leader. Another cluster ends the start, and the files stay. A hash chain over all
records would need a new record format, and a hash in each append.

**What remains.** Segments that an earlier release wrote have no origin, and are accepted until they are truncated. `test_log_segment_of_another_member_is_refused` is the expected failure.
No rule on one disk can refuse them. Such a segment has only entries and their offsets, so the member would have written the same bytes had it received the same requests, and that log must open.

| Option, not built | Why not |
|---|---|
| Add the origin at the first start | It would certify a segment that was misplaced before that start. |
| Compare the files' times or inode numbers | A directory that was moved under the earlier release has changed them too. |
| Fetch these entries from the leader again | All members upgrade together, so the leader's segments are no better. |
| Compare the terms of all retained entries among the members before the first election | That could find the harmful case, entries of a deposed leader in the middle of the log, if the others still retain those indexes. It needs a new phase in the recovery election. |

Committed entries are equal on all members, so the segment is harmful only if it has others at indexes that the member's own later segments do not replace.

**Tests.** `ForeignSegmentTest`.

**Cost.** No more bytes. A start searches each segment backwards for its last marker; not measured.
