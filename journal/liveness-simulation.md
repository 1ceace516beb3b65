# A simulation that never repairs the failed nodes

**Problem.** The random simulation ends every fault before it requires progress, so it passed while [a hung disk](bug-stalled-member-counts.md) or [an unusable token](bug-unusable-resume-token.md) stopped a working majority.

**Design.** `spantree_simulate --liveness` runs 3 to 7 log members through six incidents: process restarts, an orderly stop after which some members never return, a planned reboot (also on slow disks), and power losses.
Before an incident, a member may die, hang or fill its disk for good. The incidents stay within `docs/guarantees.md`, and a write and a linearizable read must complete after each.

**What it finds.** Its first 300 seeds found [two more bugs](bug-unusable-resume-token.md#never-deposited-at-a-second-reboot). With one fix removed at a time, these seeds failed first:

| Mutation | Seed |
|---|---|
| `stalled_member_counts` | 2 |
| `stalled_member_answers_pre_votes` | 27 |
| `orderly_stop_deposits_token` | 15 |
| `exit_skips_election` | 2 |
| `token_keeps_retired_incarnation` | 197 |

One early failure was the harness's: a write in progress completed after its disk had been marked as hung, so the disk really failed *during* the reboot, which no promise covers.

**Not covered.** Member changes and replacements, partial partitions, large epochs, slot splits and a protocol rise.
