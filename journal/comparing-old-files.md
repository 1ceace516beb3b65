# Comparing the files of earlier releases instead of voting

**Problem.** Four expected failures, on directories that the releases 0.1.0 and d7e3101 wrote, had one cause: the program chose between files
that disagree, although no file shows which is right.

| Test | What the program did |
|---|---|
| `of_two_replicas` | Two replicas with [discarded links](bug-returned-node-keeps-discarded-links.md) outvoted the third, which then overwrote the only correct file. |
| `of_the_longest_log` | The [longest log](bug-former-member-renames-current-logs.md) won the election with its discarded entries. |
| `segment_of_another_member` | A member replayed [another's segment](bug-foreign-log-segment.md), and Raft took the logs for equal. |
| `maps_from_before` | Replicas with [outdated maps](bug-upgrade-soon-after-force.md) withheld their files, even equal ones, and no remedy existed. |

The earlier entries argued that no rule is right in both of two clusters with equal files. That is true, but refusing to answer is right in both.

**Decision.** Any difference stops the start and asks the operator ([upgrading.md](../docs/upgrading.md#conflicts)). The operator chooses by
renaming directories, so there is no new command, flag or stored state.

- `CheckpointComparison` needs all replicas instead of a majority. Its error travels in the replica's report to the leader, and from there into
  the status, the refusal of writes and the errors of reads.
- `LogComparison` drops a peer's Raft messages until the two logs are known to agree. It replaces `LogAncestry` in the stamps, and the automatic
  renaming of mixed logs in `HistoryGuard`.

| Option | Result |
|---|---|
| Let two equal replicas proceed while the third is down | Rejected. It is the same vote, decided by the order in which nodes start. The `late` case of `of_two_replicas` checks it. |
| Compare the counts of forced recoveries only if both logs have a timeline | Built first. Spin found a counterexample in 2,251 states: a short correct log without a timeline, beside a mixed log that is truncated beyond it. Only the log with the lower count needs a timeline. |
| Ignore the file of any node whose map lacks the recovery | That was the rule. One wrong replica with a newer map then outranks two correct ones. It now applies only to log voters, whose log is further evidence, and their files are renamed instead of overwritten. |
| Accept equal files of nodes with outdated maps if the third replica has none | Rejected. The missing file can be the only one that followed the recovery. Every epoch uses one replica of each slot, so a complete set of equal files is as good as any. For fewer, the operator copies the file. |
| Compare the logs in the census | Not built. A forced election, a learner and a member that returns later take no part in it. |
| Compare the logs at every start of every cluster | Not built. It adds a round trip to each rejoin, and timelines and segment origins cover the logs of later releases. |
| Compare the members' encoded snapshots | Not built. Different releases need not encode equal states equally. |
| Join the correct prefix of a short log to the suffix of a mixed one | Not built. If the mixed member led, that suffix can use site ids of the discarded entries. |

**Tests.** The old `segment_of_another_member` copied a segment whose entries equal the member's own, and expected a refusal. That directory is correct, and a new
test requires that it opens. The old name now takes the segment from `release-1-forks.tar.xz`, in which it has another link.
Tests that expected the automatic repair now carry out the remedy first. Two that wrote a link while a replica was down now open a session, and check that it survives.
`LogComparisonTest` checks the backward search against a scan on 5,000 pairs of random logs.

**What remains.** An error that all remaining copies share, including a vote that release 5f70cec has already applied. A foreign segment is not found once the
other members have truncated its differing entries: a link that differs leaves no trace in their snapshots, and the member's own later segments have the
correct headers. Taking a peer's snapshot instead would be a vote, since that peer may be the one with the foreign segment.
The `truncated` case of `test_foreign_records_before_own_ones_are_refused` is the expected failure.

**Cost.** Clusters in which one replica or log was wrong used to repair themselves, and now need the operator once. After a forced recovery of 0.1.0, the first start
needs all replicas of each slot, and each replica downloads two files instead of one or two. It repeats that every few seconds while it waits.
Clusters that a later release founded send no further message. Speed was not measured.
