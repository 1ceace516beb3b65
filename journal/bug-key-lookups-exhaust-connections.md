# The connector's lookups in other databases used up the server's connections

**Found by** an independent tester (a model), as regressions of [the comparison of keys between databases](bug-mapped-link-ids-collide.md), before any release had it.

| Symptom | Cause | Fix |
|---|---|---|
| The connectors of 7 databases held 89 connections, and the application could not log in. A busy connector blocked `DROP DATABASE` and `RENAME`. | Each kept two connections to every other database while it had new keys. | It connects to one database at a time, for at most a second after a lookup begins. The same connectors hold 28 to 33 connections; 0.2.0 holds 28. |
| 20 changes a second caused 58 logins a second. | It asked databases that cannot conflict. | A database is skipped until the next discovery if it has no readable key table, or only link keys in ranges of their own. |
| After one login was refused at `max_connections`, two sites got one id. | Every refusal skipped the comparison for a minute. | The key waits if the refusal names a connection limit, or if a login to the source's own database fails too. |
| A permission error in another role's database ended the connector. | Only refused logins were tolerated. | It counts as a refusal, with the same warning. |

**Cost.** Beside two or more other databases, a batch with new site keys logs in twice to each. With seven databases that each got 90 new sites a second, on four loaded cores,
the logins took 2.8 cores of the server. The median lag was 516 ms, against 60 with 0.2.0. Two databases cause 2 logins a second. New keys wait while the server has no free connection,
or while the other database or its key table is locked. A transient error now names that database.

**What failed.** The first version used only the second login. Another independent tester (a model) defeated it within 26 s on a server that hovered at its limit,
and with a limit of the other database alone. A renamed database was skipped too, so a new name now causes a discovery.
The second version threw at a limit, which restarted a copy: 2.5M rows never finished on a server that was full for 1.5 s of every 10. The lookup now waits by itself, for up to a minute.

**Limit.** On a server whose messages are not in English, only the second login remains.

**Tests.** `test_busy_connector_keeps_no_connection_to_another_database`, `test_new_key_waits_for_a_free_connection_to_another_database` and
`test_connector_continues_without_access_to_another_sources_database`. No test counts the skipped lookups.
