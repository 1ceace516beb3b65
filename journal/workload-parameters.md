# The workloads' exact parameters

[The manual](../docs/benchmarking.md#workloads) describes the workloads briefly. These are their parameters, which are needed to compare runs.

Graphs have 1,000 to 250M sites with about 10 links each, sparse 64-bit ids and costs with four
decimals. The graph and the updates depend only on the workload, `--graph`, `--sites` and `--seed`.
No id lies in [2^63, 2^63 + 2^32), which is left to other writers.

| `--graph` | Shape |
|---|---|
| `metro` | Cities of Zipf size, each a randomly displaced grid with links to the 20 nearest cells; 5% long-haul links; 4 hubs with one link per 20 sites. Cost is distance times 1 to 1.5. |
| `random` | Uniform sites and costs. |
| `clusters` | A chain of 16 random clusters; neighbours are joined by 4 links that cost more than all others. |
| `towns` | `clusters` with 80 sites in each cluster. |
| `hubs` | `random`, plus 4 hubs with 0.4 links per site each, at most 2 million. |
| `ties` | `random` with the costs 1 to 8. |
| `regions-2`, `regions-64` | A chain of 2 or 64 regions, joined like `clusters`. Each has a path of links that cost less than 1, and 9 random links per site. In region *r* these cost between *r* and *r* + 1. |

| Workload | Default graph | Updates |
|---|---|---|
| `metro`, `random` | the same name | 50% reprice to within 10% of the initial cost, 25% put, 25% delete. Half the puts restore a deleted link and half create one, a tenth of those to a new site. At least 10% of the updates hit a current tree link, and a fifth of the reprices follow a Zipf law. |
| `tree-hits` | `metro`; also run `random` | Every update deletes a current tree link, raises one by a factor of 1.1 to 3, or restores one. |
| `tree-deletes` | `metro`; also run `random` | As `tree-hits`, with deletes and restores only, so `--update-rate 100000` is 50,000 tree deletes/s. Deletes prevail until a tenth of the tree is absent. |
| `tree-raises` | `metro`; also run `random` | Every update deletes a current tree link or raises it by a factor of 1.1 to 3, and nothing is restored. Half of the graph's links are only ever raised, so deletes start at 50% and become rarer. |
| `single-cuts` | `random` | Deletes and restores, in turn, each of the 32 tree links that divide the sites most evenly. |
| `middle-cuts` | `random`; also run `clusters` | Of every 1,000 updates, up to 50 delete links on the path through the middle of the tree and as many restore them. The rest reprice non-tree links. |
| `central-cuts` | `metro`; also run `towns` | Every second update deletes, raises or restores one of the 2% of the initial tree's links with the largest smaller side. Its rank among them is proportional to the cube of a uniform number. At most 4,000 of them, and an eighth, are modified at a time. The rest is `tree-hits` on the other tree links. |
| `trunk-cuts` | `metro`; also run `towns` and `regions-64` | The same with the most expensive 0.2% of the tree's links. |
| `boundary-cuts` | `metro`; also run `regions-2` and `random` | The same with links that divide the tree into regions of at least 500 sites. The rest deletes the other links between regions or raises them by a factor of 10 to 30, the lightest first and up to 4% of all links, and then restores them. |
| `hubs` | `hubs` | As `random`, with at least half the updates on hub links. |
| `burst` | `metro` | As `metro`, and every 10 s one region of 400,000 links (at most a tenth of the graph) is repriced at once, alternately up and down. |
| `tree-burst` | `metro`; also run `hubs` and `regions-2` | As `metro`, and every 10 s a burst. One deletes or raises 400,000 links of the initial tree (at most a fifth), and the next restores them. On these graphs the steady updates leave most of those links in the tree. |
| `region-reprice` | `metro`; also run `regions-2` | As `metro`, and once a tenth of all links is [repriced](#repricing-a-region) as fast as possible. |
| `price-regions` | `regions-2`; also run `regions-64` | As `tree-deletes`, in the more expensive half of the regions. |
| `ties` | `ties` | As `tree-hits`. |

Except in `tree-raises` and the repricing, every change is undone eventually, so a run of any length keeps these shares. Queries are 45% in-tree,
45% path-max and 10% total; a fifth of their links and sites follow a Zipf law.

`tree-raises` works in rounds, each of which updates every link of the tree once. Before the load starts, the generator computes one tree per round:
four for 5 minutes at 50,000 updates/s and 5M sites. It needs 16 bytes per update, and with several rounds 8 bytes per link.

`spantree generate WORKLOAD --updates N` also writes N updates to `updates.csv`. With `--output -` the graph goes to
standard output, for `spantree import -`.

The updates depend on the graph's initial tree, which takes minutes to compute for the largest graphs. `generate`,
`bench` and `verify` keep it in `--cache-dir` or `SPANTREE_CACHE_DIR`, if one is given.

## Repricing a region

`region-reprice` multiplies the initial cost of each link in a region by a factor of its own, between 0.5 and 1.5. The region has a tenth of all
links. In `metro` it consists of the cities nearest to one that the seed selects, and in `regions-2` and `regions-64` of the first tenth of the sites.
The other graphs have no geography, so there it is an arbitrary tenth.

The whole repricing is due after half of `--burst-period` or of `--duration`, whichever is shorter. It has sessions of its own, by default one per 15M repriced links.
The steady load continues until the repricing is visible, for up to `--timeout` seconds beyond `--duration`. The line `repricing:` of the report
has the time until all of it is visible. The lag, the acknowledgement delay, the write stall, the update rate and the time series describe only the steady updates.

To time `spantree apply` instead, `spantree generate region-reprice --repricing FILE` writes only the repricing, with the same `--graph`, `--sites` and `--seed` as the graph.
`FILE` may be `-` for a pipe. `apply` does not record its versions, so `spantree verify graph.csv FILE` can check the result only if nothing else wrote meanwhile.
