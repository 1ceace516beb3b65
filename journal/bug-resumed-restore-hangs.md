# A resumed restore took quadratic time

**Found by** an independent tester of the epochs (a model).

**Symptom.** After an interrupted restore, every forest replica built its partial tree for 238 s at 5M sites, and refused all requests.

**Cause.** `IdDirectory` chose a bucket by the same hash bits as `GetSlot`. A restore sends the links slot by slot, so the links
of a partial restore filled only a part of the table, as one overflow chain.

**Fix.** The directory has a hash of its own, which is not stored. The other tables of link ids in the forest and the shards had one already.

**Test.** `IdDirectoryTest.LinksOfOneSlotSpreadOverAllBuckets` counts the elements that lookups read.

**Cost.** One XOR per hash; not measured.
