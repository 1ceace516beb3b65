# `--force-log-recovery` acted twice if its node stopped right after its vote

| | |
|---|---|
| Found by | A developer (a model), who followed a lead and reproduced it in the simulator and with seven processes |
| Symptom | The node with the flag voted for another member, and was killed before that leader's first message. The recovered log acknowledged a write. Later the node restarted with the flag and its intact disk, beside a lagging and an emptied member. It forced again, and served a tree without that write. When the other members returned, both sides answered `503`. |
| Cause | Both records of the use needed the node to hear from the leader: `has_used_force_flag` in `log/term`, and the node's own update of its map entry. |
| Fix | A vote or a candidacy in a recovery election sets `has_used_force_flag`, in the write of the term that the election waits for. The leader also sets `has_force_flag` for its forcing voters in its first map. That covers a rollback of the disk, and a process that was only paused. No format changes. |
| Remains | The README's known issue: a rolled-back disk, if no running node has a map with the flag. No map has it if the node stops before its entry is updated, and the election was not forced or its winner also stops before its first map. For a process that has voted but has not yet rejoined, see [bug-force-flag-acts-twice-in-one-boot](bug-force-flag-acts-twice-in-one-boot.md). |
| Tests | `ForcedRecoveryTest.FlagDoesNotForceAgainAfterACrashThatFollowsItsVote`, `ForcedRecoveryTest.LeaderRecordsTheFlagOfAVoterThatStopsAfterItsVote`, `RejoiningTest.ForceFlagUseIsDurableBeforeTheElectionSucceeds`, and `force_flag.pml` |
| Cost | A node that is restarted after a vote in a recovery election that failed needs one start without the flag, as its log says. No further message or map revision. |
