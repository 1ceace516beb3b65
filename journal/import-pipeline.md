# The import's pipeline

## Problem

408M links and 40M sites on 64 nodes of 8 cores took 188 s to the first answer, and 42 s more until writes were accepted. The
target for both is 150 s.

## Roofline

A node with 8 cores sends and receives about 235 MB/s. These figures are calculated for the full graph, 8 forest replicas and 51 slots.

| Phase | Bytes or work at the busiest node | Bound, s |
|---|---|---|
| The client sends the rows | 13.5 GB | 57 |
| A forest node receives and relays them, and feeds its shards | 11.3 + 9.9 + 5.0 GB | 111 |
| It merges them, meanwhile | About 1.7G cache misses of 10 ns, on 8 cores | 2 |
| Labels, as before: each replica asks for each link, after each of two runs | 2.4 + 3.7 GB | 26 |
| Labels, once per link, and those of the first run during the second | 1.2 GB | 5 |
| A shard node sorts and indexes 24M links | 200 ns per link, on 8 cores | 0.6 |

A log disk of 8 GiB forces two runs, and each ends with a merge and a build. So the bytes set the storing time, and everything else
has to fit into about 35 s.

## The slots' reload

A profile of one shard node with 20M links had 28 s of CPU time, against 13 s for the forest. The load inserted 130,000 links at a
time. It looked each up in all tiers, and merged and indexed the whole store whenever it had grown by an eighth. The slot then
reported that it served, while its last merge, its index and its checkpoint were still to come.

| Option for the labels | Result |
|---|---|
| **Each replica fetches a third, and sends it to the other two** | Chosen. Sorted links are the same on all replicas, so a block needs only its index. Nobody waits, so there is no failure to handle. |
| Send each shard node the table of all sites | Not built: 480 MB per node, and on 1,000 small nodes 17 times their labels |
| Stage dense site indexes with the puts | Not built: forest replicas number the sites differently, and the feed would grow by a quarter |
| The forest remembers each slot's sites | Not built: 80 bytes per site |
| Load only the primaries before accepting writes | Not built: the standbys would then load under the first epochs |

A checkpoint has no labels, so it is now written right after the sort. The next run therefore starts during the labelling, and
the second reload starts from memory, not from that checkpoint.

## Each change's own gain

*Local* is one node per role on a shared machine with a load average of 20 to 40 on 32 cores. *Separate* is 5 log, 8 forest and 7
shard machines of 8 cores, with 82M links in two runs. One run each, unless more are listed.

| Change | Measure | d7e3101 | After |
|---|---|---|---|
| One sort per load | Local, 15M links: CPU time of the shard node, s; its peak, MB | 20.9; 1,397 | 5.0; 1,025 |
| | From the delta until the last slot is loaded, s | 4.7 | 1.5 |
| That, and shared labels | Separate: from the first visible version until healthy, s | 14.1 | 5.3 |
| Tasks find roots and drop cycles while one task unites | `bulk_benchmark`, 4M sites, 8 threads, once on each of 8 machines: merging, s | 3.6 to 6.6 | 2.0 to 3.1 |
| | The same on one local thread | 7.7, 7.5 | 8.1 |
| Known sites are written to the batch in parallel | The same: adding, s | 0.95 to 2.0 | 0.66 to 1.7 |
| Parallel parsing and id checks, and a window of up to 26 requests | Local: rows/s | 2.7M | 3.6M |
| Those, and the log's relays | Separate: rows/s in the first run | 1.9M | 3.4M |
| All of the above | Separate: until healthy, s | 70.9 | 41.6 |

Both builds gave the same total cost, and the benchmark the same checkpoint.

## Forest replicas that leave the streams

In that run two of eight replicas finished reading 4 and 7 s after the others, and the second run waited for them. The log's relays
serve only a reader within 32 MB of its end. One that is further behind reads 2.3M rows/s, and so never returns. The likely cause
was a full queue: the first jobs insert two new sites per row, and touch fresh memory on one thread, at [4 ms per MB](early-stall.md).

The site table now grows on all cores and is reserved for a later run, and the first queue grows with the cores. The log also
slows a run to one request per 30 ms while such a reader is behind. Parallel reads were rejected, since a reader does not know
where later requests begin.

| Machines and graph | Those changes | Rows/s that the forests read | First to last forest, s | Answer, s | Healthy, s |
|---|---|---|---|---|---|
| 64 × 8 cores, 408M links in one run; the log stored them in about 103 s | No | 2.3M to 2.6M | 18 | 173 | 182 |
| 21 × 8 cores, 163M links | Yes | 4.1M | 1.5 | 55 | 76 |
| 64 × 1 core, 51M links; 91 s at 86a55a0 on other machines | Yes | 0.96M | 4.0 | 60 | 61 |

