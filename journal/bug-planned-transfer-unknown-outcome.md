# Draining the leader gave writes an unknown outcome

**Found by** independent testers of the log and of the request record (models).

**Symptom.** During `nodes drain` of the log leader, writes without a session got 504 "the log leader has changed", without any fault.

**Cause.** A transfer waited for the commit of the log, but an acknowledgement waits for its epoch, and the leader refused deltas meanwhile.

**Fix.** A transfer first waits until no write awaits its epoch. The leader holds back new writes, and accepts deltas. After 1 s it goes
on anyway, because SIGTERM allows 2 s; the writes of a longer epoch still get 504. A transfer for connectivity does not wait, since its
leader may be cut off from the coordinator. The wait changes only when an election starts, so the Spin model is unaffected.

Letting the former leader acknowledge the writes as a follower was rejected: after SIGTERM or a removal it is gone before their epoch.

**Tests.** `TransferTest.WaitsForTheEpochOfAcceptedWrites`, `CompletesWithoutAnEpoch`.

**Cost.** A planned transfer holds back writes for up to 1 s longer.
