# A stopping leader exited before the last writes arrived

**Found by** an independent tester of the request record (a model), on real processes.

**Symptom.** With 100 ms of latency in each direction, SIGTERM to the leader gave 5 to 7 writes without a session a 504.

**Cause.** The other nodes send writes until they hear of the successor, so these arrive for one round trip after the transfer. The process exited after 100 ms, and nothing refused the later ones.

**Fix.** It stays for 450 ms, the longest round trip at which a leader keeps its majority.

**Test.** `test_leader_finishes_its_requests_and_hands_over_the_log` checks that duration. The tester's script then got only 200, in 3 of 3 runs.

**Cost.** A leader takes 350 ms longer to stop. A write that is delayed for longer still gets 504.
