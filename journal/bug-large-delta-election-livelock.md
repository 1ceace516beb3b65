# One large request caused endless elections on slow links

- **Found by** an independent tester of the core (a model), with 7 nodes and uplinks of 100 Mbit/s.
- **Symptom:** after one request of 100,000 updates every leader was deposed within about 270 ms, and nothing committed again.
- **Cause:** only a complete message or 512 KiB fragment counted as a heartbeat. Four copies of the 1.3 MB delta occupied the
  leader's uplink for longer than the election timeout, and each new leader was sent the delta again.
- **Fix:** a follower treats the [progress of an incomplete message](bug-slow-link-timeouts.md) from its leader as a heartbeat,
  and answers it, as it does for a fragment. That heartbeat has no sequence number, so it confirms no read. The Spin model has
  no time, and is unchanged.
- **Rejected:** fragments of 32 KiB, which copy most requests again on fast links and only move the threshold; and a growing
  election timeout, which slows failovers.
- **Test:** `test_entry_commits_although_its_transfer_exceeds_the_election_timeout` in `tests/regression/test_slow_links.py`.
  The tester's script saw no election at 100, 50, 20 and 10 Mbit/s.
- **Cost:** a leader that fails during a slow transfer is replaced up to 50 ms later. Throughput was not measured.
- **Remains:** a write whose replication takes more than 4.5 s gets `outcome_unknown`, and commits later.
