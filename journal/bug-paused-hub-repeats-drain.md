# A delayed drain undid its cancellation

**Found by** an independent reviewer (a model).

**Symptom.** On 65 nodes, an operator drained a node and cancelled that, while a hub was paused. The hub resumed, forwarded its
copy of the first request, and the node was drained. An HTTP request that waits in the socket of a paused node did the same in any cluster.

**Cause.** Node changes are idempotent but do not commute, and the leader applied every copy.

**Fix.** A request carries the revision of a node list that was read before its first copy was sent, and each node stores the
revision of its last change. A copy that would change a node with a later one gets 409. `spantree nodes` sends the revision that it has
read. For a request without one, the gateway reads the list, and goes on only if the client is still connected.

A request takes a revision even if it changes nothing, so that it also cancels an earlier one that has not arrived yet. At first only
`set-role` did: every revision voided the claims and paused the moves, so a script that polled with a drain would have stopped it.
A repeated drain then did not cancel a `set-role` that had got 504. Now a revision that changes only these numbers keeps the claims.

**Test.** `tests/regression/test_delayed_node_changes.py`.

**Cost.** One more round trip to the leader for a request without `revision`, and up to 11 bytes per changed node in the map. Not measured.
