# Offline recovery

## Problem

`--force-log-recovery` let a running member hold an election without the absent ones. The forced history and the former one kept one
identity, so when they met, one had to give way. Each rule for that choice failed in a case that had a test with an expected failure:

| Test | What happened |
|---|---|
| `forced_minority` | The real majority returned and superseded the forced history, with its acknowledged writes. |
| `clock_is_behind`, `clock_was_ahead` | Wall clocks decided whether the former history had continued. A wrong one discarded writes, or stopped the recovered cluster. |
| `flag_that_stays_set` | After a rollback of the disks, a flag that was still set acted again. |
| `moved_cluster_survives` | Copies were confirmed only after the first commit, so a crash before that needed a second recovery. |
| `lost_sequence` | A session that had lost a request got `503` forever. |
| `joins_a_copy` | A copied local cluster had the identity and the addresses of its original. |

In the clock and flag cases the files equal those of a case that needs the opposite decision, so no further rule could fix them.

## Decision

The operator plans a recovery from the stopped directories, and it starts a generation with a random id. Generations never merge, so
nothing is left to decide at run time. [docs/log.md](../docs/log.md#offline-recovery) has the mechanism, and
`tests/model/offline_recovery.pml` the model. The alternatives below were rejected by reasoning, unless the table says otherwise.

| Question | Chosen | Rejected |
|---|---|---|
| Identity | A generation id beside the cluster id | A new cluster id: every segment and checkpoint records the old one, and an old node could not recognize its successor. A counter or a hash of the summaries: the model finds two plans with one id. |
| Lost nodes | Removed from the map | Keeping them: the census of each later restart waits for them. Marking them as absent needs a second rule for establishing nodes, and their replicas hold back truncation. |
| First voters | All survivors with a log | Only the source: the first writes after a move would be on one disk. |
| Reaching the other voters | Raft replicates the source's log | Copying it offline: the commands would need a network or shared storage. |
| Atomicity | One rename stores the plan, and idempotent steps follow | Building a second directory: it needs the disk space twice. |
| Sessions | All end | Keeping them in a move: no summary can prove that a copy is current. |
| An old node that meets its successor | It refuses requests while it has no leader, and stores nothing | Stopping for good, like a superseded node: a recovery from an old copy would then stop the real cluster, one restarted node at a time. |
| An old node whose history is a prefix | It must be emptied | Joining by itself: the stopped original of a copy is such a prefix. |

The last rule has an exception for forced recoveries of earlier releases. Their nodes stored the forced history up to 500 ms late, so an upgrade
directly after a crash would otherwise split the cluster.

## Wrong guesses

- **The stamp alone separates generations.** It does for messages, but connections are keyed by node id, and a new one replaces the previous one. An old node with
  the id of a current one would take over its connection. A review by a model found that; the handshake now has the XOR of both ids.
  A separate field worked too, but changed the size that frame-level fault proxies rely on.
- **The time of a leader's majority served only forced recoveries.** It also kept a resumed leader from counting as a live one, which a simulator test showed
  after its removal. It is back, on the monotonic clock and outside `Raft`.
- **A successor is never the node's own generation.** After a forced recovery by 5f70cec, a kill and an upgrade, log members heard of the forced history before they had
  read it from their own logs, and refused requests for good. The refusal now ends when the generation changes. In that run the shard nodes had stored lost entries
  but not the recovery. Their files equal those of a former history that continues, so they wait for the operator.
- **A source needs a readable entry.** The flag could restart a sole member whose first record was damaged, and an existing test required that.
- **Only `apply` has to detect a copy.** The Spin model started one generation twice from a copy that was made between the commit of a plan and its
  completion. Such a copy now stays unconfirmed.
- **Removing the lost nodes from a replica set suffices.** The planner keeps one replica per home node, so it then dropped a surviving substitute and left the slot
  with one copy. The seeded simulator found that; substitutes now become home nodes.
- **Refusing writes and queries is refusing requests.** A gateway of the former generation still served lost site names from its cache.

## Costs and limits

- A recovery stops all survivors, and reads each log and slot checkpoint twice.
- A move now ends the sessions, and a lost node returns under a new id.
- A block-level image from before the apply accepts the same plan again. It is an undetectable copy, as in the fault model.
- The gap in the versions still comes from the clock, or is 2^40 if the clock is behind the versions. Two recoveries from the same old copy can overlap if the clock is wrong; their generation ids differ.

## Tests

`tests/recovery` cuts the power before each disk operation of an apply, and again during the next start, for intact, corrupt and renamed logs.
Its first form combined each such step with every second step of the restart and passed in 64 s. It now takes two restart steps for each, and 2 s.

The Spin model has up to three nodes, two plans and two disk faults, though not all in one search, and a counterexample without each of its 12 rules.
The simulator's incidents `forced_recovery` and `lossless_recovery` are in `tests/simulator/recovery_incidents.cc`.
Two planted bugs, `replicas_survive_forced_recovery` and `reused_term_keeps_old_leader`, needed a running node that changes its history. 150 seeds no longer caught
them. The code that the first changes remains, for superseded histories and for forced recoveries of earlier releases, so `FencedServiceTest` now catches it.
That of the second is deleted: a client follows any leader once its former one is silent or has resigned.
