# A removal left two running nodes

| | |
|---|---|
| Found by | Three independent testers (models): of the log, of the record and of the operator's tools |
| Symptom | With one of four nodes dead for 10 s, the removal of a running one was accepted. |
| Cause | The guard counted a node as running until the replacement timeout, which each new leader restarted. |
| Fix | Only nodes that answer a probe during the request count. A new leader first awaits the reports: knowing no running node, it would have allowed anything. A refusal that rests on one missed probe is postponed until the reports agree. A first version refused `set-role` for a gateway, which sends no reports; it is probed now. It also left undecided copies of a request unanswered, which turned the 400 into an unknown outcome; they are redirected. |
| Test | `RemovalGuardTest` |
| Cost | A change of nodes waits up to the report timeout after an election, a join or a failure; not measured. |
