# A stale history stopped the real one, or both stopped

**Found by** an independent tester (a model), on real processes. The docs had admitted both.

**Symptom.** An old copy with an uncommitted entry started a second history. At first contact the real log members answered "superseded ... empty it",
and the stale nodes kept serving. With a copy of a stopped node and equally many member changes, all nodes stopped.

**Cause.** `Outranks` took entries that only the fork's election had committed for proof, and broke ties by a counter that both sides increment.

**Fix.** A timeline records the position that was known to be committed before its election, and its start time; see
[competing-histories.md](competing-histories.md). No message advises emptying a directory any more: each says to keep or rename it.

**Tests.** `OneHistoryTest.ImageWithAnUncommittedWriteDoesNotSupersedeTheOriginal`, `HistoryTest.OfForksFromOnePositionTheLaterOneIsSuperseded` and its
neighbors, and `histories.pml`.

**Cost.** Two fields per timeline. The choice between two forks from one position depends on wall clocks.
