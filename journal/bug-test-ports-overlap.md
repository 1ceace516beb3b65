# Two clusters of one test could get the same ports

| | |
|---|---|
| Found by | A CI run, in which `nodes list --wait --expect-nodes 3` never returned |
| Symptom | The third node had exited with "cannot listen for peers ... Address already in use". The product was not at fault. |
| Cause | `find_free_ports` drew a random range and checked only that it was not bound. The `nodes` fixture binds its 16 ports later, so a cluster of the same test could take some of them. |
| Fix | Each process hands out consecutive ranges, from a random start. |
| Test | `test_port_allocation.py` |
| Cost | None |
