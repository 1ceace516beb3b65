# What-if scenarios

## Problem

A planner could try a scenario only by restoring a backup into a second cluster. The target, with 5M sites and 51M links
on 64 one-core nodes at the planner's load, was 100 updates in 200 ms and 100,000 in 2 s, without raising the lag.

## An attempt that is never committed

An attempt at an epoch already changes no state, so a what-if calls `FindCuts`, `LinkStore::Search`, `ClassifyLinks` and
`PlanDelta` on a view and on snapshots. `PreviewDelta` then resolves the delta's links without splicing a tour.

- Pinning comes first. Finding 100,000 cuts takes longer than an epoch, so slots that are pinned afterwards would be ahead of the view.
- Each slot also returns the ids that the scenario deletes or reprices but the slot lacks. Otherwise a mistyped id would look like a change without effect.
- The answer has the component counts, since a scenario that disconnects sites lowers the total.
- A site's id is a hash of its name, so a new name needs no storage. The response gets the request's names, then the stored ones.
  That second pass would have read a name that starts with a stored site's id as that id; the scan now requires a whole id.

## Combining the certificates

With 100,000 cuts a slot's certificate has an estimated 1.4 MB, and 43 slots 60 MB. Their combination has 1.9 MB.

| Option | Outcome |
|---|---|
| Each cell combines the outputs of all its shards | Built; it remains the route for small tasks and retries |
| A tree of shard nodes below each cell, with a fan-out of 3 | Built and chosen for fragments of 8 KiB or more |
| Filtering by a sample of the slots | Not built. A small fragment's few links are in different slots, so a sample says little about it |
| Borůvka steps through the origin, with one byte per fragment | Not built: a second search algorithm, and an estimated 30 MB still pass through the cells |

Seconds for 100,000 tree links as CSV over HTTP, on the same 64 machines at the planner's load. Deletes and raises alternated. The cluster
was restarted between the two builds, which ran once each, the tree first. Figures in parentheses ended after the load did.

| Route | Deletes | Raises | Highest lag during a request, ms; in the 12 s before |
|---|---|---|---|
| Cells | 503 after 5.3; 5.0; (2.2) | 2.1; 2.7; (2.1) | 86 to 128; 85 |
| Tree | 2.6; 4.4; 2.1 | 2.8; 2.5; (1.7) | 57 to 106; 97 |

Raises gain no time: the dearer links bound every slot's search, so the certificates are small. The cause of the 4.4 s is unknown.
An earlier series with the tree had a highest lag of 151 ms during its first large raise, against 145 ms during an export and 102 ms before both.

## What remains

A profile of 100,000 deletes with 1M sites and 10 slots had 1.2 s of processor time in all, and no function above 8%. The stages are
serial: parsing, cuts, search, three levels of merges, the plan, and 22 MB of JSON. Each runs on one core at the lower priority.
Three changes followed, and were not timed separately: a radix sort of the result; no scan for site names on the event loop and no
copy of a response without them; and 1 s instead of 0.5 s before a relay forwards a partial output.

## The feed

`removed` and `added` stay, and three id lists classify their links. A flag in each link would have been shorter, but a mirror that
compares a removed link with its own copy would then fail. A delta's reprices are the common suffix of the two lists, so
`SplitByKind` needs no hash table and no new field between nodes.

## The two series

The first series, before the three changes above and the speculative epochs, had one run of each large scenario, and its load was not verified.
Seconds through HTTP, the command and Python: `metro` 1.1, 0.8 and 1.9; raises 2.3, 2.5 and 5.8; deletes, after the load had ended, 2.1, 1.9 and 3.5.
The second, on other machines, is [below](#on-64-machines). Deleting 100,000 tree links still misses the 2 s.

In the second series the median of the highest lag per 100 ms was 52 ms before the what-ifs, 54 to 85 ms during each kind, and 76 ms afterwards.
No run without what-ifs was made, so it is open whether that rise is the load's own or an effect that outlasts them.

## On 64 machines

Commit dd1dfb0, `metro` with 5M sites and 51M links on 64 one-core virtual machines, whose processors differ by up to a factor of 2.
The load of 50,000 updates/s and 20,000 queries/s was verified; the what-if answers of this run were not.
The command is `PYTHONPATH=clients/python python3 bench/time_what_if.py updates.csv --endpoint URL --runs 2`.

| Scenario | 100 updates, median of 20, ms: HTTP; command; Python | 100,000 updates, mean of 2, s: HTTP; command; Python |
|---|---|---|
| The updates of `metro` | 44; 61; 79 | 0.8; 0.8; 1.5 |
| New links of cost 0 between random sites | 57; 80; 62 | 1.4; 1.7; 3.8 |
| Tree links raised by 20% | 47; 59; 43 | 1.8; 1.9; 3.6 |
| Tree links deleted | 49; 59; 51 | 2.7; 2.0; 3.6 |

The slowest requests took 124 ms and 3.2 s, or 4.1 s in Python, which converts up to 200,000 links. The highest lag was 129 ms during the
what-ifs, 88 ms in the first 12 s of the load, and 157 ms in the 20 s after them.
