# A shard that lagged never caught up, and was reported as serving

**Found by** an independent tester of the epochs (a model), twice. With `--history-size 320MiB`, a shard node that was paused for 9.2M puts stayed
at its old version. With default flags and a 100 Mbit/s link, 2.6M puts sufficed: after 60 s it had received 747 MB.

**Cause.** `ShardFeed::FillWork` put the whole lag into one reply. The transport dropped one of 338 MB. One of 80 MB took longer than the poll's
timeouts, so each second another cell sent another copy, and each arrived too late.

**Fix.** A replica that is more than two epochs behind, on a node that lacks more than twice `--max-epoch-updates` updates for its slots, gets
`must_read_log`. It keeps its links, and `SlotLoader` reads the log in its bounded batches; meanwhile it is not serving. Above 64 MiB of splices it
reloads. The tester suggested a reload in both cases, which would discard a store that is nearly current. The limit counts the node's share of the
updates, so a large cluster, whose replies are small, behaves as before. The two scripts caught up in 2.6 s, and in 7.0 s with 80 MB.

The first version had no lower limit. With `max_epoch_updates=1`, simulator seed 5057 then sent replicas to the log for a lag of three updates, again
and again, and never became healthy. The limit is now at least 2,000 updates.

A reply can still have about 16 MB, so a link that cannot carry that in a few seconds remains too slow for a shard node.

**Test.** `LaggingShardTest` in `tests/simulator/slot_load_test.cc`. **Cost.** One field in the peer protocol.
