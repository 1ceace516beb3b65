# A clock that is behind hides a commit after a forced recovery

**Found by** an independent reviewer (a model), in history.md. Real processes show it. It is open.

**Symptom.** A recovery is forced with [an empty replacement of a voter that still runs](bug-force-overrides-live-majority.md#the-same-if-that-majority-has-stopped-before-the-meeting).
The real majority, whose clocks are an hour behind, acknowledges a write and stops. Its history is then replaced, and the write remains only in `*.diverged`.

**Cause.** No message passes between the two sides, so only their clocks order that commit and the forced election.

**Why it remains.** If the clock is corrected at the restart, the files and messages equal those of a majority that committed the write an hour earlier and then stopped. A forced recovery exists to give up that one.

| Option, by reasoning | Why it fails |
|---|---|
| Compare the clocks when the histories meet | It misses a corrected clock, and the two nodes that meet need not be the leaders whose clocks were read. |
| A hybrid logical clock | It orders only events with a message between them. |
| Replace no history that has a commit of its own | Every member that returns with a write which the operator has given up would stop the recovered cluster, and `test_resumed_leader_does_not_supersede_the_recovery` would fail. The writes since the recovery are then the ones at risk. |

**Test.** `test_write_after_the_force_survives_if_its_leaders_clock_is_behind` is the expected failure. `test_only_write_after_the_force_survives_a_crash_of_its_log` has correct clocks.
