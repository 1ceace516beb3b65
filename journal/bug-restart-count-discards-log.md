# 256 restarts made every member discard its log

**Found by** an independent tester of the log (a model), with a crash loop of two of three processes.

**Symptom.** At the 256th recovery election without a truncation, every member renamed its intact log to `*.diverged`. All
requests got 503, and the advised forced recovery gave an empty graph.

**Cause.** A history lists 256 timelines and omits older ones. A restarted member's commit index is that of its snapshot, whose
timeline was then omitted. `HistoryGuard::CheckLog` looked it up by id, and took "not listed" for "diverged". A member that
caught up through an omitted timeline met the same lookup.

**Fix.** `CheckLog` decides with `ContainsHistory`, which allows for omitted timelines. A directory that was already hit
repairs itself: if a member has no log, its history has the maximum length, and that history contradicts no entry of the
`*.diverged` files, `RestoreMisjudgedLog` renames them back. That does not apply after a forced recovery, which is a decision
to continue without them.

**The same mistake elsewhere.** `FindLastCommonTimeline` took an omitted timeline for equal even to a forced one with that
number, so a checkpoint of a replaced history could pass. An omitted timeline has the forced count of its predecessor, which is
now compared. `Witness::RecordStamp` has the same lookup, but its failure only causes an exchange of histories. The other bounded
tables refuse what they have evicted: sessions and jobs with 410, and lost versions by merging ranges into a larger one.

**Tests.** `CrashLoopTest` in the simulator, `DivergedLogTest`, and `HistoryTest.OmittedTimelineDiffersFromAForcedOne`.

**Cost.** No change of a format or protocol. Speed was not measured; the new comparison runs only for an omitted timeline.
