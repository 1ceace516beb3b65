# Failures that the tests caused themselves

| Test | Failure | Cause | Change |
|---|---|---|---|
| `--deposed-leaders`, 3 of 2,000 seeds | A node refused reads for 5 s in a healthy cluster | Another fault had restarted the suspended leader, and the message filter dropped its messages to itself. A report then waited for its whole timeout. No process loses such messages. | The filter delivers them. The checks are unchanged. |
| `test_node_that_missed_a_forced_recovery_follows_the_new_history` | A segment had changed after a refused start | SIGKILL came between a record and its sync marker, and the start appended that marker, as release 0.2.0 does. | One final marker may be added if the segment had none. All other bytes must be identical. |
| `test_links_of_lost_transactions_are_deleted_beside_another_connector`, once | PostgreSQL ended with `stuck spinlock detected at WalSndWakeup` | The test stopped the standby's WAL sender with SIGSTOP, by inference while it held that spinlock. | The sender stays stopped only if it is waiting in its main loop. The checks are unchanged. |
| `test_reprices_on_a_full_shard_node_stay_within_its_memory_limit`, once | The import that fills the node ended with an error that the setup did not expect | It was the documented 429 of a full node whose memory other requests hold, by inference the import's own. | The setup resumes the import after it, and must still reach the same refusal. The checks are unchanged. |

An independent reviewer (a model) approved the last two changes. The [reserve of resident pages](tree-burst-path.md) may have made that 429 more likely, since a request under 1 MiB
releases no free pages. That is unmeasured: the unchanged test passed six of six runs with and without the reserve.
