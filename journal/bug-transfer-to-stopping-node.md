# The leadership went to a node that was about to exit

**Found by** an independent tester (a model), on real processes. The last two causes were found by reading.

**Symptom.** SIGTERM to the leader, and 0.2 s later to its successor, gave 3 to 8 writes without a session a 504. So did SIGTERM to both at once.

| Cause | Fix |
|---|---|
| A leader chose the first voter, which was often its predecessor. That slept through [its last 450 ms](bug-transfer-exit-before-redirects.md), and exited as the leader. | A stopping member says so in its responses, and ignores a transfer. The leader then asks another at once. |
| A successor that had not yet committed in its term did not count as a leader, and exited at once. | One condition replaces the poll and the sleep (`Raft::IsHandOverPending`): the member is a candidate, leads and has a possible successor, or has led within 450 ms. |
| The exit waited for 2 s, but a transfer on slow disks may take 3.3 s. | It waits for up to 4 s, with the redirects. |
| The choice ignored hung disks, so the transfer failed and was not repeated for 1.7 s. | No transfer goes to a stalled member. A stopping leader prefers the one that has stored the most, since a stall is reported only after 3 s. |

A stopping member still votes, and may win an ordinary election, since its log can be the only complete one. It then hands over again.

**Tests.** `test_leader_shutdown.py` and the `TransferTest.Stopping*` cases. Before the fix, the three delays of the first test failed in 12, 16 and 17 of 20 runs.

**Cost.** One field in the peer protocol. A leader whose transfer cannot complete takes 4 s instead of 2 s to stop.
