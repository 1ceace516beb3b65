# A starved node kept its jobs until the upgrade was finalized

**Found by** a model that read the upgrade guide. Release 0.2.0 moves the leader and the coordinator away from a starved node. Its successor did so only with protocol version 7 active.

**Cause.** Nodes of 0.2.0 ignore the list of slow nodes, and would disagree about the coordinator. The list was tied to the active version, although it changes no format.

**Fix.** The controller lists slow nodes as soon as every node supports version 7, and empties the list after a rollback. A slow leader passes the leadership on in a mixed cluster too.

**Limit.** While both releases run, a starved coordinator keeps its job, and so does a starved leader of 0.2.0 whose voters have the new release. Each release measures what the other no longer reports.
Moving those would need both mechanisms in one program, for the minutes of a rolling upgrade.

**Test.** `StarvedNodeTest.LeaderAndCoordinatorLoseTheirRoles`, with protocol version 6. `tests/regression/test_starved_nodes.py` shows the limit for the coordinator as `xfail`.
A leader of 0.2.0 that was paused for 80 of every 85 ms did pass the leadership on beside two upgraded voters, in both of two runs. Milder starvation was not tried.
