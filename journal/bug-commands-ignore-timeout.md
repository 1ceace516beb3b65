# Commands waited 30 s for a paused node, whatever `--timeout` was

| | |
|---|---|
| Found by | An independent tester (a model) |
| Symptom | `spantree components --timeout 2` failed over after 30 s, and failed after 60 s without another endpoint. Other analyses took 6 s and 15 s. |
| Cause | Their attempts have long timeouts, because a node computes before it answers. The liveness monitor, which tells that from a pause, ignored streams, single endpoints, and every request before the client's first response. |
| Fix | It covers a stream until its header, and uses the timeout of a small attempt until the round trip is known. The last endpoint may be silent for `--timeout`, after which the call fails. A node that answers `/livez` keeps the whole attempt. |
| Test | `test_command_timeouts.py` |
| Cost | A request that is pending for 50 ms opens a connection for probes in more cases. |
