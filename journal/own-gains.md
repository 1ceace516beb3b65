# Measuring changes one at a time

## Problem

Paced rounds, prepared deltas, few cells, background segment removal and dropping checkpoints from the page cache
had been measured only together with other changes. Comparing builds needs a restart, and a restart elects another
leader on machines whose speeds differ by up to four times, which hides any smaller effect.

## Method

A throwaway build of 6e20e8d read its switches from a memory-mapped file. Every node rotated them by the wall
clock during one `bench` run, so the leader, the coordinator and the data stayed the same. The cluster had 64
one-core machines and the `random` graph of 5M sites, and `verify` passed afterwards.

Each figure is one window: the median, in ms, of the highest lag of each 100 ms. It is above the median lag.

| Switch | `random`, planner's load, 8 s windows | `tree-hits`, 40,000/s, 12 s windows |
|---|---|---|
| None | 48, 55, 62 | 163, 165, 136 |
| No round pacing | 46, 53, 55 | |
| No prepared deltas | 47, 58, 60 | 186, 161, 161 |
| 8 cells instead of 4 | 47, 50, 63, 57 | 170, 201, 183 |
| 16 cells | 53, 58, 70 | 168, 226, 173, 173 |
| No eager secondaries | 51, 56, 53 | |
| Every slot hedged from the start | 46, 56, 60 | |
| Cells forward partial results after 0.5 ms | 50, 47, 54 | |

The lag drifted upward during the first run by more than any switch changed it.

## Each change's own gain

- **Few cells:** 9% on `random` and 14% on `tree-hits` against 16, by the medians over all windows.
- **Prepared deltas:** 5% and 8%. Both are within the spread of the windows. The estimate had been 3 to 7 ms per epoch.
- **Paced rounds: no gain in lag.** They delay acknowledgements by 6 to 8 ms. The guess was that this leader was
  too fast to benefit, so two busy loops were put on its core. Pacing then gave 76, 65, 73 and 74, against 75, 72, 73
  and 69 without it. It does lower the leader's TCP segments from about 20,600 to 16,700 per second, and is kept for
  that. The fall from 75 to 49 ms in [leader-packets.md](leader-packets.md) must have come from the other changes
  of that row, or from another leader.

The other two ran on one 8-core machine, in rotation: `bench/run.sh metro --sites 5000000 --duration 30 --nodes 3`.

| Switch | p99.9 lag, ms | Longest acknowledgement, ms |
|---|---|---|
| None | 58, 157, 79 | 36, 40, 32 |
| Segments freed on the appending thread | 143, 145, 67 | 48, 36, 35 |
| Checkpoints stay in the page cache | 96, 147, 62 | 36, 62, 53 |

The last row's third run had not ended after three minutes, where the others took two, and was abandoned unexamined.
Its figures are from a repeat on another machine.

- **Background segment removal: no gain in these runs**, so it was not the cause of the 300 ms stalls of
  [log-truncation.md](log-truncation.md), or not on this machine. Timed by itself, removing eight synced files of 64 MiB
  took 37, 33 and 33 ms, and 0.34, 0.25 and 0.38 ms while they were held open. So it saves the appending thread 4 ms
  per segment.
- **Dropping checkpoints from the cache: no gain in lag.** Its purpose is memory.

## Six later changes

The same method with a throwaway build of 1060312, `tree-hits` at 50,000 updates/s and 2,000 queries/s on `metro` with
3M sites, verified afterwards.

| Switch, on 64 one-core machines | Windows of 10 s | All |
|---|---|---|
| None | 111, 96, 97 | 98 |
| Cells in placement order, not by speed | 114, 122, 122 | 120 |
| The coordinator leads a cell | 91, 95, 102 | 96 |
| Large deltas are relayed to all replicas | 130, 93, 95, 111 | 105 |

- **Cells by speed: 18%.** The exchanges took about 10 s, so the window after each reset is left out (132, 123, 103).
- **A coordinator without shards: no gain** at this rate. It was not compared at the sustained maximum.
- **Large deltas to the cells only:** 7%, within the spread.
- **Rotating a bulk run's reads over the followers: no gain.** Windows of 6 s stored 454,000 (the first), 880,000 and
  796,000 rows/s with it, and 800,000, 896,000 and 786,000 without.

With one node on an 8-core machine:

- **A thread pool for background jobs:** 182, 187 and 215 ms with it, and 226, 227, 129 and 254 without. That is 9%,
  within the spread.
- **Compaction when idle: no clear gain** after only 6 s of updates. Batched queries per CPU second were 467,000,
  581,000 and 649,000 with it, and 540,000, 541,000 and 591,000 without.
