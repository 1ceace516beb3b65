# The node list shows a node with a stalled shard service as healthy

**Found by** the developer of [stall detection](stall-detection.md) (a model).

**Symptom.** A checkpoint read hangs on a node with the shard role. The status shows its service as `stalled`, but `spantree nodes list` and
`GET /v1/admin/nodes` show the node as healthy.

**Cause.** `Reconciler::GetHealth` derives a node's health from its log's replies or from its forest service's reports. It does not consult the shard service.

**Why it is open.** There was no time for it, and no fix was attempted. The controller's decisions use the same function, so a change needs simulator runs.

**Test.** `test_open_defects.py::test_node_with_a_stalled_shard_service_is_listed_as_unhealthy`, expected to fail.
