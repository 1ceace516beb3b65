# `--force-log-recovery` acted twice in one boot

| | |
|---|---|
| Found by | A developer (a model), in `force_flag.pml`; see [bug-force-flag-unrecorded-after-vote](bug-force-flag-unrecorded-after-vote.md) |
| Symptom | The node with the flag voted, and was paused before the winner's first message. The recovered log acknowledged writes, and its members stopped. Beside a lagging and an emptied member, the resumed node forced a second recovery without those writes. |
| Cause | A voter cannot tell a failed election from one whose winner it never hears, so its flag stayed active until it rejoined. |
| Fix | The voter's responses list the candidate boots that its flag has supported, and each response has the last term in which its boot won a forced election. The flag counts only if all those boots vote, and none has won since. No stored format changes. |
| Tests | `ForcedRecoveryTest.FlagDoesNotForceAgainAfterAPauseThatFollowsItsVote`, `RejoiningTest.ForceFlagElectsOneLeaderEvenIfItsMemberNeverRejoins`, and `force_flag.pml` |
| Cost | If the candidate restarts during the election, or wins and steps down before a majority has rejoined, the operator must force again. The error names that remedy; an independent tester of this fix (a model) found it missing when the node with the flag had won, and it was added. This was already so when the node with the flag was the candidate. The first case is inherent: a candidate that failed cannot be told from one that won, acknowledged writes with members that are now down, and returned with an older disk. |

Four prototypes preceded the fix. Each ran in the simulator with five voters and 30 seeds per case, for a recovery with one member down and for a move.
All prevented the second recovery, which otherwise occurred with 30 of 30 seeds, and all succeeded without faults. The table counts the runs that recovered without the operator.

| The flag counts in a later election | Votes lost for 3 s | 40% message loss, with split votes | A voter restarts | Another member is the candidate, and restarts |
|---|---|---|---|---|
| Always (the bug) | 60 of 60 | 60 of 60 | 60 of 60 | 6 of 6 |
| Never | 0 | 51 | 16 | 0 |
| For the same candidate | 60 | 60 | 60 | 0 |
| If all earlier electors vote in the same boots | 60 | 60 | 15 | 0 |
| If all earlier candidates vote in the same boots | 60 | 60 | 60 | 0 |

The fix is the last rule, plus the check that the candidate has not won; its counts are the same. With all appends lost for 3 s, 7 of 60 runs recovered without the operator before the fix, and none after it. The rule of one candidate would block when a member with a longer log starts late.
