# The connector repeated a request that was too large for a node

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | A first copy of 900,000 rows into a node of 1 GiB was sent every 7 s, for ever. |
| Cause | Every `memory_full` counted as transient. A lower `--batch-rows` also left the chunks of the outbox at 100,000 updates. |
| Fix | A refusal of the size ends the connector, and names `--batch-rows`. A pending chunk above that limit causes a copy. |
| Not chosen | Sending the chunks singly would show a part of a transaction that the manual promises to be atomic. |
| Test | `test_postgres_copy.py`: `test_request_that_is_too_large_for_the_node_ends_the_connector` |
