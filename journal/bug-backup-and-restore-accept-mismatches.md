# `backup` and `restore` accepted two mismatches

**Found by** an independent tester of the operator's tools (a model), by reading. The tests reproduce both.

| Symptom and cause | Fix | Test |
|---|---|---|
| With endpoints of two clusters, `backup` combined the checkpoints of one with the log of the other, and succeeded. Nothing compared the replies. | Each reply names its cluster, and a second one ends the command. Nodes of earlier releases send no id, so they are not checked. | `test_backup_refuses_endpoints_of_two_clusters` |
| A resumed `restore` ignored a higher `--base-version` and succeeded, so versions that clients had seen could be reused. | It fails, and names the base version in use. | `test_repeated_restore_refuses_a_higher_base_version` |

**Cost.** One field in the backup reply.
