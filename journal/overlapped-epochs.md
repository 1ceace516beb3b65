# Overlapped epochs

## Problem

An epoch's stages ran in turn. In a drain of the full graph on 12 nodes, an epoch of 420,000 tree hits took 1,110 ms: 540 in the coordinator's cut, plan and apply,
320 in the slots, and the rest in transfers and the cells' merge. A prototype projected up to twice the rate if the slots search for the next epoch meanwhile.

## Design

[docs/algorithm.md](../docs/algorithm.md#overlapped-epochs) has the proof. Unlike in the prototype, a slot stores no update before its epoch has committed: it only
omits the previous epoch's changed links from its search. So any failure falls back to an ordinary attempt, and the log and the checkpoints are unchanged.
A property test compares each delta with that of an ordinary epoch, and the simulator fails every role at every step of an overlap.

The carried links are needed. Take the tree ab = 10, bc = 5. The current epoch adds ac = 1, which evicts ab, and the next one deletes ac. The search contracts ab and bc,
so no slot returns ab. The current epoch's changed links stay out of the search, because one may be lighter than a contracted link.

## Result: at most a tenth, and nothing on the full graph

Drains of `tree-hits` on the full graph and 12 nodes, in 1,000 updates/s. `--min-overlapped-epoch-updates 1000000000` turns the overlap off.

| Commit | Without | With | Conditions |
|---|---|---|---|
| 5776a70a | 408; 490 | 426; 491 | Alternating, each after a restart |
| d9106cf7 | 479 | 389 | The run with the overlap came first, on a busier host |

On one idle machine, in three alternating runs that were not verified, 5M sites drained 504 to 559 without it and 555 to 606 with it on 12 pinned nodes,
and 661 to 670 against 682 to 695 on three. `region-reprice` with 3M sites was 15% slower with it.

| Critical path in the second pair, ms per epoch | Without | With |
|---|---|---|
| Transfers and waits | 138 | 5 |
| Advance, search and the merge among the slots | 370 | 149 |
| Cut, the cells' merge, plan and apply | 385 | 500 |

The overlap hides what it should, but its epochs had 320,000 updates instead of 436,000, and the last row is 1.6 µs per update instead of 0.9. The likely causes: the coordinator finds cuts twice, and classifies the
changed links that the cells classified before. The peaks were also higher with it: 186 and 214 bytes per site against 180 and 195, and 101 per link against 93 and 99.

It is on by default, but has not earned that. It pays only if the coordinator's stages become faster, or move back to the cells. Otherwise it should be removed.
Three nodes on an idle machine drained 564,000 to 593,000/s with it, against 551,000 to 604,000 at 048f1bb on another day, and peaked 1.1 to 1.4 GiB higher.
Not measured: 64 nodes, and a sustained rate without it.
