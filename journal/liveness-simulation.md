# A simulation that never repairs the failed nodes

**Problem.** The random simulation ends every fault before it requires progress, so it passed while [a hung disk](bug-stalled-member-counts.md) or [an unusable token](bug-unusable-resume-token.md) stopped a working majority.

**Design.** `spantree_simulate --liveness` runs 3 to 7 log members through six incidents: process restarts, an orderly stop after which some members never return, a planned reboot (also on slow disks), and power losses.
Before an incident, a member may die, hang or fill its disk for good. The incidents stay within `docs/guarantees.md`, and a write and a linearizable read must complete after each.

**Not covered.** Member changes and replacements, partial partitions, large epochs, slot splits and a protocol rise.
