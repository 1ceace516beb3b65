# A stalled reader of standard error stopped the node

**Found by** an independent tester of storage and resource limits (a model), from reading; then reproduced by the test below.

**Symptom.** Once a pipe or socket on standard error was full, the next thread that logged blocked, and all others behind its mutex.

**Cause.** `WriteLogLine` wrote without a timeout.

**Fix.** The sink polls before each write. After 100 ms without room it drops lines without waiting, and later logs their number.
A logging thread was rejected, because a crash would lose the last lines, which explain it. A regular file is always reported as
writable, so a log file on a hung disk still stops the node, which the others then treat as failed.

**Test.** `LoggingDeathTest.StalledReaderCostsLinesButBlocksNoThread`.

**Cost.** One more system call per line, and lost lines while the reader is stalled.
