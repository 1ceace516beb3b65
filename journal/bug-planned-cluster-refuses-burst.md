# A cluster of the planned size refused the planned burst

| | |
|---|---|
| Found by | An independent tester (a model) of the memory limits |
| Symptom | With the six nodes that `spantree plan` printed for 4 million sites, a write of 400,000 updates was refused for good, and the import got `memory_full` near its end. |
| Cause | The plan's forest nodes are unequal, since some also have the log role. The smallest then reserves 200 bytes per site, but the plan for the burst counted 150. The plan for the graph omitted the reserve for an epoch. |
| Fix | Both count 206 bytes per site, and the second adds that reserve and what admission charges for 400,000 puts. Without the latter, the tester's node took only 317,000 puts at once. |
| Cost | The plan gives a forest node 213 MiB more, and one of under 8 GiB up to about 570 MiB more. |
| Test | `SizingTest.SmallestForestNodeIsNotFullAndTakesABurst`. The earlier test of a planned cluster has 500,000 sites, at which the allowance for the process hid the difference. |