In the second row the log slowed down once, for 5 s, and otherwise stored 4.7M rows/s. At that rate the full graph would take about
115 s, which was not measured. Six of its 24 slot replicas sorted 9 to 32 s after the delta, probably because they had left a feed
that held 0.8 s of the run. Such a replica now slows the run down too. The feed is twice as large.
These two changes have not run on separate machines.

## Small imports

Medians in ms of 15, 15 and 5 alternating runs against one local cluster: wall time, and the client's CPU time.

| Client | 10,200 links | 10 rows, names, gzip | 100,000 rows, names, gzip |
|---|---|---|---|
| 0.1.0 | 120; 33 | 70; 27 | 855; 294 |
| d7e3101 | 114; 37 | 88; 33 | 1,048; 358 |
| Now | 84; 16 | 56; 12 | 519; 226 |
| 0.1.0 against its own nodes | 96; 32 | 64; 27 | 955; 306 |

Validation started 31 threads for any file, and each pass cleared a buffer of 4 MiB. Names were sent twice, first as a dry run,
which a single atomic request does not need.

A gzip pipe is now copied to a temporary file, since its checksum comes last. Ending a run without its rows is impossible once
they have versions.

## The gateway

Four requests of 100,000 mixed updates cost one local gateway 240 ns per row as CSV and 390 ns as JSON, a fifth of it in system
calls. So 2,000,000 updates/s take less than one core. Requests are parsed concurrently, but packed on one thread, in about 60 ns
per row, or 25 ms per burst of 400,000.

The largest part of packing was decoding, with a mispredicted branch per field. Without branches its share of the samples fell by
half, but the gateway's total CPU time did not change measurably. Packing on the HTTP threads was not built.

## What was merged

The sections above describe the branch that ends at 2e6505c. Its forest part was merged first, because it changes no protocol: the parallel merge, the
in-place sort and the parallel growth of the site table. The slots' reload, the shared labels and the relays need the branch's protocol, and were left for that
merge. So was `PreviewDelta`, which only what-if scenarios call.

The forest part alone, in three alternating runs of `bulk_benchmark --sites 2000000 --threads 4` on a shared machine, all with the same checksum:

| | Before | After |
|---|---|---|
| Adding, s | 0.74 to 0.77 | 0.42 to 0.43 |
| Merging, s | 2.58 to 2.66 | 1.55 to 1.58 |
| CPU time of the process, s | 9.5 to 9.6 | 9.5 to 9.7 |
| Peak bytes per site | 157 to 159 | 127 to 128 |

The parallel CSV parser was merged unchanged, because it reads only plain rows and stops at the first other one, so every rule of the newer parser sees the same rows.
`ParallelParsingTest` compares 2 to 9 threads with one on random inputs. The copy of a gzip pipe is the main line's. The dry run of names is skipped for a single
request unless `--restart` would reset a job's count before it. Python's `_conversions.py` was left out, since `_row_checks.py` has the same checks.

The rest was merged later. Three rules of the main line had to be carried into the new loader:

| Rule | Conflict | Resolution |
|---|---|---|
| An empty checkpoint is wrong if the tree has a link of its slot | The loader wrote the checkpoint of a run, and shared its labels, before that check. The new file is not empty, so the next load would have trusted it. | A load from an empty file does neither. It writes its checkpoint once it serves. The test of that case then found a wrong tree: a retry sampled a link of the run, and accepted the file that it had refused. The loader now keeps the first missing link. |
| A replica without a step for 5 s is stalled | A load was a sequence of small batches. It now has two background jobs, the sort and the index, whose time grows with the slot. | A pending job counts as progress, since it waits for neither a disk nor a peer. |
| A replica that is too far behind for one reply reads the log | The branch relabelled every serving store that it reloaded | Only `must_reload` relabels; `must_read_log` keeps the labels. |

## The full graph on 12 nodes

At 02b1a6a, on nodes of 8 cores with 24 GiB of free disk, the import took 274 s, and the first write after a restart of all nodes 59 s.

| Finding | Change |
|---|---|
| The import took three runs, each with about 25 s of merging, sorting and checkpoints. A log member left 96 bytes per put for checkpoints, as if it had every slot and the forest; it needed 11. | The reserve follows the replicas that the log members have. |
| After the restart the forest loaded for 28 s. Then 27 slot replicas fetched labels for 30 s: 12 bytes for each of 2.4G link ends, from three nodes. | A node labels its primary first, which is a third of that. |

At first the standbys waited until the primary served. `SlotIsReplacedAlthoughEachPeerHasAnotherStalledSlot` showed that a primary which cannot read the log then
blocks them for good. They now wait only for its labels.

Two options for the restart were calculated and not built. The replicas of a slot cannot share labels there, since their checkpoints have different versions.
A table of all sites on each shard node would take a seventh of the bytes on 12 nodes, but 640 MB of memory, and more bytes than the shared labels on 64.
