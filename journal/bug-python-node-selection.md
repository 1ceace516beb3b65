# The Python client failed although one of its endpoints could answer

**Found by** independent testers of the clients (models).

| Case | Cause | Fix |
|---|---|---|
| `min_version` reads failed on the minority side of a partition | A 503 and silence were the same failure. The live node refuses quickly, so the least recently failed node was always a silent one. | If no node reaches a majority, such a read probes the nodes with `min_version=0` and takes one that answers. |
| Behind a firewall, one 503 of the only reachable node sent requests to unreachable ones | The node whose probe justified the failover was not among those selected from. | The fallback prefers a responsive node. |
| A hung name lookup outlasted `timeout_s` and the failover | `getaddrinfo` ran in the caller's thread. | `_resolver.py` runs it in a daemon thread, one per name, and the caller waits as for a socket. |
| The documented replacement of the CA stopped every running client | The TLS context was built once. | Each new connection compares `ca_file` with the content that was loaded. |
| One node with an invalid certificate ended a call | The error was final at once. | It is final once every configured endpoint has had it. |

Recording the time of any response, as the tester suggested, was not built: a partitioned node refuses a probe after about 1.5 s, too close to the
probe's timeout of 2 s.

**Tests.** `test_python_failover.py`: `test_floor_read_goes_to_the_node_that_refuses_and_not_to_silent_ones`,
`test_only_reachable_node_is_used_again_after_its_failure`, `test_hung_name_lookup_delays_neither_failover_nor_the_timeout`,
`test_untrusted_node_is_left_until_its_authority_is_added`.

**Cost.** A new connection reads `ca_file`, and for a host name starts a thread. Not measured.

## An interrupted probe

A `KeyboardInterrupt` between setting `is_probing` and starting the probe's thread left the flag set, so that node was never probed again. The thread now sets it.
`test_node_is_probed_again_after_an_interrupted_probe_start` shows it; an independent reviewer (a model) had noticed that no test did.
