# A restore ended before the cluster was available

**Found by** an independent tester (a model). After a restore of 20 million links had exited with status 0, `/healthz` was 503 for another 4 to 8 s, and a write got 504.

**Cause.** The tree of a bulk run is visible before the slots have reloaded. `import` waited for them, and `restore` did not.

**Fix.** Both commands share the wait.

**Test.** `test_restore_ends_only_when_the_cluster_is_available`.
