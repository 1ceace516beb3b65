# The controller without I/O, a narrower `Member`, and `src/upgrade`

**Problem.** The control plane had grown by one mechanism per bug. `Controller` and `Reconciler` called the log and the network
between their decisions, so only a simulated cluster could test them, and they asserted nothing. Every component of a service held
the whole `Member`. The rules for the files of earlier releases were spread over `raft`, `log`, `topology`, `member` and `recovery`.

The constraint was that neither behaviour nor stored data changes.

## Counts

From text searches in the `.h` and `.cc` files of `src`, at 1ae4755d and bcec4041.

| | Before | After |
|---|---|---|
| Lines of the controller's sources that can reach the log or the network | 711, and all of `Reconciler` | 204 |
| Assertions in `cluster/control` | 0 | 5 |
| C++ tests that run the controller by itself | 0 | 13 |
| Files that hold a `Member&` | 35 | 0 |
| Lines of `member.h` and `member.cc` | 449 | 236 |
| Lines of `raft` | 2,883 | 2,770 |
| Files outside `upgrade` that name an earlier release in words | 33 | 27 |
| Lines outside `upgrade` that do so, or use a `first_release` identifier | 140, in 45 files | 92, in 40 files |
| Lines of `cluster/control` | 3,798 | 4,185 |
| Lines of `src` | 89,950 | 90,649 |

The source was meant to get shorter, and grew by 699 lines. The actions and their dispatch, the new headers and their comments cost more
than the removed duplicates saved. No mechanism was removed, since that would have changed behaviour.

## The controller

`ControlProtocol` reads a snapshot of the log's state from a `ControlContext`, and appends actions to it, as `EpochProtocol` does.
`Controller` fills the snapshot, performs the actions, and runs the probes and the confirmation of leadership.

| Option | Result |
|---|---|
| A list of actions in a variant | Built. It keeps the order of the calls, which the comparison of traces below needs. |
| One result with an optional field per output | Not built. It loses that order. |
| A virtual interface in front of `LogService` | Not built. It is shorter, but the decisions could still read the log between two writes, and tests would need a mock of it. |
| Refresh the term and the map at every event | Not built. It would save `StartLeaderEvent`, but a term would begin at other moments. |

## `Member`

Components get a `ServiceContext`: the thread, the connections and the view of the cluster. Replicas also get a `CheckpointStore`.
`ServiceContext` still has 17 accessors. Separate references to the connections and to the view were not built: nearly every
component uses both, so each would only have gained a field.

## Earlier releases

The plan was one migration at the first start, after which the services see one format. That was not built, for two reasons:

- The hard cases have no local answer. After a forced recovery of release 0.1.0, only a [comparison between nodes](comparing-old-files.md)
  shows which files are valid, and a node can return with such files at any later time. So `first_release_recovery_count` is a part of
  every history, stamp and recovery plan. Removing it changes the protocol and its model.
- The other differences are absent fields, which a reader handles in a few lines. Rewriting every checkpoint and segment would need
  more code than that, free disk space, and its own crash tests.

So `src/upgrade` has the rules and the comparisons, and the services call them. It is two targets, because `log` needs the first and the
second needs `log`. Outside it remain the readers of old formats, the count in `Witness`, `HistoryGuard`, `LogState` and `recovery`,
and `RestoreMisjudgedLog`, which is mostly the log's own renaming.

Two branches serve only old programs, and both stay. One refuses an old `backup` command that would omit the sources. The other
lets the current command back up a cluster of release 0.1.0 without forgetting its lost versions.

## Raft

Offline recovery had already removed the force flags. What was left of policy was the ranking of diverged histories by wall-clock
time, which Raft never called and which is now `log/history_merge.cc`, and one line that copied the count of generations.
The recovery election stays, because it is a protocol with a model. It reaches the cluster's policy through four callbacks.

## Verification

The simulator hashes the events of a run. Before and after the change, the hashes were equal for the seeds 63100000 to 63100199 in each of
the five modes. That covers rare paths only weakly: with the pause of a leader planted as a bug, 1 of 200 hashes differed, and no seed failed.
The transcripts found that bug and 11 other planted ones, and each of the 13 failed for at least one. The tests on the archives of earlier releases
pass unchanged. Speed was not measured.
