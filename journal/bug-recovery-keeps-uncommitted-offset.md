# A recovery from checkpoints kept the offset of an uncommitted write

| | |
|---|---|
| Found by | An independent tester (a model), in a review of [the recovery from a lagging log](bug-lagging-log-discards-checkpoints.md), before any release had the bug. |
| Symptom | A leader appended a source's write of 20,000 links, and stopped before it was committed. Its successor committed other writes, and was then lost. The recovered cluster had that write's offset without its links, so the feed would have skipped them. |
| Cause | The plan combined the checkpoints' links with the catalog of all readable entries, including those that a later leader had replaced. |
| Fix | The catalog ends at the log's proven commit, unless the log and the checkpoints end in the same term of one timeline. |
| Test | `test_offset_of_a_deposed_leader_is_not_ahead_of_the_links` |
| Cost | After a change of the leader, the site names and offsets of the log's last writes are also lost if they were committed, but no readable delta proves it. The plan reports that earlier version. |
