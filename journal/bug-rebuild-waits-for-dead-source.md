# A recomputation of the forest waited for a dead node once per slot

**Found by** an independent tester of upgrades (a model), on real processes.

**Symptom.** A cluster that had a forced recovery under 0.1.0 was upgraded with one of five nodes down. Writes were refused for 26 s with 32 slots, and for 73 s with 128.

**Cause.** Such an upgrade [recomputes the forest](bug-returned-node-keeps-discarded-links.md), which downloads the slots in sequence. Each download waited 0.8 s for the dead node's offer.
Every other recomputation beside a dead node did so too.

**Fix.** A service remembers the sources that have missed an offer, until they answer one. A download that has a usable offer does not wait for those. The case with 128 slots then took 12 s (one run).

**Test.** `CheckpointTransferTest.OnlyTheFirstOfSequentialDownloadsWaitsForADeadSource`.

**A regression of that fix.** An independent tester of placement (a model) showed that a source which had returned, and whose offer came second, was no alternative to a
slow one. A late offer now counts as one (`MovesOnToASourceWhoseOfferWasLate`).

**Cost.** The first download after such a source has returned may miss its newer file.
