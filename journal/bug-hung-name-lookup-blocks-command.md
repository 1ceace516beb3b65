# A name server that did not answer blocked every command

**Found by** the developers; reproduced by an independent tester (a model).

**Symptom.** The lookup of the first endpoint took 20 s. `total --timeout 3` neither tried the second, numeric endpoint nor ended.

**Cause.** Asio runs all lookups, also of numeric addresses, on one thread, cannot cancel them, and joins that thread at exit.

**Fix.** `HostLookup` parses a numeric address itself, and resolves each name on a detached thread. An attempt waits for an eventfd under its own timeout.
The lookup outlives the attempt, so a slow one succeeds. While one is overdue, the previous addresses are used. A pending lookup is limited
by `--timeout` and not by the 3 s for a first connection, because no endpoint has refused one yet.

A node had the same fault: one hung name of a seed or peer delayed all other names and the exit on SIGTERM. Its `Connector` now uses `HostLookup` too.

**Test.** `test_host_lookups.py`.

**Cost.** One blocked thread per hung name.
