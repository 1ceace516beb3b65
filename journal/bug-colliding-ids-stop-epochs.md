# Ids that collide in a hash table stopped the epochs

**Found by** an independent tester (a model). One valid write of 1,000,000 puts, whose link ids were computed by inverting the forest's hash,
made a cluster unavailable for the 40 s that were observed, and again after a restart.

**Cause.** The tables hashed ids with a fixed bijection and probed linearly, so *n* such ids took O(*n*²) steps. An import of 200,000 such
links into one node took over 120 s for the forest's hash, and 10 CPU seconds instead of 0.75 for a slot's.

**Fix.** Each process draws a seed. It enters the hash of `LinkId` and `SiteId`, and so every Boost table with such keys, and the project's own
tables and filters. The tables of folded site names use it too. One loop had written links in the order of such a table, and now follows the
order of the updates.

**What remains.** The slot of a link and the numbering of a slot's sites are part of the formats, and keep their fixed hashes. Chosen ids can
therefore fill one slot, which the memory limit refuses, or make one thread number a slot's sites, which takes linear time.

**Cost.** The seed is read from memory instead of being a constant.

**Tests.** `test_colliding_ids.py`. Every test with several processes now also checks that no result depends on the seed.
