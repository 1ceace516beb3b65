# Requests failed for 25 s after most forest nodes of a large cluster had died

- **Found by** an independent tester (a model), with 15 of 16 forest nodes of 66 killed.
- **Cause:** `HubSelector` tried eight hubs in sequence, 3.2 s each, before the node talked to the log itself.
- **Fix:** once the second hub is slow to answer too, the later ones are probed with it, and all silent ones are left at once.
- **Test:** `tests/simulator/hub_failover_test.cc`, which writes 5 s after the failure.
- **On 66 processes,** in two runs with 14 writers and 28 readers: no request failed that was sent more than 1.8 s after the kill. Two writes that were sent at the kill got 504, since each dead
  successor delays the takeover by 200 ms, and shards leave the cells only after 5 s.
- **Cost:** up to six more connections of a node whose first two hubs are silent.
