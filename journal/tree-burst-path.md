# The path of a burst through cells and shard nodes

## Problem

On the full graph and 12 nodes, release 0.2.0 had a maximum lag of 3,350 ms on `tree-burst`, against a target of 750. A trace of its first burst showed:

| Epoch's updates | ms | Of which |
|---|---|---|
| 212,000 | 1,185 | Merge among the slots 621, search 146, plan 109 |
| 121,000 | 1,279 | Merge among the slots 582, a slow cell 208, search 129 |
| 133,000 | 724 | Search 153, a slow cell 127 |

In the first epoch the merging slots returned their whole certificates after the merge's timeout. In a later burst the merges took 76 and 169 ms. So the first messages between two shard
nodes were late or lost. Why is not known; it did not happen on one machine.

## Method

The local clusters had 12 processes in their own network namespaces, joined by a relay with a round trip of 2.4 ms and 235 MB/s per node. They ran on one 32-core machine with a load
average of 20 to 110, so their counts are usable and **their wall times are not**. These runs were not verified. The slot replays used 45M links on 8 cores, and checked every certificate.

## Changes

| Change | Cause | Its own effect |
|---|---|---|
| Slots merge their certificates only in sets of five or more | With three slots and 290,000 cuts the steps took 79 ms, mostly on one thread and in transfers. They save the cell 380,000 links, an estimated 42 ms. | Transfers and merges per epoch of a drain with 100,000 cuts: 234 and 124 ms before, 138 and 80 after. The break-even at four slots is calculated from the 79 ms. |
| A small epoch does not lower the epoch limit | The limit followed the last epoch's rate. A small epoch's time is mostly fixed, so every burst was divided at 200,000 updates. | The largest epoch of a burst grew from 200,000 to about 300,000 updates. |
| After an epoch of 100,000 updates or more, a smaller one waits for up to a sixth of its duration | A session has 32 requests pending, which are 320,000 updates in the benchmark. The rest of a burst follows the large epoch's acknowledgements, and just missed the next epoch. | A burst takes three epochs instead of four. |
| Heap blocks from 32 KiB on come from the resident pages of freed arrays | Each of malloc's arenas faulted in its own peak. The test machines take 2.3 to 4 ms per MB of fresh memory, and the local one 0.26. | Page faults of the forest nodes' foreground threads in a first burst at 4M sites: 7,000 to 8,900 before, 2,400 to 3,000 after. |
| Background threads fill a reserve of such pages, a 32nd of the arrays | A slot's load leaves no free pages, so the previous change alone gained little on shard nodes. | Faults in a shard node's search of 290,000 cuts: 3,900 with a reserve of 28 MB, and 273 in a patched build with 280 MB, about the reserve of the full graph. |
| A store merges its newest tier after the search and the next poll | The merge was nine tenths of an ordinary advance. | Advance and search on `trunk-cuts`, 4M sites, one thread: 5.4 and 4.8 ms before, 4.2 and 4.3 after. The advance alone fell from 0.5 to 0.05. |
| A slot's job on several threads pauses during searches, until it is overdue | Beside the jobs of three stores, a search of 250,000 cuts took 150 to 200 ms instead of 105. | Advance, search and labelling in a drain: 204 ms before and 186 after, in one pair of runs. |
| A job omits its indexes once its store is eager | Index builds were a fifth of a shard node's CPU time in a short drain, and no search used them. | 209 and 240 ms before, 214 and 215 after: within the noise. |

## Together

Twelve processes of 4 threads with that relay, on an idle 32-core machine; 4M sites; three bursts per run, of which the second restores the links. The runs alternated and were verified.
*Without* is the same commit with the first seven changes turned off, except for the reserve. Maximum lags in ms:

| | First burst | Second | Third | Peak of the shard nodes, mean MiB |
|---|---|---|---|---|
| Without | 1,659; 2,045; 1,720 | 1,239; 1,085; 1,101 | 1,524; 1,338; 1,250 | 1,315; 1,522; 1,483 |
| With | 1,698; 1,809; 1,462 | 945; 943; 1,072 | 1,384; 1,270; 1,295 | 1,327; 1,321; 1,300 |

The mean fell by 8%, but **only the second burst's gain is outside the variation**. The median lag of all updates rose from 530-720 to 670-760 ms, since the first half of a burst now waits for a
larger epoch. This machine has cheap page faults and no late first messages, and its small slots have a low fixed cost per epoch.

On the full graph, a run with the first two changes and the two for memory had merges of at most 21 ms, which is the labelling of the certificate, and a maximum lag of 2,350 ms. It had other hosts and
other changes too.

## Costs

- The reserve was at most a 64th of the arrays, and is now a 32nd: about 1 byte per link replica more. Heap blocks may borrow a quarter of the arrays' size, and no pages while memory is short.
- A write that follows a large epoch at once waits for up to 250 ms more.
- A new coordinator starts at the highest epoch limit that the graph and the memory permit. On slow machines its first large epoch can take longer than 1.5 s.

## What failed

**Not dividing the work of a medium epoch.** From about 2,300 cuts on, a primary gets the splice and the attempt in two messages, which costs a round trip. With epochs of 5,000 tree hits, the
wait for the poll, the transfer and the advance took 9.8 ms with the division and 10.2 without.

**Wrong guesses.** The secondaries' advance takes 7 to 10 ms each in an epoch of 400,000, and overlaps the plan. The log admits at least a million waiting updates, so it refuses no part of a burst. Decoding the splice and the fragments takes
about 10 ms each.

## What is left

- **The scan.** It is 105 ms here, and 130 to 260 on the test machines, whose overlapped cache misses take 16 to 38 ns instead of 7. Every large epoch pays it, and a burst has two or three.
- **The first epoch of a burst** takes whatever has arrived: 81,000 updates and 436 ms in one trace. Waiting while the backlog grows would save an estimated 150 ms. It was not built, since it needs another
  timer, and would also delay the epoch after a stall.
- **The change to eager relabelling** composes eight pending splices in one search of 280 to 600 ms, once per overload.
- The steps of the merge among slots are still serial, and their first use can still time out in a cell with five slots or more.
