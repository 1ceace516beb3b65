# A member with a hung or full disk counted toward majorities that need a sync

**Found by** two independent testers (models), on real processes of release 0.2.0.

**Symptoms.** In each case the same cluster served if the faulty node was killed instead.

| Situation | Result |
|---|---|
| Three members, one disk hung or full, and the planned reboot of another member | Every write got 504 after 4.5 s, for as long as the disk hung. |
| Five members, one disk hung, and a power loss of four machines | No leader, and no error named the cause. |
| The same with two machines | The leader stayed, and every write got 504. After 60 s it appended a member change that could not commit, so killing the hung node no longer helped. |
| A starved leader, and a follower with a nearly full disk | The two passed the leadership back and forth, about 70 times in 20 s. |

**Cause.** Heartbeats and pre-votes need no disk, and each decision had its own count of "responsive" members: the verdict on an exit, the guard of an admission,
the leader's check of its majority, the refusal of writes, and the choice between the two kinds of election.

**Fix.** `Progress::CanStoreEntries` says whether a follower counts, and `Raft::CountStoringVoters` is the one count for decisions that rely on a future commit.

- A stall is reported only after 3 s. So the leader appends an empty entry when a member announces its exit, and permits the exit once a majority without that member has stored it.
  It does the same before it admits a member to which it has returned a token, since the admission would retire that token.
- A member whose write is stalled answers no pre-vote and starts no election. The recovery election then omits it like a dead member, which the model already covers
  (silent electors may be running). Silence also works with a candidate of 0.2.0, and it hides the member's refusal: its log in memory can be the longest.
- A leader steps down if a stalled voter blocks the admissions and a recovery election can omit that voter. Otherwise it stays, serves reads, and refuses writes with the cause.
- No member change starts without a storing majority.
- Only a leader that is stopping, or is itself short of space, transfers to a nearly full disk. The rule is in `Raft::CanSucceed`, so it covers every reason for a transfer.

**Not done.** A leader that steps down because of its disk can still choose a starved successor. That one then transfers to a healthy member, which costs one more election and cannot cycle.

**Cost.** One empty log entry per SIGTERM. An exit beside a disk that has just hung waits up to 3 s for the verdict.
In a cluster that is mixed with 0.2.0, the fixes need the leader and the stalled member to be upgraded.

## Regressions of that fix

**Found by** a further independent tester (a model), on real processes. Release 0.2.0 has none of them.

| Situation | Result |
|---|---|
| The scrub's read blocks on one of five members, and two others lose power | 10 to 30 elections per second, and 97% of the writes failed. |
| The same with one other of three members | It was never admitted, although all three stored entries. |
| The hung member runs 0.2.0 | The leader stepped down for an election that then waited for that member's vote, so reads stopped too. |

**Cause.** One flag meant both "a disk call hangs" and "cannot store". The leader read it as the second, while the election also asked whether a write was pending.
`IsSafeWithHungDisks` ended stalled reads before it required progress.

**Fix.**

- The flag is set only for a full disk or a write that hangs. A member with a hung read counts toward every majority. It sends the leader a separate notice,
  so that it is still shown as stalled, replaced, and passed over as a successor.
- Release 0.2.0 still sets the flag for a read. So a leader that sees no storing majority appends an empty entry, and admits the member if that entry commits.
- A leader steps down for a recovery election only if each stalled voter supports protocol version 7.

**Rejected.** Not reporting a hung read would have ended the replacement of such a member. Inferring it from the follower's indexes needs a further timeout, and shows nothing in an idle log.

**Cost.** A member with a hung read sends two messages per response. A leader of 0.2.0 does not learn of a hung read on an upgraded member.

**Tests.** `tests/log/stalled_member_test.cc`, `RaftSimulationTest.IsSafeWithHungDisks`, `tests/simulator/liveness_test.cc`, `tests/regression/test_storing_majority.py`,
and the [liveness mode](liveness-simulation.md).
