# A resume token was stranded, void or never deposited

**Found by** an independent tester (a model), on real processes of release 0.2.0. In each case a majority of the log members ran, and the log waited for an absent one.

## Stranded by an orderly stop

**Symptom.** Stop all nodes with SIGTERM, one after another, and start a majority that lacks the last one. With SIGKILL the same majority served.

**Cause.** The member whose exit ended the majority deposited its token with the leader, which then stopped too.

**No rule serves every case.** Take voters A, B and L. A is down, and B gets SIGTERM.

1. B reboots. L and B should serve, so B's token must be at L.
2. L stops too. A and B start and should serve, so B's token must be on its own host.
3. If it is in both locations: L is cut off, A and B acknowledge a write as in 2, and B loses power and returns with an image of its disk from the stop. L and B now see exactly case 1, and lose the write with one lost disk.

So B must choose when it gets the signal, and only evidence from before that moment can separate 1 from 2.

| Option | Result |
|---|---|
| The holder returns its deposits when it stops | Their owners are no longer running. |
| Ask the host whether it is shutting down | Not built. It is wrong for `systemctl stop` followed by `reboot`, and in containers. |
| A second signal for reboots | Not built. Every existing deployment would lose its deposits. |
| **Ask why the majority is missing** | Chosen. If other voters have announced their exits within the last minute, the cluster is being stopped, or its machines are not being rebooted one at a time. |

**Fix.** A stopping member tells every voter, since any of them may lead later. For 60 s, or until it returns, the verdict on the next exit counts it as present. The notice is an
`AppendResponse` with term 0, which 0.2.0 ignores. Keeping a token is what SIGKILL does, so the model needs no new step.

**Cost.** If A is stopped for good and B reboots within that minute, the log waits for A; 0.2.0 served. If more than a minute passes between the stops, the token is still deposited, and the restart needs its holder or one more member.
`test_log_serves_whatever_follows_a_stop` shows both wrong guesses as expected failures.

## Void after a missed election or a second membership

**Symptom.** A member was paused during a recovery election, or until it had been replaced, and then became a healthy voter again. Its next process restart, while a minority was down, stopped the log.

**Cause.** The new timeline, or the list that added the member again, gave its node a new incarnation. An admitted boot is never retired, so it was not admitted again, and every token that it wrote had the old incarnation.

**Fix.** The tokens of an admitted boot have the latest incarnation in its durable log (`Activation::MakeToken`). No other boot of the node can have run meanwhile, and any later boot is activated by a later entry.
The format is unchanged, so 0.2.0 redeems such a token after a rollback.

