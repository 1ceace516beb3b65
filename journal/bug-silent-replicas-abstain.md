# Two correct replicas that were down lost to a wrong one

**Found by** an independent reviewer (a model), on real processes.

**Symptom.** One shard node had links that a forced recovery of 0.1.0 had discarded. The other two were down at the upgrade, with intact disks. After about 90 s the tree's cost was 365
instead of 369. When they returned, they downloaded the wrong file, and the healthy cluster had 61 links instead of 41 (3 of 3 runs).

**Cause.** In the [comparison of the replicas](bug-returned-node-keeps-discarded-links.md), one that was silent for the replacement timeout abstained. The same rule let
[another slot's empty file](bug-foreign-empty-checkpoint-downloaded.md) pass.

**Fix.** A silent replica always counts as differing. It stays assigned until its substitute has loaded, so the substitute's abstention does not replace its vote.
Two equal files still outvote one node that is down. Otherwise the slot waits, and its nodes log which nodes to start, with an empty directory only if the disk is lost.

| Option | Why not |
|---|---|
| Keep the timeout for a single silent replica | With a third one emptied, the silent one has the only correct links. |
| Keep it after `--force-log-recovery` | That flag gives up log entries, and says nothing about the disks of shard nodes. |

**Tests.** `test_replica_waits_for_two_others_beyond_the_replacement_timeout`, and `test_empty_checkpoint_of_another_slot_is_not_used_at_the_replacement_timeout`, which was an expected failure.
`test_discarded_log_does_not_win_a_forced_recovery` relied on the timeout to read the tree before node 1 started. It now opens a session to see the forced election, and checks the same graph,
with node 1 intact or emptied.

**Cost.** Availability, at the first start of a cluster that had a forced recovery under 0.1.0: a slot with one usable file and a replica that is down waits for that node, not for about 90 s.
