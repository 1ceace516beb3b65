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

**Repairs.** With `--repairs`, clusters of 5 to 12 nodes lose one or two nodes for good, twice. A node dies, gets SIGTERM, stays paused, hangs or fills its disk, or
is cut off in one or both directions. That overlaps epochs of hundreds of milliseconds, a slot split, the rise of the protocol version, a slow node, a disconnected pair of nodes
and a restart. Every working node must accept a write and answer a read, the replicas and log members must be replaced, and the log must be truncated. An operator then
removes the nodes and adds others, and the cluster must settle. One of 10,000 fresh seeds [failed](bug-open-seeds.md#two-failures-in-80000-seeds). The mutation `stalled_replica_is_never_replaced` shows that it can fail.

**Not covered.** Memory limits, since the simulator does not measure memory. Progress has a timeout of 30 s, so other tests check the time of a failover.
