# A large message on a slow link was taken for a failed peer

- **Found by** an independent tester of the core (a model), with 100 Mbit/s links between 7 nodes.
- **Symptom:** a watch at a node without a forest replica never passed an epoch of 100,000 changed tree links: every attempt
  ended with "did not reply within 500 ms". The first page of an export failed in the same way on a slower link.
- **Cause:** a service saw a message only once it was complete. Every call had a fixed timeout and discarded a late reply, and
  each retry added another copy to the link.
- **Fix:** `PeerConnection` reports to its service every 25 ms while all reads end inside a frame, and `Rpc` passes the report
  back to the sender. `Rpc::Call` extends its timeout while such reports arrive, which covers every call between services. The
  limit is 2 minutes, and for a client's read its reply deadline. `LeaderCaller` neither resends nor declares the leader
  unreachable during a transfer, and `CellSelector` sends no copy of a shard's request.
  For `SilenceDetector` and `HubSelector` a report is a message from that node, so a probe
  behind large writes no longer counts as silence.
- **Rejected:** pages for the change of an epoch. They would move the threshold for one kind of message only.
- **Tests:** the watch, export and shard tests of `tests/regression/test_slow_links.py`. `SlowTransferTest` and `SilenceDetectorTest` inject the
  progress reports, which the simulator does not generate.
- **Cost:** a new peer message, sent only for a transfer of more than 25 ms. A peer that fails during such a transfer is noticed
  up to 600 ms later by the calls that wait for it.
- **Remains:** a read or write whose own transfer exceeds its deadline of about 5 s is refused.
