# A primary that had stopped responding blocked the connector

| | |
|---|---|
| Found by | An independent tester (a model). |
| Symptom | It did not follow the promoted standby in 150 s. |
| Cause | Only TCP had timeouts, and the primary's kernel still answered. |
| Fix | While a statement has no response, a new connection checks the server every 5 s. The statement is abandoned if that reaches another primary, or if nothing has answered for 60 s. Further connections of one attempt go straight to the first one's address. |
| Not chosen | A fixed timeout would abort the statements of a large copy, and waits for locks or standbys. |
| Test | `test_postgres_failover.py`: `test_connector_leaves_a_primary_that_has_stopped_responding` |
| Cost | One short connection for each 5 s of a long statement. |
