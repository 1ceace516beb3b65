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

**What remains.** If no survivor has a file from after the recovery, nothing shows it. The report then has its general warning about outdated copies.

**Tests.** `test_plan_reports_that_only_discarded_logs_remain`, `test_accepted_discarded_log_is_served_and_moves_without_a_loss` and
`PlanTest.ReportsAnEarlierRecoveryThatHasDiscardedEntriesOfTheSource`.
