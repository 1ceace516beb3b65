# A SIGHUP just after the start ended a node

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | A reload of the credentials ended a node that had just been started. |
| Cause | The signal was blocked only after the static initializers, the flags and the configuration file. |
| Fix | `node` and `cluster up` block SIGHUP, SIGUSR1 and SIGUSR2 before the static initializers. A SIGHUP 5 ms after the start ended 10 of 10 nodes before, and none from 3 ms on afterwards. The rest is the time in which the system loads the program, before any of its code runs. |
| Test | `test_node_survives_sighup_while_it_reads_its_configuration` |
| Cost | None. |
