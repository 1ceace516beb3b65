# The plan showed no loss for a log that an earlier recovery had discarded

**Symptom.** Two of three survivors had a log from before a forced recovery of 0.1.0, and the third had lost its log. `spantree recover plan` printed
"The survivors show no loss" for all four archived clusters with such a log. The recovered cluster then had the discarded links, and lacked acknowledged ones.
With further evidence the report warned, but limited the loss to the versions after the log's last, although the two histories use the same versions.

**Cause.** The plan compared the log only with each survivor's own history. Three other files prove a recovery:

| Evidence | Why the history lacks it |
|---|---|
| The revision of a cluster map or member list | The releases 0.1.0 and d7e3101 stored no count of the forced recoveries of 0.1.0. Revisions skip to the next multiple of 2^32 at each recovery. |
| The history that supersedes the node's own | It is a separate field. |
| A slot checkpoint of a later generation | A node ignores the histories of other generations. |

**Fix.** `recovery/loss_evidence` reads all of them. If one shows a recovery that may have discarded entries of the log, the plan is refused. With
`--source-node` it is made, and its report says that discarded writes return, and names no version as kept. The new generation counts that recovery, so its
checkpoints are [compared](comparing-old-files.md), and a later plan does not warn again.

| Option | Result |
|---|---|
| Refuse such a log even with `--source-node` | Rejected. It can be the only log left, and the node's own map can be the evidence, so no survivor could be omitted. |
| Treat a log that only lags behind a recovery of 0.1.0 as an ordinary loss | Impossible. That release left no position at which the histories part. With a timeline, a log that is a prefix is an ordinary loss. |

**The same for checkpoints.** The nodes verify a checkpoint of an earlier release by comparing the files of all replicas. A plan removes the lost replicas from the
map, so that comparison passed with one file. A first fix refused the plan if the file's node had a map from before the recovery. A node that had returned under 0.1.0
has a current map and the discarded links, and the report still said "no loss". `recovery/slot_verification` now applies the comparison's rules to the previous map, and
the report names each slot that fails them. It does not refuse: most such files are correct, and they can be the last ones.

Plans over all subsets of the archived clusters' directories (359 plans, each applied, started and compared with its report) found:

| Finding | Change |
|---|---|
| The first fix counted an outdated or former replica's file as evidence, and refused plans whose log was never truncated, which need no checkpoint (by reading) | Only files that the slot would load count. |
| `outdated`, whose logs show a recovery that its maps lack, starts by itself. After `recover apply` its nodes renamed every checkpoint, and never served. The recovery entry gives the log a timeline, and such a log is no evidence of what the node saw under 0.1.0. | `recover apply` stores the log's count with the membership, as a first start does. |

Of the plans that showed no loss, each served the expected links or stopped with a conflict for the operator.

**What remains.** If no survivor has a file from after the recovery, nothing shows it. The report then has its general warning about outdated copies.

**Tests.** `test_plan_reports_that_only_discarded_logs_remain`, `test_accepted_discarded_log_is_served_and_moves_without_a_loss` and
`PlanTest.ReportsAnEarlierRecoveryThatHasDiscardedEntriesOfTheSource`.
