# A repeated removal by address failed

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | `nodes remove HOST:PORT` failed with "0 nodes have the address" once the removal was complete, and then removed none of its other nodes. |
| Cause | The command resolved addresses only among the current nodes. |
| Fix | The cluster map and the node list keep the id and address of the last 128 removed nodes. Ignoring unknown addresses was rejected, since a mistyped one would then succeed. |
| Test | `test_repeated_removal.py` |
| Cost | One more field in the stored map and in the node list. |
