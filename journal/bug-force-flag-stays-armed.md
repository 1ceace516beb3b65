# A forgotten flag forced a second recovery

**Found by** an independent tester (a model), on real processes. The docs had said "for one start only".

**Symptom.** `force-log-recovery = true` stayed in a TOML file. Later that node lagged, one other disk was lost, and the third node started 6 s late. It forced
again, and nine acknowledged writes were gone.

**Cause.** The flag was cleared only in memory.

**Fix.** A member that has a leader while the flag is set records that in `log/term`, before it stores an entry. The flag then has no effect until the node has started without
it. An empty log has no record, so the flag has no effect there either; it had nothing to contribute. The node logs why it ignores the flag.

A token from the error message was the alternative. It would break every documented command line.

**Tests.** `ForcedRecoveryTest.FlagThatStaysSetDoesNotForceAgain`, and three `RejoiningTest.ForceFlag` schedules.

**Cost.** One field in `log/term`. A second forced recovery on the same member needs a start without the flag in between. A log that is empty on every member can no longer be forced into an empty graph.

## After a rollback of the disk

A disk from before the flag was set has no record of its use, so the flag forced again and lost a write.

**Fix.** The cluster map says which nodes run with the flag. A candidate ignores a voter's flag if its own log has that record and the voter's log does not, and logs that.
The member with the record can still force. The node's newest map was rejected as the evidence: a shard's map would then disarm the only member that has a log, for good.
If no running member has the record, the inputs equal those of the documented move to another disk, which must force.

**Tests.** `ForcedRecoveryTest.FlagThatStaysSetDoesNotForceAfterARollback`, and `test_flag_that_stays_set_does_not_force_after_a_rollback`.

**Cost.** One field in the map and one in a vote, and a map revision whenever a node's flag changes.

## If no running member's log has the record

The process test above first failed by chance, when the second member had stored the map but not its log entry, and was changed to avoid that. It was a real loss.

**Fix.** Every vote has the flags of its node's newest map, which the notices of all running nodes keep current within the 2 s that a forced recovery waits. The objection to that evidence was that it
disarms a member for good. So a member that runs without the flag and without a leader stores the revision of a map that still shows its flag, and only a later map disarms it.
The documented start without the flag therefore arms it again. A member's own log no longer exempts it from a later map, since a copy from just before a second forced recovery has the first one's record.

**Tests.** `ForcedRecoveryTest.FlagDoesNotForceAfterARollbackUntilAStartWithoutIt`, and the case `only_the_map_has_the_record` of the process test.

**Cost.** One field in `log/term`. If the map has changed while a member with a used flag was down, its start without the flag needs a running peer.

**What remains.** If every node that knows of the use is down, then the flags, files and messages equal those of a first forced recovery from a copy, which must work. Only a flag that names one
incident, such as a token, could tell them apart, and that would break the documented command lines. The case `no_running_node_has_the_record` is the expected failure.

## Expiry of the flag

An independent reviewer (a model) suggested two more fixes for the remainder. Neither was built.

| Suggestion | Why it fails |
|---|---|
| Ignore the key in a TOML file that is older than some minutes | The flag can be in a unit's or a container's command line, as in the test. A file that is rendered at each start, or restored with the disk, is new. An operator who edits the file and starts the node later would be refused. |
| An optional expiry time | The flag that is forgotten is the documented one, which has none and must keep working. |
