# Reprices took a full node beyond its memory limit, again at each start

**Found by** an independent tester of the core (a model). Three nodes of 1 GiB were filled by a bulk run until `memory_full`, and then applied
6 million reprices. They reached 1,133 MiB. A watchdog that enforced the limit killed them 47 and 55 times, also long after the client had stopped.

**Cause.** Reprices are never refused for memory, and nothing was reserved for them. After a bulk run the history and the log's cache are
almost empty, so the graph took their room. A trace showed the heap growing by 130 MiB, and the large arrays exceeding their reserve by as
much during epochs of 200,000 updates and more.

**Fix.** A forest node reserves the unused part of its history, and up to 192 MiB for an epoch. On small nodes the history, the log's cache
and the epochs shrink with the limit.

| Three nodes of 1 GiB, one or two runs each | Links until `memory_full` | Highest peak, MiB | During the replay after a restart |
|---|---|---|---|
| Before | 4.08M | 1,122 or more | Not measured |
| A sixteenth of the node for an epoch | 3.3M | 1,021 | 821 |
| 128 MiB for an epoch | 2.85M | 899 | 925 |
| 192 MiB, since the test below failed in 2 of 30 runs on overloaded cores | 2.43M | 881 | 922 |

**Test.** `test_reprices_on_a_full_node_stay_within_its_memory_limit`: 975 and 1,026 MiB of 768 before, 604 to 697 in 20 runs after.

**Cost.** A forest node holds up to about 290 MiB less of the graph; `spantree plan` had that slack already. With forest nodes under 3 GiB the epochs of an overload are
smaller: the reprices took 39 to 50 s instead of 22 s, though under a higher load of the machine. Watches of small nodes have a shorter history.

An independent tester of the memory limits (a model) found that `--memory-limit 1GiB --history-size 768MiB` now refuses the first put, with an error that named neither the
reserve nor the flag. That history would exceed the limit once it is full, so the refusal stays, and the error names both.

**Left open then.** An epoch cannot be smaller than one request. Nodes of 400 MiB whose links were all tree links reached 420 MiB under requests of 100,000
reprices, and 449 MiB in the replay (before: not measured; with the smaller reserve, 472). That epoch alone takes over a third of such a node.
[memory-account](memory-account.md) has the fix.

**No bug in `plan`.** It budgets 310 bytes per site for 5M sites, and 332 had been measured. One forest node with 6 million reprices peaked at
1,548 MiB (325 per site) without a limit, but at 1,177 MiB with the planned 1,640 MiB, and then accepted puts (one run each). They took 19 and 26 s.
