# Default roles on large nodes, and plans for a rate

## Problem

The roles were tuned on one-core machines, where every role needs its own node. On 8-core machines that left 5 shard nodes of 8, and 8 of 16,
although 15 nodes had 12. With the full graph on 15 nodes, the search took 50 of an epoch's 83 ms at the planner's load of `tree-hits`, and the p99.9 lag
was 369 ms. The search divides among the shard nodes, so 5 of them would miss 500 ms.

## Options for 8 nodes of 32 GiB

The figures are calculated from that run and from the peaks per link and site. Neither layout had run when the default was chosen.

| Layout | Search, ms | Memory of the fullest node | A failed node's slots |
|---|---|---|---|
| 5 with log and shard, 3 with the forest | 120 | 24 GB | Fit nowhere |
| **All 8 with slots** | 75 | 26 GB | Fit on the five without the forest |

A threshold on the node count makes some larger cluster slower than a smaller one. So the rule sets a minimum of shard nodes instead, and a test
checks that one more node never gives fewer. Log nodes keep slots up to 40 shard nodes, where five more would shorten the search by a ninth.

The slot count is fixed, and a shard node without a primary shares no search. So the minimum is at most the slot count, and a cluster that an
earlier release founded keeps its roles.

## Plans for a rate

A model of the epoch's stages would be outdated by each optimization. `spantree plan` instead scales down one measured run from `measured_rates.h`, and refuses a
rate that no run reached.
