# Requests failed for 25 s after most forest nodes of a large cluster had died

- **Found by** an independent tester (a model), with 15 of 16 forest nodes of 66 killed.
- **Cause:** `HubSelector` tried eight hubs in sequence, 3.2 s each, before the node talked to the log itself.
- **Fix:** once the second hub is slow to answer too, the later ones are probed with it, and all silent ones are left at once.
- **Test:** `tests/simulator/hub_failover_test.cc`, which writes 5 s after the failure. The case was not repeated with processes.
- **Cost:** up to six more connections of a node whose first two hubs are silent.
