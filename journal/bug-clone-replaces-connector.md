# The connector of a physical clone replaced that of the original

| | |
|---|---|
| Found by | A review of the documented limits by a model. |
| Symptom | A clone's rows were copied over the production cluster's links. |
| Cause | A clone has the original's system id and state, so it looked like a failover. |
| Fix | The offset names the server's start time, and changes with each write. A new process that finds another server's offset watches it for 4 s, and exits if a connector is still writing it. One whose database lacks stored transactions asks for `--recopy`. |
| Second fix | A current clone was still accepted while the original's connector was stopped or copying: it replaced 50 links by 1. The offset now has a hash of the configured hosts and ports. A new process needs `--recopy` if both these and the server differ. An automatic failover keeps the addresses, and a new address alone keeps the server. |
| Not chosen | Requiring `--recopy` for every new timeline would end automatic failovers. Writing offsets during a copy would let an outage of the cluster abort it. Connecting to the original's address would send the clone's password there, and shows nothing while the original is down. |
| Test | `test_postgres_failover.py`: `test_connector_of_a_clone_does_not_replace_a_running_one`, `test_clone_at_another_address_needs_recopy_while_the_connector_is_stopped` |
| Cost | The first start after a restart of PostgreSQL can take 4 s longer. Editing `--database` after a failover or a restart of PostgreSQL needs `--recopy` once. While the original's connector is stopped, a current clone at the same address has the same inputs as a failover, and is accepted. So is any clone until this release has written an offset. |
