# Commands needed the majority to export a snapshot with site names

**Found by** an independent tester (a model), with two of three nodes down.

**Symptom.** `export`, `heaviest`, `components` and `connecting-subtree` with `--at-version` failed with "cannot fetch site names", while HTTP and Python answered.

**Cause.** The commands fell back from the list of all names, which needs the majority, to lookups by id only with `--consistency local`.

**Fix.** They also do so with `--at-version`.

**Cost.** None. Without the majority, such a command first tries the list for 3 s.

**Test.** `test_snapshot_clients.py::test_commands_export_a_snapshot_with_names_without_the_majority`.
