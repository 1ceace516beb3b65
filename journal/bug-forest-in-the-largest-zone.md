# A zone with three larger nodes got every forest replica

| | |
|---|---|
| Found by | A developer (a model), as the remainder of [replicas in one zone](bug-replicas-in-one-zone.md) |
| Symptom | With three nodes of 4 GiB in one zone and nodes of 2 GiB in two others, the loss of the first stopped the service, even for an empty graph. |
| Cause | The roles ignored the graph's size, so they assumed that the forest might not fit into a smaller node. |
| Fix | A small node gets the forest if that adds a second or third zone, and the forest and its slots need at most half of its usable memory. Above two thirds the replica moves to a large node, and the leader warns if one zone remains. While sizes are unknown, no small node gains the role. |
| Test | `SmallZoneTest`; `test_forest_is_in_several_zones_although_one_zone_has_larger_nodes`, which now also stops that zone |

| Tried or considered | Result |
|---|---|
| Zones before memory, whatever the size | Not built. The small nodes would limit the graph, and an upgraded cluster with a larger forest would never settle. |
| The free memory instead of the estimates | Not built. A node with room can report none. |
| The lowest estimate among the forest replicas, as moves use it | The roles changed 21 to 26 times in two imports, since a replica that is behind in a bulk run counts fewer sites. With the highest, 8 times, which is the minimum. |

**Cost.** An import that outgrows the small nodes waits for the move. With nodes of 4 GiB and 600 MiB on a loaded machine, 2 million links between 4 million
sites took 4.6 to 6.8 s as a bulk run and 8.6 to 9.6 s with `--no-bulk` in three runs; one run before took 1.8 and 2.8 s. That wait [also exceeded the memory limit, and gave
`memory_full`](bug-move-gives-memory-full.md), until a later fix. A small node may also apply epochs more slowly.
