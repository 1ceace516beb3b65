# Competing histories

## Problem

[One history](one-history.md) ranked two diverged histories by the count of forced recoveries, then by where each left the common
timeline, then by the member list's revision. Independent testers (models) broke each criterion on real processes:
[a forced recovery erased a running majority](bug-force-overrides-live-majority.md), and
[a stale fork stopped the real cluster, or both stopped](bug-stale-history-supersedes-real.md). The Spin model had omitted all of this.
`tests/model/histories.pml` was written first, and the code follows it.

Two outcomes exist. *Superseding* stops a side and changes no file. *Replacing* makes a node serve another graph. Only the
second loses anything, so it needs proof; the first needs only a total order that usually picks the original.

## Which fork stops

| Option | Outcome |
|---|---|
| The end of the common timeline | It includes entries that only the fork's own election committed. |
| The member revision | The fork increments it too. |
| Proof of rollback: a node finds its own address among the other side's voters | Rejected by counterexample. Once the operator empties that node and it joins the original, it holds the same proof against the original. The fork's other nodes would also keep serving until that one node met the other side. |
| The position known to be committed *before* the election, then the start time | Kept. Every node computes the same result from the two histories alone. |

Two forks from one position are symmetric in everything but time, hence the wall clock. Outside [forced recoveries](../docs/formats.md#earlier-releases), no promise depends on it: with a wrong
clock the other side stops, and keeps its files. Timelines of earlier releases have neither field and compare as before.

## What a forced recovery replaces

| Option | Outcome |
|---|---|
| Everything with a lower count | Erases a running log. |
| Nothing; returning nodes need a command | The usual case, an absent member of the same list, would need an operator for no gain. |
| Other nodes adopt after 1.5 s without a leader | A shard that is cut off from its running leader would discard its replicas. |
| The history of the electing list, and what the forcing node had heard of | Kept. The first cannot commit, since the electors are a majority of its voters, unless [one has a second process](bug-force-overrides-live-majority.md#an-empty-replacement-of-a-running-voter). |

The second case has two limits, each with a counterexample in the model: only up to the position that was heard, and not if the
history has a leader at the meeting (an idle log commits nothing that would show it is alive). The second limit applies to the first case too. The node records that rejection in
its history, so that the comparison stays a pure function.

The price: a node that returns with a later member list than the forcing node had heard of stops the recovered cluster, until the
operator forces once more. It holds acknowledged writes whose loss no one has accepted, so that is intended.

## Wrong guesses

- The model found a disk image that started *after* the forced recovery, under the same list, and was replaced although it was running.
  The first case now requires that the other history's last timeline is the older one.
- Superseded nodes did not tell each other how much of the competing history they had seen, since their stamps matched. One of 400
  simulator seeds forced on a node that knew index 287 while another knew 290, and was superseded again. The stamp now has that index.
- A term of `forced_count << 32` was suggested against [the crash after a forced recovery](bug-crash-after-forced-recovery.md). It would
  let a forced leader depose and overwrite a running log before any history was compared.

## Exhaustive searches

None has a violation. The bound is the number of committed entries. These runs predate the model's duplicate voters.

| Nodes | Entries | Forks | Forced recoveries | States |
|---|---|---|---|---|
| 2 | 5 | 1 | 2 | 532,608 |
| 3 | 5 | 1 | 0 | 797,591 |
| 3 | 4 | 0 | 2 | 200,593 |

## Copies of a directory

Ranking decides only which side stops; the fork's acknowledged writes are not in the other. Preventing the fork needs evidence outside
the copy. In `log.pml` a copy that its node detects is neither intact nor confirmed (`HAS_DISK_IMAGES=0`), and then no clause of the
fault model is needed beyond the minority of lost log disks. The exclusion of a former, smaller map remains only where one of its nodes runs from an undetectable image.
