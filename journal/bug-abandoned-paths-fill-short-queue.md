# Abandoned paths still starved others on a busy machine

| | |
|---|---|
| Found by | A developer (a model), when the reproduction of [the earlier bug](bug-abandoned-paths-starve-others.md) failed under load. |
| Symptom | On two shared cores, 15 of 30 paths of 300 links were answered, and beside 12 busy loops none. The others got "512 pending paths" or a timeout. |
| Cause | Each abandoned request was still computed up to 4,096 links, 320 times per second. That work shared one lane with the long paths, and filled the replica's queue once the lane fell behind. |
| Fix | A node first asks for 256 links, which need no lane. The step to 4,096 now also needs a permit, one of 16, and is dropped if its client has disconnected. Long paths have their own lane. Both runs then answered 30 of 30. |
| Test | `PathQueueTest.AbandonedShortPathsAreDropped` |
| Cost | One more round trip for a path of over 256 links, and one thread on a node that computes long paths. In three alternating runs on a loaded machine, a path of 300 links took 3.7 to 4.4 ms (before: 1.7 to 4.8 ms; d7e3101: 2.1 to 5.2 ms). 100 concurrent clients got no 429. |
