# One history

## Problem

Release 0.1.0 could lose acknowledged updates with default flags. In a cluster of five, members 0 and 1 were replaced one after the
other. Then 0 (intact), 1 (empty) and 2 (an old copy) started first. They were *all* voters of the list on their disks, so they held a
recovery election, and every node followed them. Five other scenarios had the same cause: a disk that can be rolled back decided
alone who the members are, or which entries are committed. [docs/log.md](../docs/log.md#one-history) has the result.

## Who confirms a recovery

These were rejected by counterexample, before any code.

| Option | Counterexample |
|---|---|
| A majority of all nodes confirms the member list | 0, 1 and 2 above are a majority of five. |
| The same, without empty disks | Make disk 1 old instead of empty. Or let a bare majority store the change, and roll one of them back. |
| All nodes confirm | Safe, but one dead machine of 1,000 blocks every restart. |
| ⌈N/2⌉ + F confirmed nodes, or all | Kept: 3 of 3, 4 of 5, 7 of 9 and 34 of 64. |
| Only the end of a member change waits for the majority | A member that dies during the change has a list that is several steps old, and that no one has stored evidence against. So each step waits. |
| The majority of the *current* node table | After growth from 5 to 11 nodes, the six new ones are a majority, and a census from the old map asks none of them. Hence established nodes. |
| Answers expire after a timeout | Safety would depend on a clock. They are tied to the voters' boot nonces instead. |

No quorum helps a disk from the time when the cluster had one node. It can only listen, so every recovery first listens for three notices.
That adds 1.5 s to a restart of the whole log.

## What the evidence is

| Option | Outcome |
|---|---|
| The revision of the member list | Misses a majority rollback without a member change. |
| The highest version, reported by forest and slot replicas | Two histories reach the same version with other updates, and a gateway that relayed an acknowledgement knows nothing. |
| An id that changes at a forced recovery | An isolated old disk forks without being forced. |
| A random id per recovery election, and a commit index | Nearly. A deposed leader's log can be longer than the committed one, and would pass. |
| The same with the term, stamped on every message | Kept. No service needs a hook: whatever a node has been told, its witness has seen first. |

The stamp also fences: the nodes of a fork have the same cluster id and node ids as the real ones, so without it a fork's
forest replica answers forwarded reads, and Raft takes different entries with equal terms and indexes for equal. The fence replaced the
`forced_recovery_count` that forests, shards and epoch requests each compared.

## Which of two histories stops

Stopping both is simplest, but lets one stray old disk stop production. Letting the fork rejoin discards the writes that it
has acknowledged. So only the history that provably lost committed entries stops, and it keeps its files.

## Wrong guesses

- A rejoining member discards uncommitted entries that its witness contradicts. The first version did so also with the entry of a
  *forced* recovery, which contradicts the witness by design. The followers dropped it again and again, and the recovery never
  committed. The reproduction script exited with 0 all the same, since no node answered; only its output showed it.
- The merge prefers the superseding history when it extends a common prefix. At start that turned a superseded node's older membership
  file into the *other* history, and the node forgot its fork. The test that restarts a superseded node found it.
- A stored flag for "confirmed" was planned. Not storing a seed's map until a leader confirms it needs no flag, also for the files of
  0.1.0, and keeps a removed id from ever reaching the disk.

- The gate first waited only for the previous list. [The model](model-checking.md) then lost a write with one old disk: a deposed leader
  recovered with a list that its successor had overwritten. The gate now also waits for an entry of the leader's term.

The independent check found three more faults beyond the fault model:

| Fault | Fix |
|---|---|
| A log that was rolled back before the upgrade reused versions, since checkpoints of 0.1.0 have no history. | The census compares their versions. |
| A node with a fork's `gateway` and the real `log` took the real member revision into the fork's history. The tie stopped the real cluster. | The revision is recorded only after a leader's reply, which has passed the fence. |
| A node that got SIGTERM directly after a write had not stored its evidence. | It does so before it exits. |

## Left open

A forced recovery always wins, also over a log that was only cut off. Letting a newer member list win instead would make any node that returns
with such a list stop a cluster that was recovered on purpose.

`--force-log-recovery` still reuses versions, so a `min_version` from the lost part is accepted once the new history reaches it. A restore skips
versions, but replicas take a difference of versions for a count of updates everywhere except at the base version.
