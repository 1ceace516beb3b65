# A crash after a forced recovery brought the former history back

**Found by** an independent tester (a model), on real processes.

**Symptom.** Two of three members force a recovery and acknowledge a write. All nodes are killed within 300 ms, and all three restart. The
absent member's log won the election, the write was gone, and nodes exited on checks.

**Cause.** The forced timeline reuses terms and indexes of the former one, and only the witness tells them apart. It entered the witness at its
commit and reached the disk up to 500 ms later, and a restart forgets the commit index.

**Fix.** The first entry of a forced timeline counts as decided once it is in the log (`GetDecidedIndex`), also at start, so the log itself is the
durable evidence. The leader's first message then already has the new stamp, and no member gets a forced entry before it has compared the histories
and kept its own log as `*.diverged`. A voter of that election recognizes the timeline's id and keeps its boot; a restart would void its vote.
[competing-histories.md](competing-histories.md) says why a higher term was not used.

**Test.** `ForcedRecoveryTest.SurvivesAPowerLossBeforeAnyNodeHasStoredItsHistory`.

**Cost.** The first append to each voter is dropped for the exchange of histories, and repeated after a heartbeat. If the forcing leader's disk is lost
before another member stores that entry, the recovery must be forced again. Speed was not measured.
