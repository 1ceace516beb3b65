# Each new leader accepted puts while a node was full

| | |
|---|---|
| Found by | An independent tester of the core (a model) |
| Symptom | After the leader was killed, 160,000 puts were acknowledged although a node was full. It grew from 203 to 268 MiB under a limit of 200 MiB. |
| Cause | The refusal followed from the reports of the current term, and only from those of reachable nodes. |
| Fix | The notice that carries outages to the other members also lists the full services, so a member refuses puts from its first moment as the leader. A service stays listed until its replicas serve and it reports free memory, or until its replacement timeout. The members also store the list, so it outlasts a restart of all of them. |
| Test | `PutRefusalTest` |
| Cost | Puts stay refused for up to the replacement timeout after a full node has died. |
