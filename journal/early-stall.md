# The stall in the first seconds of load

## Problem

Most fresh clusters stalled for 360 to 730 ms in their first seconds of load. On 64 machines of one core the followers once elected
another leader then, and the full graph had lags of 340 to 870 ms for 27 s. Those seconds decided every p99.9.

## Wrong guesses

Two runs of `tree-hits` at 2.5M sites on 32 machines of one core (d7e3101) had lags of 565 and 654 ms, both 2 to 2.5 s after the load began. Each
thread's run and wait times were sampled every 200 ms.

| Guess | Finding |
|---|---|
| A cell is exchanged | The logs show no exchange then. |
| The shards still compact or checkpoint | They had finished, and were idle for 70% of the time. |
| The leader's thread is starved or blocked | It ran as before. |
| TCP's start-up, or BBR | Messages of 50 KB, 300 KB and 3 MB took 3, 3-6 and 15-48 ms with `bbr` and `cubic`, with or without socket buffers of 4 MiB. |

What did show was that every peer of the leader retransmitted in the same 400 ms. The leader's *network* had stopped.

## Cause

The virtual machines have free page reporting: 2 s after the guest frees memory, it gives the pages to the host. A program without
spantree sent a UDP echo every 3 ms, on three machines:

| Action | Its duration, s | Round trips over 40 ms |
|---|---|---|
| Write 800 MB, evicting it from the page cache; remove the file | 0.8 to 1.0 | None |
| The same without evicting | 4.1 to 4.6 | 4 or 5, of 42 to 183 ms, at 2.0, 4.2 and 6.4 s after the removal |
| Touch and unmap 1,000 MB | 3.7 to 5.7 | 5 or 6, of 41 to 160 ms, at the same intervals |

So the network stops for about 0.55 ms per MB that is freed. The log is truncated as soon as the slots have stored their checkpoints, which is
when the cluster becomes healthy. That removed all the import's segments, and their cached pages, on every member at once.

## Changes

- Every file leaves the page cache behind its last sync or read (`posix_file_system`). Before, only new checkpoints did.
- Freed large arrays stay mapped until memory is short. Before, those beyond 256 MiB plus the bytes in use were unmapped.
  The cost is that resident memory stays at its peak.
- A node's strings and vectors of 4 MiB or more come from the same recycled pages (`process_heap`), and malloc keeps its empty heaps. With only the first two
  changes, the full graph on 15 nodes of 8 cores still had shards that freed 70 to 150 MB at a time, and lags of 280 to 390 ms beside a usual
  maximum of 180. In overload the coordinator's thread spent 55 ms per epoch clearing fresh pages.
- malloc is no longer trimmed at each new peak of the arrays. On 64 nodes that freed 400 MB on every forest node at its first rebuild, in an epoch of
  135 ms. Background threads leave a sixteenth of the arrays' size in free pages, so that a burst's arrays need no fresh ones.

The load generator has the same problem. On 64 nodes, lags of 230 to 360 ms recurred every 2.1 s for the first 15 s, with reads as slow, and
retransmissions at every node that served the generator. Its machine had just run the import, whose exit freed its memory. Later runs import from another machine.

## Result

With all changes (3df6cbd), the maximum lag of the full graph in its first 300 s was 305 ms instead of 869, and no election happened in 29 minutes of import and
load. The changes were measured only together, and together with the new epoch protocol.

## What was merged

The changes above are those of the branch that ends at 2e6505c. Only the page-cache eviction was merged. The other three keep resident memory at
its peak, and none was measured alone. Retaining every freed page would also undo the limit of 32 GiB on recycling, which keeps a large node
within `vm.max_map_count`. So the result above does not apply to the merged code.
