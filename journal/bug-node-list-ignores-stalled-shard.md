# The node list shows a node with a stalled shard service as healthy

**Found by** the developer of [stall detection](stall-detection.md) (a model).

**Symptom.** A checkpoint read hangs on a node with the shard role. The status shows its service as `stalled`, but `spantree nodes list` and
`GET /v1/admin/nodes` show the node as healthy.

**Cause.** `Reconciler::GetHealth` derives a node's health from its log's replies or from its forest service's reports. It does not consult the shard service.

**Fix.** The list also requires that neither the forest nor the shard service reports a stall or a storage failure. The planner's view of
a node's health is unchanged, so a stalled slot still costs the node no other role.

**Test.** `test_stalled_disk.py::test_node_with_a_stalled_shard_service_is_listed_as_unhealthy`.

**Cost.** None known.
