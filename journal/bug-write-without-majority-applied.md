# A write just after the loss of the majority was not refused

**Found by** an independent tester of the request record (a model).

**Symptom.** Both followers are paused, and 100 ms later the leader gets a write. It answered 504, and the write applied once they resumed.
The same happened at any node that had just been cut off from the leader. From about 0.5 s after the fault, writes got 503.

**Cause.** The leader appended until its quorum check deposed it, after 450 ms, and a node sent writes to a leader that had been silent for up to 500 ms.

**Fix.** `LeaderCaller` holds every request that changes state until the leader has answered a majority check that was sent after the request arrived.
The leader answers after a round of heartbeats, which it shares with other checks and with linearizable reads. The requests of one turn of a service share
one check, and several checks can be in flight, so pipelining stays. A write that is refused has never left its node. As a side effect, a write without
a session that arrives just after the leader's crash now reaches the successor instead of getting 504.

| Rejected | Reason |
|---|---|
| The leader holds the write until its round completes | It saves one round trip, but a node that is cut off from the leader has sent the write by then, and must answer 504. |
| A request for the bounds as the check | Its reply waits for a commit in the leader's term. With a full disk a write would time out instead of getting `disk_full`. |
| Checks start a round at once | The rounds would again take all of a one-core leader's time ([leader-packets.md](leader-packets.md)). Not measured. |

**What no protocol can fix.** The majority can be lost after the check. A leader that has sent an entry and hears nothing cannot tell lost requests from
lost replies, and in the second case a majority holds the entry and can commit it. So the bounded answer to a write that is in progress at the fault must be "unknown".
That write did arrive while a majority was reachable, and a session makes its retry exact.

**Tests.** `RequestOutcomeTest.WriteDirectlyAfter*`, `test_write_just_after_the_loss_of_the_majority_is_refused`, and in every simulator seed the check
that a write at a node in a minority has no unknown outcome. `test_write_in_progress_at_the_loss_of_the_majority_is_refused` shows the remainder, and is expected to fail.

**Cost.** Two more round trips per write. While epochs are in progress, rounds are 10 ms apart, and a write needs two of them instead of one.
