# Deleting the lightest spare links defeated the index

| | |
|---|---|
| Found by | An independent tester (a model), in release 0.2.0. |
| Symptom | While the cheapest spare links were deleted 2,500 at a time, a search of 40 cuts examined 7.0M entries of 7.7M links. |
| Cause | Dead entries stayed at the head of every list, and each caused a descent. |
| Fix | [An entry bounds the link that it hides, and a job replaces an index whose dead entries have cost enough](index-targets.md). Most searches examine 0.1 to 0.4M entries. While the job is late, they end in a scan of about 1.1M links. The mean was 0.57M on eight free cores, and 1.1M on a busy machine. |
| Test | `range_index_test.cc`: `SearchesStayCheapWhileTheLightestLinksDie`, which counts 119,000 entries without the fix and allows 20,000 |
| Cost | Up to four times the lost search time, in background jobs. `DeadLinksThatNoSearchReadsStartNoJob` shows that other deletes cost nothing. |
