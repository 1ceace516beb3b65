# The log was never truncated after the forest was recomputed in an idle cluster

**Found by** an independent tester (a model). Every forest checkpoint was lost while no update arrived. Feeds then stored only offsets, until
the log's entries reached their memory limit. From then on every write got 429, also after a restart.

**Cause.** The recomputation commits an epoch without a new version, and the controller proposed a truncation only for a new version. The log
is compacted only up to its first retained delta, and the limit refused the update that would have ended that.

**Fix.** A new epoch alone also causes a truncation.

**Cost.** None.

**Test.** `IdleTruncationTest.LogIsTruncatedPastTheEpochOfARecomputedForest`.
