# The log accepted a segment of another member

**Found by** an independent tester of storage (a model), by reading. The unit tests reproduce it.

**Symptom.** A segment of another member or cluster, or an earlier copy of an own one, was replayed as intact if its indexes fitted.
Entries of a deposed leader could then precede later ones. Raft compares only the last entry, and would never replace them.

**Cause.** A record's checksum covers its location, but nothing that tells one log from another.

**Fix.** Sync markers use their free fields for the cluster id, the node id and the size of the previous segment. Another node or size
is corruption, which the member repairs from a leader. Another cluster ends the start, and the files stay. A hash chain over all
records would need a new record format, and a hash in each append.

**What remains.** Segments that an earlier release wrote have no origin, and are accepted until they are truncated.

**Tests.** `ForeignSegmentTest`.

**Cost.** No more bytes. A start searches each segment backwards for its last marker; not measured.
