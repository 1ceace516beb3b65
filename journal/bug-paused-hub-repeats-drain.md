# A delayed drain undid its cancellation

**Found by** an independent reviewer (a model).

**Symptom.** On 65 nodes, an operator drained a node and cancelled that, while a hub was paused. The hub resumed, forwarded its
copy of the first request, and the node was drained. An HTTP request that waits in the socket of a paused node did the same in any cluster.

**Cause.** Node changes are idempotent but do not commute, and the leader applied every copy.

**Fix.** A request carries the revision of a node list that was read before its first copy was sent, and each node stores the
revision of its last change. A copy that would change a node with a later one gets 409. `spantree nodes` sends the revision that it has
read. For a request without one, the gateway reads the list, and goes on only if the client is still connected.

`set-role` takes a revision even if it changes nothing, so that it also cancels a drain that has not arrived yet. A drain or removal
that changes nothing takes none: every revision pauses the moves, so a script that polls with that request would stop its own drain.
Such a request therefore does not cancel an earlier `set-role` that got 504.

**Test.** `tests/regression/test_delayed_node_changes.py`. The open case is `test_open_defects.py::test_repeated_drain_cancels_a_delayed_role_change`,
expected to fail.

**Cost.** One more round trip to the leader for a request without `revision`, and up to 11 bytes per changed node in the map. Not measured.
