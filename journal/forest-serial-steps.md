# The serial steps of the forest's stages

## Problem

On the full graph, epochs of 10,000 `central-cuts` updates took 7 ms to cut, 17 to plan and 7 to 11 to apply, with about one of 8 cores busy.
A burst of 259,000 restored tree links took up to 291 ms to plan.

## Method

Two traces of 40M sites, `central-cuts` and `tree-hits`, with epochs of 1,000 to 300,000 updates. To save memory, their slot had the tree and a sixth of the other links.
Every change left all deltas and all splices of both traces byte for byte the same, so replicas of release 0.2.0 are unaffected.

The machine had a load average of 30 to 100, where 8 threads got about 3 cores. So most figures are from the model of [parallel-forest.md](parallel-forest.md): the tasks
run serially, and a loop is charged their greedy schedule on 8 cores, plus 20 µs. **It ignores wake-ups and cache traffic.** *Work* is the CPU time. Two equal builds that ran at the same time differed by 2 to 7%.

| Before, ms: modelled time (work) | Cuts | Path index | Plan | Apply |
|---|---|---|---|---|
| `central-cuts`, 2,500 updates | 1.2 (1.2) | 8.0 (11.7) | 6.4 (6.4) | 3.1 (3.1) |
| `tree-hits`, 300,000 updates | 21 (137) | 48 (318) | 91 (431) | 44 (324) |

## Changes

| Change | Own gain, in one pair of runs unless several are listed |
|---|---|
| The cut rule and the cycle rule run parallel Borůvka rounds (`spanning_edges.cc`). Both had sorted all edges and united them on one thread. | Plan of 300,000: 91 → 65 ms, for 6% more work. Of 2,500: none. |
| Threads by the work of each step, below | 2,500: index 8.0 → 2.6, plan 6.4 → 3.4, apply 3.1 → 2.1, cuts 1.2 → 0.7 |
| A group of two terminals is a path query, and the climbs between a layer's junctions overlap their misses. Each layer had divided such a path again: 930 inserted links gave 18,000 edges, and now about 7,000. | Work of the plan: 6.8 → 4.6 ms for 2,500, and 438 → 410 for 300,000 |
| The virtual links of the cuts are looked up in the loop of the hits | Cuts of 1,500 `tree-hits`: 0.49 → 0.37 ms. Of 300,000: up to 2 ms more, since cheaper links are looked up too. |
| Certificates are merged in tour order. On the real nodes this merge was about a third of the stages' CPU time in a drain. | Three synthetic certificates of 300,000 updates, 8 real threads: 15.1, 18.7 → 13.3, 9.1 ms; CPU 64, 62 → 52, 49 |
| A rebuild first installs its merged layer. Until its end, the epochs had searched each of the old layers. | Layers per path query, 300,000 updates, 4 real threads: 3.3, 3.4 → 2.6, 2.6. Epoch 372, 414 → 369, 397 ms; peak 153, 168 → 154, 155 bytes per site. |
| The path index of a base is built on all threads of its job | 1,250 → 375 ms in overload, for 22% more work |
| A delta's costs are summed in batches | Its serial summary: 20 → 10 ms, beside the splice |

## Threads for small epochs

[forest-tail.md](forest-tail.md) had put each stage of fewer than 4,096 updates on one thread, because its dozens of short loops gave a long tail. But most of the time is in one loop of lookups per stage.
Each step now gets threads by its own work: one per 256 lookups, 8,192 layer entries, or 2,048 updates in short loops.

`stall_benchmark`, 40M sites, 8 cores of an idle machine, three alternating runs of 30 s. The new build has the first two changes. The epoch includes the path index; times are in ms.

| Updates per epoch | Mean epoch | p99 | Maximum | CPU seconds |
|---|---|---|---|---|
| 1,500, before | 13.3, 14.6, 14.8 | 32, 30, 32 | 36, 42, 44 | 27, 25, 26 |
| 1,500, a thread per 512 lookups | 9.0, 10.1, 10.2 | 21, 19, 19 | 31, 24, 27 | 26, 29, 30 |
| 1,500, per 256 lookups, 4,096 entries and 768 updates | 7.3, 8.5, 8.9 | 17, 19, 22 | 26, 27, 25 | 25, 29, 30 |
| 3,000, before | 18.8, 21.6, 21.8 | 38, 39, 34 | 50, 50, 43 | 33, 33, 32 |
| 3,000, a thread per 512 lookups | 12.9, 12.6, 13.6 | 29, 24, 27 | 33, 30, 34 | 34, 34, 37 |
| 200,000, before | 170, 197, 191 | | 432, 376, 384 | 143, 166, 164 |
| 200,000, after | 142, 173, 178 | | 284, 351, 353 | 138, 158, 164 |

The old build on the third row's cores took 11.4, 13.8 and 13.7 ms. The code has that row's figure for lookups only, since each further short loop waits for a thread whose host may have stopped it. That combination was not timed on the idle machine.

## All changes, on the loaded machine

8 real threads, three alternating runs, with a load average of 28 to 70. The new build also has the thread pool's longer spins. *Epoch* is cuts, classification, plan and apply.

| Mean, ms | Epoch, before | After | Path index, before | After |
|---|---|---|---|---|
| `central-cuts`, 1,000 | 3.4, 3.6, 4.0 | 3.2, 3.1, 3.0 | 4.8, 5.1, 6.1 | 3.2, 3.5, 3.6 |
| `central-cuts`, 2,500 | 9.7, 10.5, 11.2 | 6.3, 7.5, 6.6 | 7.4, 7.0, 9.5 | 4.3, 6.1, 5.6 |
| `central-cuts`, 6,000 | 15.0, 14.7, 18.2 | 11.0, 14.6, 12.1 | 9.5, 9.7, 10.9 | 6.7, 10.0, 8.2 |
| `tree-hits`, 5,000 | 9.8, 8.0, 14.2 | 10.3, 10.7, 9.3 | 6.5, 5.6, 8.1 | 6.9, 7.0, 6.5 |
| `tree-hits`, 300,000 | 181, 240, 384 | 164, 361, 292 | 52, 68, 94 | 52, 105, 87 |

The load hides any difference in the last two rows. The peak was higher: 134 to 136 bytes per site against 129 to 133 for `central-cuts`, and 142 to 155 against 140 to 148 for `tree-hits`.
The cause was not found; the pairs of runs for the rebuild do not show it. So the target of 128 is still missed, for the reasons in [large-epoch-stages.md](large-epoch-stages.md#memory).

## What failed

- **Prefetching the further probes of a directory lookup**, and reading base links in prefetched phases: no gain, also without huge pages. Commit 8a2768a9 has the code.
- **Wrong guess:** that installing the merged layer would lower the peak by its temporary copy. It was 127 bytes per site before and 128 after, at 120,000 updates/s.
- Pinning the threads did not make the loaded machine's timings usable.

## What remains

An update of a large epoch still takes about 3 µs of CPU time in the stages, against the roofline's 0.5. The profile is flat, and most of it is one lookup per layer for each id and position.

| Not built | Estimate |
|---|---|
| A cell passes its cut links to `ApplyDelta`, which looks them up again | 6 ms of 120 at 300,000 updates |
| Dropping the edges of a compressed path tree that are on no cycle | 10 ms there, and nothing for central cuts |
| Compressing one large group in the base on several threads. It is serial if an epoch has no cuts and the forest no layers. | 40 of the 92 ms that 200,000 light links then take to plan |
| Merging the top layer in a background job | The index would no longer delay a plan, but each lookup would cross one more layer |
