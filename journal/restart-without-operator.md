# Restarts without an operator

## The problem

A restarted log member could not tell whether its disk was current, so it was inactive until an active majority admitted it, or until
*all* voters held a recovery election. That is safe, but ordinary failures stopped writes until an operator acted:

| Failure | Before | Now |
|---|---|---|
| 9 nodes lose power, and one log member stays absent | No write in 90 s | 1.62 to 1.66 s (3 runs) |
| One zone of three is lost and repaired; the other 6 nodes lose power | No write in 40 s: the census needed 7 of 9 | 1.62 to 1.68 s (3 runs) |
| One of 3 members is down, and the process of a second restarts | No write in 70 s | Writes continue |
| The same, but the second machine reboots | No write | **Unchanged** |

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
- It is written with one `pwrite` of 56 bytes per sync. A mapping would save that call, but could be torn by a kill.
- A token is refused if the node's witness is on another timeline, or the directory is a detected copy. That covers offline recoveries.
  It also refuses a valid token within 500 ms of a recovery election, before the witness is stored.

**Incarnations** (`raft/incarnation_table`) are a function of the log, and part of its snapshot. Only resumed members are checked, as in the model.
Rejected: no table, and retiring a member whose position is behind the receiver's snapshot. A member that was down for some minutes could then not help when a second one fails.

The stored changes are two optional fields in log format 4: `LogMembers.max_lost_disk_count` and `LogSnapshot.incarnations`.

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

These variants must fail, and `test_log_model.py` expects that: 4 of 5 with F = 2, a token without a position, a token that is redeemed twice, no check of incarnations,
no deactivation, a list proof without the margin F (all lose an acknowledged entry), and an admission without its entry (two leaders in a term).

What failed on the way:

- The list proof lost an entry in the model as it was, which had no entry for the target of a change. A voter acknowledged the next list, was rolled back, and was confirmed
  again before that list committed, so it no longer counted as an image. The code commits the target first. `HAS_TARGET_ENTRIES` adds that entry, and the proof depends on it.
- With `MINIMIZES_RECORDS=1` the five-node search of the proof has a violation. That option erases the record of a confirmed node, on which the proof relies; without it the search passes.
- 4 of 5 with F = 2 has no violation on five nodes, because the census then needs all five. The test uses seven.

Not modelled: a change of F, the list proof at nine nodes or together with silent voters, and liveness.

## Tests

All of these ran on a build with clang and `-O1`. With g++, only the syntax of most changed files was checked.

| Test | Result |
|---|---|
| `log_test`, with the new `partial_recovery_test.cc` and `resume_token_test.cc` | Passes. It catches the three new planted bugs, and the two moved ones that were tried. |
| Random Raft schedules with tokens, stale tokens of other hosts and partial elections | 1,500 seeds from 56000000 pass |
| `spantree_simulate` from seed 56000000 | 500 plain, 300 `--old-disks`, 200 `--resize`, 100 `--bulk` and 100 `--competing-deltas` pass. Four seeds of five keep tokens. |
| `simulator_test` | 472 of 473 pass; see below |
| `cluster_test`, `server_test`, `recovery_test`, `test_log_model.py` | Pass |
| `test_unattended_restart.py` | Passes 20 times of 20. All three cases fail with release 5f70cec. |
| Python tests of recovery, membership and stored formats | 214 of them ran, including `test_stored_formats.py`. Five failed: two showed the wrong message below, and three were ported. The others have **not run**. |

**Still failing:** `Quick/LargeClusterLagTest.LagPeersAndBytesStayBoundedWhileTenNodesDie/0`. When a cell dies, the lag is 509 ms, and the limit is 380 ms.
With five members it is 246 ms, and the test passes. The seventh member also changes the slots and cells, so the cause is not known. The test is unchanged.

Ported tests, of which nobody else has checked the strictness yet:

- Eight simulator scenarios and two Python tests depend on three or five members, and now ask for that count. Six planner tests were adapted to the new counts.
- `MakeScenarioConfig` keeps no tokens, so that `Crash` still exercises rejoining; `CrashLoopTest` would otherwise test nothing. `test_isolated_old_disk_stops_...` removes the tokens.
  Other Python tests that kill processes in order to cause a recovery election may now pass without one.
- The simulator's fault model allows F lost disks instead of any minority of the voters. That is the same number for a given cluster.

The tests showed two costs of four voters on four nodes. Two dead nodes now always stop the log, which survived before if one of them was no member.
And a copy of three of the nodes asked for the fourth instead of reporting that it is a copy; the message now says both.

## What remains

1. **The token for a planned reboot is not built.** The plan: at a clean stop, deactivate, remove the local token, sync a random value, and give it with the token to *one* peer, which
   returns it once, from memory. `Raft` needs nothing more: it takes a `ResumeToken` from any source. The model covers it as `MAX_TOKEN_COPIES=1`. A node cannot tell a reboot from a restart
   of its process, so handing the token over at every stop would make plain restarts depend on that peer. `test_writes_continue_if_a_member_reboots_while_another_is_down` is its expected failure.
2. **The cost of two more voters is not measured**, nor that of the token's `pwrite`. From 16 nodes on, the two log nodes are taken from the shard nodes: 49 instead of 51 at 64.
   The figures in `docs/scaling.md`, `performance.md` and `architecture.md` are still those of five members. Nine voters with F = 2 would also survive a power loss with two absent.
3. Token files are never deleted, so each node of a discarded cluster leaves 4 KiB in `/dev/shm` until the next reboot. The Python tests use directories of their own.
4. Beyond the fault model, a majority that resumes holds no census. That matters only if all of them have run elsewhere since, and return with their old disks.
5. A power loss during a member change still needs all electors.
6. `spantree status` does not show F or whether a node has a token, and the error of a waiting log names all silent members although fewer may suffice.
