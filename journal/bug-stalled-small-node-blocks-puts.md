# A small forest node that reported without progress blocked the puts

| | |
|---|---|
| Found by | A model, by reading; a developer (a model) reproduced it with a forest node of 100 MiB beside one of 4 GiB. |
| Symptom | While the network dropped the large messages to the small node, requests of 20,000 puts got 429 until its replacement after 60 s. On a link of 20 kB/s they still did after 150 s. |
| Cause | A [small or leaving node](bug-move-gives-memory-full.md) that does not serve limited the puts until 10 s after its last report, and its reports continued. |
| Fix | The 10 s start at the last report in which its replicas served or had advanced. In both cases the puts resumed after 11 s. |
| Considered | The stall that a node reports itself. On the slow link that took 130 s. |
| Test | `test_small_forest_node_that_reports_no_progress_limits_the_puts_only_briefly` |
| Cost | Like a silent node, a stalled one can be outgrown, and then exceeds its memory limit when it catches up. One that advances at least every 10 s still paces the puts. |
