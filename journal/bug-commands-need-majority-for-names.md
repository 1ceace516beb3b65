# Commands could not print site names without a log majority

**Found by** an independent tester of the clients (a model).

**Symptom.** With two of three nodes down, `export --min-version`, and `path --min-version` or `watch` with more than 1,200 names, failed with "cannot fetch site names".

**Cause.** They fetched the list of all names, which is linearizable. A node answers a lookup by id from its own copy.

**Fix.** Commands look up names by id, however many they print. Only a linearizable export, which needs the majority anyway, fetches the list.

**Test.** `test_commands_print_many_site_names_without_a_log_majority`.

**Cost.** One round trip per 150 names. On one machine, `export --min-version` with 240,001 names took 1.19 to 1.45 s instead of 0.38 to 0.60 s.
A [later fix](bug-serial-name-lookups.md) limits this cost to clusters without a majority.
