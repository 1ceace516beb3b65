# Why the simulator missed the second history

Release 0.1.0 could elect a second log from former members, although the [simulator](simulator.md) both resized clusters and
rolled back disks.

| Cause | Change |
|---|---|
| A restored image was at most 6 s old, so it rarely predated one member change, let alone two. | Copies from the whole run |
| Damage to any node's log counted against a budget of one, even if the node was no longer a voter. The fault needs an emptied former member *and* an old disk. | The budget concerns the current voters. |
| The budgets came from the initial cluster, so one that grew from one node never lost a log or slot. | They follow the current map. |
| An emptied node got the newest map that any node had ever had. | It runs the production joiner against its seeds. |
| A node was down for at most 6 s. | An outage that exceeds the replacement timeout |

The fault also needs about six events in one order. So `--old-disks` takes sequential random steps, and then draws an incident.

## Results on release 0.1.0

The new simulator was compiled against d2b9344. Only its construction of a node was adapted, and the check of the remedy's text removed.

| Mode and incident | Failed seeds | First ones |
|---|---|---|
| `--resize` | 1 of 1,500 | 976: a write gets version 9 after version 1,208 |
| `--old-disks`, seeds 1 to 1,000: `outage_within_model` | 12 of 256 | 27, 150, 198, 269, 418 |
| `outage_beyond_model` | 44 of 422 | |
| `fork` | 149 of 149 | |
| `forced_recovery` | 114 of 173 | |

Ten of the twelve assign a version again or return an earlier one, and two never become available. The rollback of all voters
was added later, so these seeds now draw other runs.

The first version drew each node's disk independently, and found the fault in 0 of 439 outages within the model. Half of the outages
now aim at one former list: one of its voters is rolled back, and the others that know a later list are emptied.

## Bugs in the fix

| Symptom | Cause |
|---|---|
| A superseded node renamed its log after a restart | Merging its stored histories followed the superseding one. A scenario test found this at the same time. |
| After a forced recovery, one node's reports never arrived | Both histories had a term 2. The gateway kept the former leader, since the new one's answers counted as contact with it. |
| The error said "it first listens 1500 ms" for good | The obstacle of an earlier census hid that two of three disks were empty. |
| An emptied node was superseded again | The joiner preferred the highest map revision. It was suspected from the code, and reproduced only once the fork changed its map often. |

## Planted bugs

800 seeds caught 9 of the 12 mutations of the new rules that were assigned to `--old-disks`.

`recovery_ignores_evidence` survived even after an incident rolled back all voters. The second history did commit, but the member then
found its log diverged and renamed it before a client saw anything. The simulator now treats such a file as a violation.

The two mutations that weaken the census quorum by one node are caught only by `OneHistoryTest`.

## Mistakes in the simulator

- Emptying the only node's gateway directory leaves no seed. One node must keep its map.
- Stopping two of three shard nodes blocks truncation, because a slot keeps two replicas.
- A removal that was still in flight when the faults ended reset a connection in the healthy period (`--resize`, seed 3086 at the time).
