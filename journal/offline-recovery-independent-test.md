# An independent test of offline recovery

A tester (a model) that had not written [offline recovery](offline-recovery.md) read its code, and then ran about 85 scenarios on real processes. Those
with writers recorded each request, and compared the recovered links with the plan's report, and the total cost with Kruskal's algorithm.

## Findings

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The plan called the writes through version 22,440 kept, but the one acknowledged at 22,440 was lost: 1 of 16 runs with random faults. | The survivor was a former leader. Its successor had assigned the versions of its uncommitted entries to other writes. | If a loss is possible, the report names the last version that the log proves to be committed. | `test_plan_does_not_call_a_version_kept_that_a_later_leader_has_reassigned` |
| With survivors of two generations, the report limited the loss to versions above the source's. | The source's versions had skipped beyond those of the other log. | The report names each survivor that has seen other entries. | `test_plan_reports_lost_writes_below_the_kept_version` |
| `cluster up` on a copy with one flipped bit served 4 of 8 writes, and deleted the rest. | Its automatic recovery ignored the loss in its plan. | It fails, and keeps the files. | `test_copy_with_a_damaged_log_is_refused_and_kept` |
| After `cp -al`, the original served the writes of its copy. | Both logs appended to one inode. | `apply` copies hard-linked log files first. The lock files stay shared, so the two still cannot run at once. | `test_hard_linked_copy_does_not_change_its_original` |
| A node that joined a copy kept the original from restarting, if the copy had first run at the original's base port, or was recovered by hand. | The copy still advertised the original's ports, where the new node announced a successor. | `cluster up` moves a recovered cluster whose base port has changed. | `test_node_that_joins_a_copy_stops_neither_cluster` |
| The plan of one btrfs snapshot applied to a second, which then served an older version in the same generation. | The summary omitted the subvolume id. | It includes it. | `test_recovery_plan_of_a_btrfs_snapshot_is_refused_for_another` |
| The plan chose a log of 0.1.0 with another member's segment, and showed no loss. The recovered cluster stopped at the log comparison, also after that error's remedy. | Plans compared only positions. | Summaries have the checksums of sampled entry headers. | `test_recovery_does_not_choose_the_segment_of_another_member` |
| `apply` changed one directory and refused the next. The new plan that it asked for was refused too. | The directories were then of two generations. | It checks all its directories first. | `test_apply_changes_no_directory_if_it_refuses_one` |

The original could instead ignore a successor when all its own nodes answer. That would change a protocol rule, and leave the new node unable to reach the copy.
One digest per log, as in the comparison of running members, needs the other log's length, which a summary does not have.

## Without a finding

- Crashes under load with truncated logs: 2, 3, 5, 8 and 9 nodes, zones, fixed roles, survivors without a forest, and a second recovery after regrowth.
- Recovery during an import, a restore and a removal; with TLS; a move, and an exchange of two addresses.
- 88 kills of `apply`; a plan applied on one of two nodes; the loss of the source before the first start.
- Old nodes that run during the recovery, return after it, or are emptied; a removed node among the survivors.
- Version floors, watches, source offsets and backups across a recovery.
- Directories of the three releases, also after their own forced recoveries, opened directly and recovered. 5f70cec refuses upgraded directories unchanged.
- The archives with disagreeing files, through a recovery. Discarded links remained only where the only surviving copy of a slot had them.
- Half of the nodes removed while down, a blocked member change, and then their return beside one old disk image.
- Backups by d7e3101, 5f70cec and this build of a cluster that 0.1.0 restored at base version 1,000.

## Limits

A survivor's log can be older than every surviving checkpoint of a slot, if its node was down before the loss. The plan is then refused, and only a backup helps.
A node of a copy that still runs when the original restarts at the copy's addresses stops the original, until that node is stopped; the error says so.

## Discarded checkpoints of the only shard node

A later tester recovered a cluster of 0.1.0 whose only surviving shard node had missed a forced recovery. The plan showed no loss, and the cluster served
12 discarded links and lacked 12 acknowledged ones. A node refuses such a checkpoint unless all replicas of the slot have it, but the plan had removed the
other replicas from the map. The plan now applies that rule to the previous map (`test_plan_reports_that_only_discarded_checkpoints_remain`).

If the node's map does not show that it missed the recovery, its checkpoint looks like a correct one. With only that checkpoint left, 9 of 15 plans still reported no loss.
The report does not yet say that such a checkpoint cannot be verified.
