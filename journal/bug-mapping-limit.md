# A node with 128 GiB of arrays ran out of mappings

**Found by** a calculation in [large-epochs](large-epochs.md). A developer (a model) reproduced it with 140 GiB of sparsely touched arrays, each replaced once.

**Cause.** Each recycled huge page remains a mapping of its own, and `vm.max_map_count` is 65,530. `mremap` then fails, and the allocation throws.

**Fix.** No freed page is retained while 32 GiB of arrays are in use. The reproduction then passed.

**Test.** `LargeArrayPropertyTest.RetainsNoPagesWhileTheirMappingsCouldReachTheLimit`. The reproduction is no test, since it would take the whole
140 GiB if it failed to disable huge pages.

**Cost.** Above 32 GiB, a rebuild faults in fresh pages. Not measured.
