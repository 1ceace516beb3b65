# One old disk during a member change lost a write

**Found by** the Spin model, whose fault model then excluded it (`LIMITS_PREVIOUS_LIST`, `LIMITS_OVERWRITTEN_LISTS`). An independent
tester (a model) reproduced the first case on real processes.

**Symptom.** The log grows from AB to ABC. A and C commit that list and a write. All stop, A gets a copy from a second earlier, and C starts
late. A and B recover under AB; a linearizable read lacks the write, and its version is assigned again. In the second case, deposed A of
ABC has proposed AB. B and C commit in a later term, B gets an old disk, and AB recovers.

**Cause.** A recovery election polled only the voters of the candidate's last list. Under the adjacent list, the only remaining copy of
a committed entry can be on another node. The census tolerates that node's absence, and compares stored evidence, not logs.

**Fix.** `Raft::ListRecoveryElectors` adds the learners if the voter count is even, and the voters of the previous list until the
last one is known to be committed. With an odd count the next list's majority has more of the present voters than can be lost, so a
dead learner then blocks nothing.

- The suggested design let a learner be the candidate, since one with the longest log would otherwise refuse everyone. The leader is a
  voter throughout the code, so instead a node that is a voter in neither list does not compare logs.
- That opened a gap which the model, whose appends are whole logs, cannot show: a new voter could count toward the commit of an entry
  *before* its list, and would not defend it. Nothing commits now under a larger list before that list does.
- The rule that a change waits for a witnessed entry of the leader's term (`GATE_COVERS_LEADER_TERM`) has lost its counterexample in
  the tested configuration, since the previous voters are polled. It stays in the code, and has its unit test.

**Tests.** Five schedules at the end of `tests/log/membership_scenario_test.cc`. The model lost both clauses; `POLLS_LEARNERS=0` and
`POLLS_PREVIOUS_VOTERS=0` each give a counterexample. The simulator's fault model follows the list that the leader has committed, not the map's.

**Cost.** A restart of the log's majority during a change also waits for these nodes; an empty node at the address suffices. A vote
request now always lists the candidate's voters. No format change. Speed was not measured; a commit does one more lookup in a small map.
