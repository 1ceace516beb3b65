# The hubs of 1,000 nodes exceeded their peer limits

**Found by** a developer (a model), in the `NodeLossTest` with 1,000 nodes, which CI does not run. The busiest hub had 49 peers, and 69 while
ten nodes failed; the limits are 48 and 60. The first message between each pair of nodes showed two causes.

| Cause | Fix | Peers |
|---|---|---|
| A node whose second hub had not replied for 200 ms probed all later hubs at once. During an election no hub replies, so the shard nodes of every failed cell probed all four candidates. | It probes them only if the second hub leaves its own probe unanswered for 200 ms. | 49 and 57 |
| Each node notifies its three successors in the node table, which adds six peers. The histories depend on these notices. | One forest node per 25 nodes instead of 26, so a cell has up to 27 shard nodes instead of 29. | 48 and 56 |

**Tests.** That test, unchanged, and `HubTest.NodeProbesNoLaterHubWhileItsSecondAwaitsTheLog`.

**Cost.** A cluster of 1,000 nodes has 40 forest nodes instead of 38, and the log members have as many more peers, up to the same 48.
Clusters of equal nodes change only from 950 nodes on.
