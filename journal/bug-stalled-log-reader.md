# A stalled reader of standard error stopped the node

**Found by** an independent tester of storage and resource limits (a model), from reading; then reproduced by the test below.

**Symptom.** Once a pipe or socket on standard error was full, the next thread that logged blocked, and all others behind its mutex.

**Cause.** `WriteLogLine` wrote without a timeout.

**Fix.** The sink polls before each write. After 100 ms without room it drops lines without waiting, and later logs their number.
A regular file is always reported as writable, so a log file on a hung disk still stopped the node. The write therefore runs on a thread
of its own, and the caller waits up to 1 s for it. A queue without that wait was rejected: a crash would lose the last lines, which explain it.
A node's [last message before an exit](bug-blocked-exit-message.md) has its own timeout.

**Test.** `LoggingDeathTest.StalledReaderCostsLinesButBlocksNoThread`, `test_node_serves_while_its_standard_error_hangs`.

**Cost.** Two thread switches per line (not measured), and lost lines while standard error is stalled.
