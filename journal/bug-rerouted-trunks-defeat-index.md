# Links between two intervals of one fragment defeated the index

| | |
|---|---|
| Found by | An independent tester (a model), in release 0.2.0. |
| Symptom | After the trunks of a chain of towns were rerouted, each write that cut 250 of them examined 11.1M entries of a graph of 7.9M links. |
| Cause | Splices spread a fragment's sites over its descending and ascending intervals. A link between them leaves the interval but not the fragment, and forced a descent at every index node. |
| Fix | [A node lists its lightest link per target node](index-targets.md), and a search skips the targets within the group. The same writes examine 0.84M entries, and 0.23M after a direct import. |
| Test | `range_index_test.cc`: `LinksBetweenTwoIntervalsOfAFragmentAreSkipped`, which counts 397,000 entries without the fix and allows 67,000 |
| Cost | Under one byte per link, and a slower build of the index. |