The model had assumed that every later activation retires a token. It now compares positions, and gives the token the highest incarnation that adoption can produce, which is its last entry.
Eight exhaustive searches of [the earlier table](restart-without-operator.md#the-model), with up to 2,977,849 states, find no violation and have the same state counts, so the comparison never fails in them.
With an incarnation one term later (`ADOPTS_ONLY_STORED_INCARNATIONS=0`) it loses an acknowledged entry.

## Never deposited on slow disks

**Symptom.** One of three members is down, syncs take 300 ms, and the leader reboots. It exited before its successor was elected.

**Cause.** A member waited for a verdict only while it knew a leader. The same held for any member that got SIGTERM during an election, and after a transfer that timed out.

**Fix.** It waits until it has a verdict, or its pre-vote shows that no majority is active. If it is elected again meanwhile, it transfers again.

**Cost.** The handover can take 9 s instead of 6 s. A member without a majority exits up to a second later.

## Never deposited at a second reboot

**Found by** the liveness mode, in 3 of its first 300 seeds. Release 0.2.0 has the same code.

**Symptom.** A member rebooted while the others were a majority. After another member had failed, it rebooted again under the same leader, and deposited nothing.

**Cause.** Until a new boot has responded, the leader repeats its verdict for the previous one. The new boot kept that permission until the end of the term.

**Fix.** Only a member that is stopping accepts a verdict.

A fourth seed showed a mistake in the fix of the orderly stop. Only the leader heard that a stopped member had returned, so a later leader still counted that member as present after it had died.
A restarted member now tells every voter once. If that message is lost, the notice expires after its 60 s.

## What a second tester found

An independent tester (a model) tested the first version of these fixes on real processes.

**A stale exit notice.** It found the mistake of the fourth seed too. The single message of that fix could be lost, and a member that returned with an emptied disk sent none.
A member that may have run before now repeats it twice per second for 60 s. `LaterLeaderKnowsOfAReturnWhoseFirstNoticeWasLost` and `LaterLeaderKnowsOfAReturnWithAnEmptyDisk` show both cases.

**Two wrong guesses, which stay open.** Release 0.2.0 serves in both. Up to the signal, each is identical to a case that needs the opposite choice.

| Case | It is identical to | Expected failure |
|---|---|---|
| One of three disks is full. A follower and then the leader get SIGTERM, and the followers start. | That follower's reboot beside the full disk, which needs the deposit | `test_followers_serve_after_an_orderly_stop_beside_a_hung_disk` |
| One member is shut down, and a needed one reboots within 60 s. If the first has lost its token too, its return may not end the wait. | The first two steps of an orderly stop | `test_majority_serves_after_a_reboot_that_follows_a_shutdown` |

Passing the deposit on when its holder stops only changes which majority fails, and would favor the member with the full disk.
The argument above shows that a token cannot be in both locations, but not that the member must guess, so the docs listed this as a known issue until the next section proved it.
SIGINT already lets an operator say that no reboot follows. The docs now say so, and both tests pass with it.

## No design avoids the guess

The argument above is about tokens. This one holds for any protocol, and for any odd number of voters. It assumes only the documented fault model:

- A stopped member runs nothing. What it leaves is on its disk, or in memory that a reboot erases.
- One disk may return as an undetectable image, and any node or message may be delayed for any time.

Take the state *S* after B's process has exited, and two majorities that share only B: {L, B} and {A, B} with three voters. A design without a guess serves in both of these futures:

1. B's machine reboots, and B starts. A is unreachable. L and B acknowledge a write *x*.
2. B starts without a reboot. L is unreachable. A and B acknowledge a write *y*.

Run future 2 while L is only paused. Then cut B's power, restore an image of its disk as of *S*, cut off A, and resume L. B has the disk of *S* and erased memory, and L is still in *S*.
That is the start of future 1 after a pause of L, so they acknowledge *x* without *y*. One lost disk has lost an acknowledged write.

So from *S* at most one future serves, and *S* is fixed before anything shows which one follows. Whatever the other nodes do after B's exit only leads to another *S* with the same two futures.
That covers a holder that passes the deposit on, a local token that is valid once the holder has revoked the deposit, and a helper process that outlives B and is then stopped too.
In the model, `MAX_TOKEN_COPIES=2` is a design that serves both futures, and `test_token_that_is_redeemed_twice_loses_an_acknowledged_entry` finds a loss with one disk fault.

Only a change of the assumptions helps:

| Change | Why not |
|---|---|
| A counter that survives a reboot but is not part of an image, as in a TPM | Most containers and many virtual machines have none, and a snapshot of a virtual machine can include it. |
| Trust a disk that records a clean stop | An image of a stopped node, which is how careful operators take one, would then lose writes. |
| The operator says what follows | SIGINT does. |
| Ask the host whether it is shutting down | Not built. It would be right whenever the host says yes, but a plain stop that a reboot follows stays a guess. |

The four expected failures stay, as a failure that no design can prevent.

An independent reviewer (a model) checked the argument, and found it sound. It uses one lost disk, which every log of three or more members tolerates. It also holds if L is cut off instead of paused.
The reviewer noted its scope:

- It needs safety to be independent of clocks, as the guarantees say. With a lease, L could accept B only during a fixed time after the stop, and B could wait that long before it serves with A. A slower reboot would then still wait.
- It needs the two majorities to be the only nodes that answer. That is the case if all nodes are voters. In a larger cluster, a design could let a majority of the other nodes decide between the two futures while they run. That was not built.
- It shows that one of the two futures must wait, not that the rule of 60 s chooses best.

## Tests

`token_handover_test.cc`, `resume_token_test.cc`, `tests/regression/test_storing_majority.py` (also beside release 0.2.0), and the [liveness mode](liveness-simulation.md).
The mutation `token_resumes_old_disk` had survived, because every old disk in the tests was also too short. `DiskWithAnotherEntryAtTheIndexOfTheTokenMustRejoin` has the token's term and length, but a deposed leader's entry.
