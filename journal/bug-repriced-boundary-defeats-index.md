# One repricing of a boundary made every search there read all links

| | |
|---|---|
| Found by | An independent tester (a model), in release 0.2.0. |
| Symptom | After one write raised the 300,000 links between two regions, each tree delete there examined 14.5M entries of 10M links, and did so for good. |
| Cause | The old states of the links stayed in the index as lower bounds. Only pending splices counted toward a new index, and a rebuild waited for a 24th of the links to die. |
| Fix | [Each index counts the time lost to its dead entries](index-targets.md), which made a job replace it after about ten searches. A delete then examines 0.88M entries. The repricing's pending splice causes that; after a relabelling it was 5,000. |
| Test | `range_index_test.cc`: `DeadBoundaryLinksLeaveTheIndex`, which counts 166,000 entries without the fix and allows 20,700. `compaction_test.cc`: `Reindexing*` |
| Cost | The job holds a second index of one tier, which is less than a relabelling holds. |
