# The scrub missed the last sync marker of a closed segment

**Found by** a developer. A change of timing made `IdleClusterRepairsFlippedBitsWithoutARestart` flip another bit; 2 of 150 seeds then failed.

**Symptom.** A member ran with a damaged segment and did not repair it. Its next start found the log corrupt.

**Cause.** The scrub read a segment up to the end of its last entry. A sync marker follows that entry, and a start needs it unless the segment is the last one.

**Fix.** The step that reaches the last entry of a closed segment reads to the length that a start reads. That is not the file's size, since a repair keeps only the valid prefix of a segment.

**Test.** `ScrubTest.LogMemberRepairsTheLastSyncMarkerOfAClosedSegment`.

**What remains.** Replaced entries at the start of a segment, and a segment that has only such entries, are still not read.
