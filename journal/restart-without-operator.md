# Restarts without an operator

## The problem

A restarted log member could not tell whether its disk was current, so it was inactive until an active majority admitted it, or until
*all* voters held a recovery election. That is safe, but ordinary failures stopped writes until an operator acted:

| Failure | Before | Now |
|---|---|---|
| 9 nodes lose power, and one log member stays absent | No write in 90 s | 1.62 to 1.66 s (3 runs) |
| One zone of three is lost and repaired; the other 6 nodes lose power | No write in 40 s: the census needed 7 of 9 | 1.62 to 1.68 s (3 runs) |
| One of 3 members is down, and the process of a second restarts | No write in 70 s | Writes continue |
| The same, but the second machine reboots after a SIGTERM | No write | Writes continue |

The times are from the start of the processes, on one overloaded machine, with the tokens removed. 1.5 s of them are the census's listening period.
With the tokens, as after `kill -9` of all processes, the first two cases took 0.41 and 0.37 s.

## The design

[docs/log.md](../docs/log.md#rejoining) describes the result. These are the decisions.

**Partial recovery quorum** (`raft/recovery_quorum`). The member list stores F, the number of tolerated lost disks. An election may omit
voters while `silent_count + F < majority`. The obvious rule, 4 of today's 5 voters, loses writes with the two old disks that five voters promise to tolerate.
So F stays what it was, and the log gets up to two more voters: 4 or 5 with F = 1, and 6 or 7 with F = 2.

- F = 0 means what earlier lists meant: any minority, and all voters. Old files therefore need no migration. The leader sets F by a member change.
- F changes in the list that sets a target, and a list with a target permits no silent voter. The new F thus applies only after a witnessed step.
- A voter counts as silent only after a whole pre-vote without its answer. Otherwise every recovery would omit the slowest voter, which may have the highest log.
- Further voters exist only where a majority survives the loss of any zone. Failed nodes reduce the voters, down to 2F + 1, but never F.
- `--log-members` and fixed roles keep their meaning, so those logs still need all voters.

**A recovery vote deactivates the voter** until it stores the winner's first entry. This replaced the list of candidates that such a voter refused, which
does not suffice with tokens. So that a rejoining member does not deactivate a working majority, it starts no recovery if its pre-vote shows one. During a member change
it still does: that majority may use an older list, under which it cannot elect anyone.

**The census after a lost zone.** The first plan was to exclude replaced nodes from the census like removed ones. That needs a set of established nodes
instead of an id limit, and a way back. Instead the voters can prove their own list: without a target, any later change began with a commit by a majority of them,
so if every majority has more than F intact disks that voted, one of them knows of it. The model then needs no census at all. The code still asks two thirds of the nodes,
because the census also detects faults beyond the fault model. Up to 12 nodes, with the default F, that lowers its size only at 3, 7 and 9.

**Resume token** (`raft/resume_token.h`, `raft/activation`, `server/resume_token_file`). It holds the incarnation, the durable term, and the last durable entry with its timeline.

- It needs no vote, because a restarted member never votes in a term that it has seen.
- The disk may be ahead of the token, since the process can end between the sync and the update.
- It is written with one `pwrite` of 520 bytes per sync. A mapping would save that call, but could be torn by a kill.
- A token is refused if the node's witness is on another timeline, or the directory is a detected copy. That covers offline recoveries.
  It also refuses a valid token within 500 ms of a recovery election, before the witness is stored.

**Incarnations** (`raft/incarnation_table`) are a function of the log, and part of its snapshot. Only resumed members are checked, as in the model.
Rejected: no table, and retiring a member whose position is behind the receiver's snapshot. A member that was down for some minutes could then not help when a second one fails.

**Planned reboots** (`raft/raft_handover`, `raft/token_holder`). A process cannot tell a reboot from a restart, and a token must have one holder.

| Option | Result |
|---|---|
| Keep the local token and give a peer a copy | Loses writes in the model (`MAX_TOKEN_COPIES=2`). Two redemptions would have to intersect, so neither copy could suffice alone. |
| Hand the token over at every stop | Every plain restart would depend on one peer, and a stop of all nodes would lose all tokens. |
| Ask systemd whether the machine is shutting down | Not built: it does not cover containers, whose `/dev/shm` goes with every restart. |
| **Hand it over only if the other voters are no majority** | Chosen. The holder is then needed for a majority anyway, and a healthy cluster keeps its tokens. |

- The plan had a random value on the disk to identify the redeemer. The token's position already does that, so there is no new file.
- The holder stores deposits in its own tmpfs file. In memory only, stopping and starting both remaining members of three would have stopped the log, which worked with local tokens.
- The leader permits an exit only after a new round of heartbeats. A voter that died 100 ms earlier still looks responsive.
- A leader without an active majority appends no admission entry. After a quick restart that entry retired the deposited token, and could never commit.
- At first a stopping leader deposited its token as soon as it had a successor, and so stopped acknowledging during its 450 ms of redirects. The deposit is now the last step.
- The cost: after a stop of all nodes, one at a time, a majority resumes by itself only if it includes the holder, or enough members without the depositor.

The stored changes are three optional fields in log format 4: `LogMembers.max_lost_disk_count`, `LogSnapshot.incarnations` and `LogTermFile.recovery_vote_term`.

## What two more voters cost

Twelve nodes on one machine with 32 cores and a load average of 140 to 290, at high priority; `tree-hits` at 50,000 updates/s on 50,000 sites, for 7 s; alternating runs.

| Voters | Acknowledgement p50, ms | p99.9, ms | Leader's process, % of a core | Leader's log sent, MB |
|---|---|---|---|---|
| 5 | 14.3, 14.1, 12.7 | 34, 43, 29 | 65, 68, 71 | 95, 95, 96 |
| 7 | 14.8, 12.9, 14.2 | 32, 27, 43 | 72, 71, 70 | 124, 125, 124 |

The leader sends 30% more, and the latency differs by less than the noise. Two further costs were accepted:

- From 16 small or 64 large nodes on, the two log nodes are taken from the shard nodes: 49 instead of 51 at 64, so each has 4% more links. Giving them slots would put searches on the commit path.
- Four nodes have four voters, so two dead nodes always stop the log; with three voters, half of the pairs did. Neither layout promises to survive two. Only four voters survive a power loss with any one node absent.

A failing lag test, 509 ms instead of 246 after a cell's death, looked like a third cost. It was a [serial detection of two failures](simultaneous-failures.md) that the other layout had hidden.

## The model

All searches below are exhaustive; none uses bitstate hashing. Two had not finished before: a second election at 4 of 5 with delayed votes (out of memory), and at 6 of 7
(500 s). `symmetry.pml` sorts the nodes after each step, which is valid while all nodes are voters of one list. It reduced one search from 426,598 states to 13,809.

Run one with `tests/model/check_model.py PARAMETERS`. The abbreviations are those of `test_log_model.py`; a later value overrides an earlier one.
No search in this table found a violation.

| Subject | Parameters | States |
|---|---|---|
| 4 of 5, a second election | `FOUR_OF_FIVE MAX_WRITES=1 MAX_ELECTIONS=1 MAX_DISK_FAULTS=1` | 13,809 |
| 4 of 5, a second election, delayed votes | `DELAYED_FOUR_OF_FIVE MAX_ELECTIONS=1 MAX_REJOIN_ENTRIES=1` | 1,146,189 |
| 6 of 7, a second election | `SIX_OF_SEVEN MAX_ELECTIONS=1 MAX_DISK_FAULTS=2` | 33,245 |
| The same with a write | and `MAX_WRITES=1` | 792,356 |
| 5 of 6 | and `NODE_COUNT=6 FOUNDER_COUNT=6` | 445,605 |
| 6 of 7, delayed votes | `SIX_OF_SEVEN MAX_CANDIDACIES=1 MAX_REJOIN_ENTRIES=1 MAX_DISK_FAULTS=2` | 1,329,173 |
| 3 of 4, a second election, delayed votes | `DELAYED_FOUR_OF_FIVE NODE_COUNT=4 FOUNDER_COUNT=4 MAX_ELECTIONS=1` | 38,665 |
| 4 of 5 during a member change | `NODE_COUNT=6 FOUNDER_COUNT=5 MAX_LISTS=2 MINIMIZES_RECORDS=1 MAX_SILENT_ELECTORS=1 MAX_LOST_DISKS=1 MAX_DISK_FAULTS=1` | 195,714 |
| Token, a second election | `ONE_TOKEN MAX_ELECTIONS=1` | 2,878,378 |
| Token, delayed votes | `SAME_LIST NODE_COUNT=3 MAX_CANDIDACIES=1 MAX_TOKEN_COPIES=1 MAX_DISK_FAULTS=2` | 97,919 |
| Token during a member change | `NODE_COUNT=4 MAX_LISTS=2 MINIMIZES_RECORDS=1 MAX_DISK_FAULTS=1 MAX_TOKEN_COPIES=1` | 336,717 |
| Token and 4 of 5, a second election | `FOUR_OF_FIVE MAX_DISK_FAULTS=1 MAX_ELECTIONS=1 MAX_TOKEN_COPIES=1` | 105,343 |
| Token and 4 of 5, delayed votes | `DELAYED_FOUR_OF_FIVE MAX_TOKEN_COPIES=1 MAX_REJOIN_ENTRIES=1` | 2,977,849 |
| The same at 3 of 4 | and `NODE_COUNT=4 FOUNDER_COUNT=4` | 887,842 |
| List proof, one replacement | `HAS_TARGET_ENTRIES=1 NODE_COUNT=4 MAX_LISTS=3 MAX_DISK_FAULTS=2` | 199,800 |
| The same, one more list and fault | `HAS_TARGET_ENTRIES=1 NODE_COUNT=4 MAX_LISTS=4 MAX_DISK_FAULTS=3` | 1,802,113 |
| The same, five nodes | `HAS_TARGET_ENTRIES=1 NODE_COUNT=5 MAX_LISTS=3 MAX_DISK_FAULTS=2` | 1,443,894 |
| List proof, five voters with F = 2, one addition | `HAS_TARGET_ENTRIES=1 NODE_COUNT=6 FOUNDER_COUNT=5 MAX_LISTS=2 MAX_DISK_FAULTS=2 HAS_FAULTS_DURING_CHANGES=0` | 835,473 |
| Deposit | `DEPOSITED_TOKEN` | 99,419 |
| Deposit, a second election | and `MAX_ELECTIONS=1` | 5,263,514 |
| Deposit, delayed votes | `SAME_LIST NODE_COUNT=3 MAX_CANDIDACIES=1 MAX_TOKEN_COPIES=1 MAX_DISK_FAULTS=2 HAS_TOKEN_HANDOVER=1` | 170,260 |
| Deposit during a member change | `NODE_COUNT=4 MAX_LISTS=2 MINIMIZES_RECORDS=1 MAX_DISK_FAULTS=1 MAX_TOKEN_COPIES=1 HAS_TOKEN_HANDOVER=1` | 630,237 |
| Deposit and 4 of 5, a second election | `FOUR_OF_FIVE MAX_DISK_FAULTS=1 MAX_ELECTIONS=1 MAX_TOKEN_COPIES=1 HAS_TOKEN_HANDOVER=1` | 187,432 |
| Deposit and 4 of 5, delayed votes | `DELAYED_FOUR_OF_FIVE MAX_TOKEN_COPIES=1 MAX_REJOIN_ENTRIES=1 HAS_TOKEN_HANDOVER=1` | 5,243,596 |

These variants must fail, and `test_log_model.py` expects that: 4 of 5 with F = 2, a token without a position, a token that is redeemed twice, a ticket that is valid twice, a grant for any boot, no check of incarnations,
no deactivation, a list proof without the margin F (all lose an acknowledged entry), and an admission without its entry (two leaders in a term).

What failed on the way:

- The list proof lost an entry in the model as it was, which had no entry for the target of a change. A voter acknowledged the next list, was rolled back, and was confirmed
  again before that list committed, so it no longer counted as an image. The code commits the target first. `HAS_TARGET_ENTRIES` adds that entry, and the proof depends on it.
- With `MINIMIZES_RECORDS=1` the five-node search of the proof has a violation. That option erases the record of a confirmed node, on which the proof relies; without it the search passes.
- `RECOVERY_VOTE_VOIDS_TOKEN=0` has no violation on three nodes (5,337,460 states), and a search on four with delayed votes ran out of 5 GiB. The rule stays, since without it
  a token would undo the deactivation by a recovery vote, but no counterexample shows that it is needed.
- 4 of 5 with F = 2 has no violation on five nodes, because the census then needs all five. The test uses seven.

Not modelled: a change of F, the list proof at nine nodes or together with silent voters, and liveness.

## Tests

`token_handover_test`, `resume_token_test` and `partial_recovery_test` script the Raft schedules, `unattended_restart_test` the whole cluster, and
`test_unattended_restart.py` real processes. The random Raft schedules and the simulator (`planned_reboot`) stop members cleanly; four simulator seeds of five keep tokens.

A killed process keeps its token, so an older test that kills nodes to cause a recovery election could pass without one. The helpers that kill a node now remove its token.

Ported tests:

- Those that need a node without a log member, or depend on three or five members, ask for that count. Six planner tests have the new counts.
- `MakeScenarioConfig` keeps no tokens, so that `Crash` still exercises rejoining.
- The fault models of the simulator and of the checker allow F lost disks instead of any minority of the voters. That is the same number for a given cluster.

## What remains

1. A member that stops while the others are a majority keeps its token. If another member fails during its reboot, the log needs a recovery quorum.
2. Token files are never deleted, so each node of a discarded cluster leaves 4 KiB in `/dev/shm` until the next reboot. The tests use directories of their own.
3. Beyond the fault model, a majority that resumes holds no census. That matters only if all of them have run elsewhere since, and return with their old disks.
4. A power loss during a member change still needs all electors. So does one of a log that uneven zones limit to 2F + 1 voters.
5. `spantree status` does not show F or whether a node has a token, and the error of a waiting log names all silent members although fewer may suffice.
6. The cluster figures in [figures-before-0.2.0.md](figures-before-0.2.0.md) that name five log members predate this change.
