# The final check of release 0.3.0

Two independent testers (models), who wrote none of the code, checked ad6e1822 on a loaded 32-core machine. Later commits change only two tests and text.
They found no lost write, duplicate or wrong answer.

| Check | Result |
|---|---|
| 14 records of clients under faults, on 3 to 9 nodes | 401,752 requests and 69,145 acknowledged writes. All 317,364 compared answers match Kruskal. The checker rejected 75 of 75 doctored records. |
| The 93 reproductions of the bugs of 0.2.0 | 92 pass. The other ends in its setup, because Python now refuses a snapshot of a replaced cluster. With a new client it passes, and shows its bug on 0.2.0. |
| 40 killed clusters of all four releases, with their backups | 38 open whole. Two of 0.1.0 had lost two of three log members and had a lagging survivor; `recover plan` refused them, and the cause was not confirmed. |
| Upgrade from 0.2.0 under load, rollback, second upgrade and finalization | 8 runs on 3 to 9 nodes pass, and the slowest write took 0.52 s. A ninth failed through the harness, and passes with the corrected one. |
| `make demo` and the README's example on a fresh clone | Pass |
| The package's program: an import of 1M sites, a benchmark and its verification | Pass |

The records covered the promises about writes, reads, snapshots, exports, watches and most faults. Those about input files, the connector, security and most limits were checked only by the reproductions and the project's tests.

The developers also ran the seeds 97000000 to 97009999 in each of the simulator's eight modes. [One of the 80,000 fails](bug-reads-wait-before-finalization.md).
The connector's 17 reproductions pass on PostgreSQL 15 and 18.

## Unexplained

- One refusal without a majority took 1.32 s. In 50 repetitions the longest took 0.61 s, as with 0.2.0.
- One SIGTERM, with two of five nodes down, waited the full 15 s for an export or a copy of a snapshot.
- The package's benchmark left up to 1.3% of its queries unanswered on 4 shared cores, and 0.2.0 up to 0.3%. Starvation is likely, but not confirmed.

## Leads that nobody tried

- After a change of its password, a running connector cannot log in to another source's database, so its new keys would wait.
- Idle anonymous TLS connections above half of their limit keep a burst open, so the next one counts as a flood at once.
- `backup` needs `flock`, which some NFS mounts lack.
