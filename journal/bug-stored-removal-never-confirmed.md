# A node that had stored its removal could not confirm it later

| | |
|---|---|
| Found by | A developer, as a cost of [counting removed nodes](bug-removed-disk-counts-as-image.md#half-of-the-nodes-are-removed-while-down). Another reproduced it. |
| Symptom | Two of four nodes were removed while down. One was started as the warning advises, and crashed after it had stored its removal. It then exited at once at each start, so the warning stayed. |
| Cause | Only the write of the map sent the confirmation, and no service starts on a removed node. |
| Fix | If its stored map still counts it, the node sends the confirmation to that map's voters before it exits. The handshake limits that to its own cluster and generation. The Spin model already allows a confirmation at any time after the write. |
| Not chosen | Starting the ordinary services, whose log member would answer peers again. |
| Cost | Such a start takes 2 s longer if no leader answers. If the leader is no voter of the stored map, the confirmation does not reach it. |
| Test | `test_node_that_crashed_after_storing_its_removal_confirms_it_at_its_next_start` |
