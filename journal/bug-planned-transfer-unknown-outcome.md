# A transfer of the leadership gave writes an unknown outcome

**Found by** independent testers of the log and of the request record (models).

**Symptom.** During `nodes drain` of the log leader, writes without a session got 504 "the log leader has changed", without any fault.

**Cause.** A transfer waited for the commit of the log, but an acknowledgement waits for its epoch, and only the leader knew which versions the write had.

**Fix.** A leader that steps down puts the versions of each committed write into its redirect. The caller replaces the write by these versions, and any later leader
acknowledges them after their epoch, unless a forced recovery has happened since. A transfer commits the whole log first, so that covers all its writes, whether
it is for a drain, SIGTERM or connectivity. It also covers the committed writes of a leader that is deposed. The caller waits 300 ms for the redirect, which the
successor's announcement can overtake.

| Failed attempt | Reason |
|---|---|
| The transfer waits for the epoch of the accepted writes | SIGTERM limits that wait to 1 s, which held back new writes and still failed those of a longer epoch. A leader that is cut off from the coordinator could not wait at all. |
| The former leader acknowledges the writes as a follower | After SIGTERM or a removal it is gone before their epoch. |

**Tests.** `TransferTest.*`.

**Cost.** New fields in the peer protocol. After a leader's crash, the 504 of a write that was in progress comes 300 ms later.
