# `nodes remove --wait` failed after it had removed its endpoint

| | |
|---|---|
| Found by | An independent tester of the operator's tools (a model) |
| Symptom | The command ran against the node that it removed, as with the default endpoint on that machine. It retried for 60 s and exited with status 1, although the removal was complete. A reopened `cluster up` also listed removed nodes in its `ready` line. |
| Cause | The command polled only `--endpoints`, and a removed node exits. |
| Fix | Up to three remaining nodes become fallback endpoints, if they name the same cluster id in a request without the token. The `ready` line omits removed nodes. |
| Tests | `test_removal_is_awaited_after_the_exit_of_the_only_endpoint`, `test_local_cluster_reopens_on_other_ports_and_without_a_removed_node` |
| Cost | Up to three more requests per command. Not measured. |
| Limits | A client that cannot reach the advertised URLs, as through a tunnel, needs an endpoint that remains. |
