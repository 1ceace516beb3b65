# Frequent commands kept a dead log member from being replaced

**Found by** an independent tester of the log (a model).

**Symptom.** Under 12,800 queries per second with an unknown site name, a dead member was not replaced until the queries stopped.

**Cause.** A member change waits until the term's first entry and the last member list are witnessed. It checked that by reading the
header at the witnessed index, and refused if that was compacted. Without updates, every 1,024 commands are compacted, sooner than
the witnesses follow.

**Fix.** The leader remembers the index of the later of those two entries, and compares the witnessed index with it. The condition
is the one in the Spin model. Lookups also append no entry any more, but sessions still do.

**Test.** `MemberChangeTest.ChangeContinuesWhileTheSnapshotIsAheadOfTheWitnesses`.

**Cost.** None.
