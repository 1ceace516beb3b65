# New connections stalled a node for tens of milliseconds

Found by a developer, who traced the slowest epochs of [a comparison of two commits](bug-compaction-backlog-exceeds-memory.md#the-lag-with-enough-memory).

**How it showed.** With 5M sites on an idle machine, some runs had one lag of 60 to 90 ms, and reads that waited as long. A probe sampled the
nodes' blocked threads every 20 ms. During such lags the threads of the gateway, the log and the shards waited in the kernel's `expand_files`.

**Cause.** Linux doubles a process's descriptor table on demand. With several threads it then waits for an RCU grace period, and
every thread that opens a file or accepts a connection waits too. So a node stalled when it first passed 128, 256, 512 or more descriptors.

**Fix.** A node allocates the table for its descriptor limit, up to 65,536 descriptors, before it starts its threads. That costs up to 512 KiB of kernel memory.

**Test.** `test_connections_do_not_grow_the_descriptor_table`. The table of 0.2.0 grows from 256 to 1,024 entries in it.
