# The scrub missed the last sync marker of a closed segment

**Found by** a developer. A change of timing made `IdleClusterRepairsFlippedBitsWithoutARestart` flip another bit; 2 of 150 seeds then failed.

**Symptom.** A member ran with a damaged segment and did not repair it. Its next start found the log corrupt.

**Cause.** The scrub read a segment up to the end of its last entry. A sync marker follows that entry, and a start needs it unless the segment is the last one.

**Fix.** The step that reaches the last entry of a closed segment reads to the length that a start reads. That is not the file's size, since a repair keeps only the valid prefix of a segment.

**Test.** `ScrubTest.LogMemberRepairsTheLastSyncMarkerOfAClosedSegment`.

## Other bytes that a start reads

**Found by** independent testers (models), who damaged `log/end`, the last marker and the files in `gateway/`, and by comparing the scrub with `ReplaySegments`. The first two were already repaired.

**Cause.** The scrub followed the retained entries, while a start follows the list of segments. So it missed replaced entries at the start of a segment, a segment that has only such entries, bytes appended to a closed segment, and another member's segment with the same layout.
Nothing read `gateway/membership`, its copy or `gateway/history`, which an idle node never rewrites. Damage to them makes the node unconfirmed at its next start, so the census could wait for nodes that had all been healthy.

**Fix.** The scrub walks the same `SegmentList` as a start, and checks the owner in each marker and the size of each closed segment. A failure during a compaction is verified again, since the compaction may have removed the file.
`MembershipStore` has a scrubber too, and rewrites its three files from memory. `identity` and `gateway/outages` are not scrubbed, because a start ignores their damage and replaces them.

**Tests.** `LogMemberRepairsASegmentThatHasOnlyReplacedEntries`, `LogMemberRepairsAClosedSegmentThatHasGrownOrIsAnotherMembers` and `IdleNodeRewritesItsMembershipAndHistory`.

**Cost.** Each node reads three small files once per checkpoint interval, and writes `gateway/history` once more per start.
