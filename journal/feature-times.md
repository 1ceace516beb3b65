# The first timings of each feature

These ran on a machine that other work shared. [The manual](../docs/performance.md#features) has the current figures.

## The links of sites, and the graph export

`PYTHONPATH=clients/python python3 bench/time_link_export.py --endpoint URL` gave these medians of three runs, on the cluster of the
[what-if's measurement](#what-if), which has 3.06M links.

| Request | Links | HTTP | Command | Python: `write_csv` | Python: iteration |
|---|---|---|---|---|---|
| One site | 20 | 18 ms | 31 ms | 18 ms | 18 ms |
| 100,000 sites | 1.70M | 0.64 s | 0.67 s | 0.88 s | 3.1 s |
| The whole graph | 3.06M | 0.64 s | 0.86 s | 0.80 s | 4.5 s |

No run was more than 22% slower than its median.

## Subtrees

```sh
python3 bench/time_subtrees.py --endpoint http://127.0.0.1:8000
```

This gave the following medians on a 32-core machine that other work shared, at a load average of 30 to 60. The small cluster is three idle nodes with
`metro` at 1,000 sites. The large one is one node with a grid of 40.2M sites and 49.5M links, under 50,000 reprices/s, of which about 12% hit tree links.
That load had ended before the components were timed. The command uses the C++ client, and takes about 8 ms to start.

| Question | 1,000 sites: HTTP; command; Python | 40M sites: HTTP; command; Python |
|---|---|---|
| One subtree | 0.7; 9; 0.6 ms | 2.1; 10; 2.4 ms |
| 10,000 subtrees, or all 999 | 2.2; 12; 5.6 ms | 27; 43; 41 ms |
| The 100 heaviest links | 0.7; 8; 1.1 ms | 13; 21; 14 ms |
| The 100,000 heaviest links, or all 999 | 1.4; 12; 4.2 ms | 119; 118; 375 ms |
| The subtree that connects 100 sites: 425 or 282,000 links | 3.7; 13; 7.5 ms | 0.17; 0.43; 1.2 s |
| The components; in Python with `write_csv` | 0.7; 9; 2.2 ms | 3.4; 3.3; 2.8 s |

`spantree export` of that large tree took 5.2 s. A subtree takes longer the more the tree has changed since its base was built, and the more of those changes cross the part's boundary:

| One subtree at 40M sites, over HTTP | 12% of the reprices hit tree links | 48% do |
|---|---|---|
| Requests 150 ms apart, for the path maxima of distant sites: median; 90th percentile; maximum | 3.5; 5.4; 11 ms | 4.0; 5.6; 16 ms |
| The middle link of a long path, median | 2.1 ms | 12 ms |
| The first request, which builds the index | 84 ms | 27 to 230 ms |

`subtree_benchmark` measures the forest alone, in CPU time. It has 40M sites, and layers that grow to about a million entries.

| Mean | Grid | `--random-links` |
|---|---|---|
| One subtree; after 10 further epochs | 0.9 to 1.7; 3.0 to 3.7 ms | 5.9; 7.9 to 9.1 ms |
| 10,000 subtrees | 77 ms | 274 ms |
| The 100; 10,000; 250,000 heaviest links | 13; 22; 245 ms | 18; 28; 295 ms |
| A connecting subtree, per link | 0.7 µs | 0.7 µs |
| The components, until the first row | 0.6 s | 0.6 s |
| The blocks' sums and maxima, per rebuild of the base | 94 ms | 80 ms |

## Snapshots

One run each on a shared 32-core machine at a load average of about 40, without other updates. The graph is a random tree, and `$TMPDIR` is in memory.

| | 10,000 sites, three nodes | 40M sites, one node |
|---|---|---|
| Creation over HTTP | 2 to 5 ms | 0.7 ms |
| Creation and release in Python | 5.3 ms | 1.4 ms |
| A path-max query at a snapshot in Python | 0.3 ms | 0.2 ms |
| `spantree export --at-version V` | 0.01 s | 8.0 s |
| Links in the diff | 540 | 2.1M |
| `spantree diff V`, in three output formats | 0.01 s | 7 to 12 s; 34 MB of memory |
| `GET /v1/tree/diff` | 0.01 s | 6.5 s |
| `spantree diff FILE` | 0.02 s | 14 s; 117 MB |

Python's `diff_trees` adds about 3 s per million links in the diff. A replica copies a snapshot of 10M sites in 5.5 s.

With three nodes, 5M sites and `tree-hits` at 50,000 updates/s, the p99.9 lag over 20 s was 44 and 46 ms with a snapshot held, and 22 and 29 ms without.

## What-if

`metro` with 300,000 sites and 3.06M links, without other requests. Three nodes with two compute threads and two HTTP threads each shared a
32-core machine with other work, at a load average of about 80. The command is
`PYTHONPATH=clients/python python3 bench/time_what_if.py updates.csv --endpoint URL`; it does not verify the answers.

| Scenario | 100 updates, median of 30, ms: HTTP; command; Python | 100,000 updates, median of 3, s: HTTP; command; Python |
|---|---|---|
| The updates of `metro` | 1.7; 12; 3.5 | 0.12; 0.18; 1.0 |
| New links of cost 0 between random sites | 1.7; 12; 3.9 | 0.21; 0.55; 1.7 |
| Tree links raised by 20% | 2.6; 14; 5.1 | 0.43; 0.66; 1.9 |
| Tree links deleted | 3.5; 15; 5.4 | 0.34; 0.66; 1.9 |

The slowest requests took 27 ms and 0.7 s, or 2.0 s in Python, which converts up to 200,000 links. An earlier build took 44 to 57 ms and
0.8 to 2.7 s over HTTP, with [51M links on 64 machines under load](what-if.md#on-64-machines).

## PostgreSQL

`bench/time_postgres_sync.py --changes 500000` starts the connector on a backlog, and runs `pg_recvlogical`, which only receives
what PostgreSQL decodes, on the same backlog. The table has 3 million links and 300,000 sites. PostgreSQL 15 and three nodes ran on one
32-core machine that was shared with builds and tests.

Each cell is the range of three runs, in thousands of rows per second, with that of `pg_recvlogical` in parentheses:

| Workload | `bigint` keys | `uuid` keys | `text` keys |
|---|---|---|---|
| Copy | 127–155 | 67–84 | 77–95 |
| Reprices, 1,000 per transaction | 176–186 (136–224) | 77–129 (122–163) | 66–97 (157–198) |
| Reprices, one per transaction | 71–94 (57–78) | 60–72 (46–63) | 70–83 (57–77) |
| Reprices, one transaction | 92–114 (106–182) | 83–106 (102–141) | 65–79 (120–145) |
| Inserts, 1,000 per transaction | 151–160 (141–205) | 74–87 (126–200) | 80–89 (142–224) |

The goal is 100,000 rows/s, or 80% of the decoder's rate. Integer keys reached it in every run. UUID and text keys often did not,
because the connector's own statements in PostgreSQL limit them. The connector used at most 161 MiB.

The tree table is written separately, and does not delay changes. With UUID keys, writing a tree of 1.5 million links took 57 s.

## Backup and restore

Commit 8e5effa, three runs each, with `metro` graphs and three nodes on one 32-core machine that other work overloaded
about twofold. The large backups ran under `spantree bench` at 50,000 updates/s, whose maximum lag was
130 ms. A restore also waits for the slots to load and for the logged updates.

| Links | Size | `backup` | `restore --check` (one run) | `restore` | Peak memory of either |
|---|---|---|---|---|---|
| 10,200 | under 1 MiB | 0.05-0.13 s | 0.01 s | 1.0-1.1 s | 13 MiB |
| 15.3 million | 480 MiB | 2.5-4.0 s | 0.24 s | 17-34 s | 46 MiB |
