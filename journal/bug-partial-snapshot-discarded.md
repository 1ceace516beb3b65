# A large log snapshot never installed over a lossy link

- **Found by** reading the code (a model), and then shown in the log's simulation; not seen with processes.
- **Symptom:** with every tenth fragment lost, a follower never installed a snapshot of 10 MiB.
- **Cause:** each attempt had a new sequence number, for which `PeerTransport` discarded the fragments that it had.
- **Fix:** a further attempt with the same snapshot is an exact duplicate of the first, so the receiver combines their fragments.
  Raft already tolerates duplicated and delayed messages, so the protocol and its model are unchanged.
- **Test:** `LogServiceTest.SnapshotInstallsAlthoughEveryAttemptLosesAFragment`.
- **Cost:** none in format or protocol. An attempt still sends all fragments.
- **Remains:** a large entry is still resent from scratch after a loss.
