# With one of three members down, the restart of a second stops writes

**Found by** an independent tester of clients' records (a model), on real processes. The docs state it. It stays open.

**Symptom.** Log member C is down, and B restarts with its intact disk. Writes get `503` until C runs again, or an empty node at its address.

**Cause.** B is rejoining. Admission needs an active majority, and a recovery election needs all members.

**Why B may not vote.** Compare two executions in which A hears nothing from B and C for a while, and then only from a new boot of B:

1. Both have crashed, and B restarts.
2. A is cut off. B and C elect a leader and acknowledge a write. C crashes, and B restarts from a snapshot of its volume from before that election.

A and B have the same files and receive the same messages. The second execution loses one disk of three, which the fault model covers, so any rule that serves in the
first loses an acknowledged write in the second.

| Attempt | Counterexample |
|---|---|
| A boot counter that the peers store, as the tester suggested | The snapshot is from the same boot, and has the same counter. |
| Detecting a copy of the directory | A snapshot of the volume keeps inodes and times. |
| The census of the other nodes | Three nodes have no others, and evidence is stored up to 500 ms after the acknowledgement. |
| A knows that B was gone too briefly for an election | Safety would depend on clocks, and restarts take longer. |

A member that stops cleanly could tell the leader that its boot will never vote again. That would cover planned restarts but no crash, and was not built.

**Cost.** Availability, until the operator starts C or an empty node at its address; the error says so. Five members tolerate one that is down and one that restarts.

**Test.** `test_writes_continue_if_a_member_restarts_while_another_is_down`, which is expected to fail.

**The argument's limit.** An independent tester (a model) agrees for two members that fall silent together. If C is down first, A and B could commit
that C's boot is inactive, after which A could admit B's new boot alone.

**Failed attempt: pinned voters.** That idea was built and then dropped. While C is down, A and B agree, in memory, to form no majority with C. Whichever of them stays up then has
every committed entry, so the two can hold a recovery election alone. The agreement ends when C answers the leader.

It was safe in the Spin model, where any leader may pin any bare majority at any time: exhaustive searches covered 3 voters with delayed votes (10.8M states), 5 voters (1.0M) and a member change (4.2M).
But it costs availability unless C's process has really ended, because B then refuses a running C after A fails. Silence cannot show that, so the trigger was
450 ms of silence and refused connections. Real processes, three runs each:

| Case | Without pins | With pins |
|---|---|---|
| The tester's script: C is killed, one write, B restarts | No write | No write in 70 s, 3 of 3. B stops before a pin exists. |
| Proxies refuse the connections of a running C for 3 s, as a rejecting firewall does. A is killed, and the partition ends. | A write after 0.2 s, 3 of 3 | No write in 20 s, 3 of 3, although B and C are an active majority |

So it helped only if C's host is up, where C can simply be started, and it added an unbounded outage without any restart. An earlier trigger makes that outage more likely.
B cannot leave the pin by itself: A would not know, and B's disk can be rolled back, which is the second execution above. A fix needs proof that C's boot has ended, which the network does not give.

**Review.** An independent reviewer (a model) found that the argument holds for crashes among three nodes, but not for planned restarts or larger
clusters. With five nodes, three could store each commit's term and index before its acknowledgement. That was neither built nor modelled: it adds
a sync to every write, and the log's majority alone could no longer commit in a partition.
