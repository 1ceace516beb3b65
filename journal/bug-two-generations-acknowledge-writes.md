# A recovery during a partition left two clusters that acknowledged writes

**Found by** a reviewer (a model), in the manual, which admitted it. If the omitted nodes were only cut off, both generations served for
good, even after the network had healed. Each logged one warning.

**Cause.** A generation with a leader ignored its successor, so that a recovered copy could not stop its original.

**Fix.** There are two guards.

1. `recover plan` and `recover apply` ask each omitted node's `/healthz`, and refuse if one is ready in this cluster. A plan that gives every
   survivor a new address makes a copy, and is exempt. The probe does not verify the certificate: it sends no secret, an answer can only cause
   a refusal, and with a required CA file the guard would be off by default.
2. Nodes send notices to the addresses in their map. If a successor answers at one, the leader stores that in the map, and refuses writes until
   the node is removed or reports in this generation again. The successor lists a problem while such notices arrive. A copy at other addresses
   is in neither map.

| Which side stops | Verdict |
|---|---|
| The successor, since the former generation has proved to be alive | Two old machines that boot weeks after a correct recovery could stop the cluster in use. Clients that have seen the successor could write nowhere. |
| The former generation, completely | Its writes that the successor lacks could not be exported. |
| The former generation, only while it hears of the successor | The next partition would let both acknowledge writes again. |
| **The former generation, for writes, recorded in its map** | Chosen. It agrees with the plan, which has removed those nodes, and with the clients. |

The rule changes no election, member list or history, and only refuses more. So the Spin models are unchanged.

**What remains.** Until the two meet, both acknowledge writes. Two recoveries from disjoint survivors list none of each other's addresses, and
so count as copies. The fields are new, so a former generation whose leader runs 0.2.0 keeps writing.

**Cost.** A plan takes up to 2 s longer per 256 silent nodes.

**Tests.** `test_competing_generations.py`. `test_recovery_in_a_partition_does_not_override_the_majority` expected the majority to
acknowledge a write after the contact, and now expects a refusal. So do three simulator scenarios and the `--old-disks` mode. The process tests
that recover beside running nodes now pause those nodes during the commands, and write to them before the contact.
