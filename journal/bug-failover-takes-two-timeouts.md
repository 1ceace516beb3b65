# A partial partition or the loss of a zone could cost two timeouts

**Found by** a model that read the records: `RandomPartitionTest` ran chosen seeds although others failed, and `HubZoneLossTest` had been loosened from 380 to 500 ms.
Four of the seeds 5200 to 5499 exceeded 450 ms, and 8 of 72 zone losses on 100 nodes exceeded 380.

| Shown by | Stall, ms | Cause | Fix |
|---|---|---|---|
| Seeds 5287, 5299, 5352 | 542 to 547 | A leader that reached most voters through relays transferred to a voter for which it had no relay yet. It refused writes until the transfer expired. | It skips suspected voters. |
| Seed 5496 | 464 | The coordinator's log read left one unreachable member for another, and waited there although the first had a relay by then. | After one node's failure, a call leaves a suspected node for one that is known to answer. |
| Zone losses | 384 to 420 | Fewer than half of the slots answered the successor's first request, so only its retry hedged them. | The successor of a failed coordinator retries a short epoch after 20 ms. |
| `LargeClusterLagTest` on 200, 250 and 1,000 nodes | A lag of 449 to 463 | The followers refused a cell's log read during the election, so it waited a timeout at a member that had died earlier. | The same rule applies while a node is penalized for a refusal. The lags are now 327 to 338. |
| Seed 5254 | 1,004 | Not traced | It passes since [epochs end their waits at a failure](bug-epochs-wait-for-dead-nodes.md). |

**Cost.** One hedge per takeover. While one of its nodes is failed, relayed or penalized, a call is repeated after 125 ms of silence instead of 250.

**Tests.** `HubZoneLossTest` has the limit of 380 ms again. With 120 seeds its longest stall was 362 ms. `RandomPartitionTest` also runs the seeds above, and as `DISABLED_Full` the seeds 5000 to 5999, which all pass. `BalancerTest` and `CoordinatorChoiceTest` have cases for the new rules.

The tests with 1,000 nodes had not run since the log got seven voters. `NodeLossTest` then counted 50 peers of a log member against a limit of 48: the 46 other hubs, and four more nodes.
Its limit now follows the number of hubs.

**Not traced.** A single run of `LargeClusterLagTest` on 300 nodes, a size that the test does not have, showed 381 ms after the leader's death, against its limit of 380.
