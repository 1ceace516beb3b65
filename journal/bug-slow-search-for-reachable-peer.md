# A partial partition of most forest nodes stopped requests for minutes

**Found by** an independent tester of clients' records (a model), on 66 processes. With most forest nodes cut off from the shard nodes, writes got 504 for 142 s.
With most cut off from the log members, requests failed for 62 s. The simulator reproduced both, and showed that reads of a smaller cluster with 16 forest replicas failed too.

**Cause.** [`FallbackCursor`](bug-large-cluster-partial-partition.md) tried one further peer at a time, with up to 16 s between two. In a smaller cluster, shards and gateways
tried the replicas in sequence, and a read's timeout covers only six.

**Fix.** After a forest node has failed a request, the service probes the serving replicas and skips those that do not answer. A small cluster probes all at once.
A large one doubles their number each second until one answers, so that the failure of one cell adds one peer. The probes go to gateways, so busy cells do not widen the search.
A node whose hub and one other reach no leader talks to the log itself.

`healthy` stays true during the first kind of partition: as documented, it says that every replica serves and answers the leader.

**Tests.** The first three cases of `ForestConnectivityTest` in the simulator.

**Cost.** A long outage of the log connects every node to the log members after two failed batches of reports, instead of after a minute.
