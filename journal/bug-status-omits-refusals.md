# The status was healthy while requests were refused

**Found by** independent testers (models). The status had `healthy: true` and no problem while every write got `disk_full`, and
after an interrupted restore, which refuses all reads and writes. A dead node made it unhealthy, but was no listed problem.
Nor was a follower's corrupt log. A new node could show as `replaced` before it had ever held a replica.

**Cause.** `healthy`, `available` and the problems were three results, which separate conditions in two files set. None of
them read the refusals of the sequencer. `replaced` was the state of every home node without its replica.

**Fix.** Each condition adds an entry with an impact to one `ProblemList`, and both indicators are computed from that list.
The refusals are not derived a second time: the status quotes `Sequencer::CheckStorage`, which every write calls, and the
refusal of puts. Gateways report a corrupt log, which nodes of release 0.2.0 do not. `replaced` needs a fault of the service.

Two conditions do not get the strongest signal, because that would block their remedy. Neither alternative was built.

| Condition | Signal | Why not more |
|---|---|---|
| `memory_full` | A problem, but `healthy` | The remedy is a rolling restart with more memory, and the released procedure waits for `healthy` before each node. Deletes, reprices and reads work. |
| An incomplete restore | Not `available`, but `/healthz` is 200 | The documented proxy configuration would drop all nodes once a restore starts, so it could neither end nor resume. `spantree cluster up` also waits for `/healthz`. |

**Cost.** Two fields in messages, which release 0.2.0 ignores. A script that waits for `healthy` now also waits for the end of
`disk_full`. A node without roles sends no reports, so its death is still not listed.

**Tests.** `StatusProblemsTest`, and `test_interrupted_bulk_restore_serves_nothing_and_resumes`.
