# The connector of a physical clone replaced that of the original

| | |
|---|---|
| Found by | A review of the documented limits by a model. |
| Symptom | A clone's rows were copied over the production cluster's links. |
| Cause | A clone has the original's system id and state, so it looked like a failover. |
| Fix | The offset names the server's start time, and changes with each write. A new process that finds another server's offset watches it for 4 s, and exits if a connector is still writing it. One whose database lacks stored transactions asks for `--recopy`. |
| Not chosen | Requiring `--recopy` for every new timeline would end automatic failovers. Writing offsets during a copy would let an outage of the cluster abort it. |
| Test | `test_postgres_failover.py`: `test_connector_of_a_clone_does_not_replace_a_running_one` |
| Cost | The first start after a restart of PostgreSQL can take 4 s longer. A current clone is still accepted while the original's connector is stopped or copying. |
