# Assumptions about system calls and protobuf

The simulator's disk implements `io/file_system.h`, so it cannot show that Linux does. This review read
every writer of files and every use of protobuf against the sources below. Manual pages are those of
man-pages 6.03; headers and generated code are those of protobuf 3.21.12 and xxHash 0.8.1.

## System calls

| Assumption | Relied on in | Source | Verdict and fix |
|---|---|---|---|
| `fdatasync` stores the file size, also after `ftruncate` | Appends, the removal of a torn tail | fsync(2) | Holds |
| A new or renamed name needs a sync of its directory | `TemporaryFile::Commit`, `StartSegment` | fsync(2) | Holds, and is done. Readers sync the directory too, for a process that was killed in between. |
| So does each new directory | `CreateDirectories` | fsync(2) | Done at every level that it creates. **Not done for a data directory that exists**, whose parent may be unreadable. Documented. |
| After a failed sync, a later one can succeed without the data | `SegmentStore::Write`, `ReopenLastSegment`, `Checkpointer` | wiki.postgresql.org/wiki/Fsync_Errors; EnterpriseDB, "Lost async page write (Linux) and fsync() errors" | Handled: the log terminates the node and rewrites the unmarked bytes; a checkpoint is written anew. |
| Rewriting a sector cannot damage its synced bytes | Every append | The description of SQLite's "powersafe overwrite" in Android's commit that enables it | A property of the device, which no manual page promises. Documented. |
| `rename` replaces atomically; open descriptors outlive a replaced or removed name | Checkpoints and their pins, removed segments | rename(2), unlink(2) | Holds while running. Atomicity at a power loss is up to the file system. |
| `pwrite` and `pread` may transfer less, or fail with `EINTR` | `PosixFile` | write(2), pread(2), truncate(2) | Handled by loops, which also cover the limit of 0x7ffff000 bytes. |
| A sync is not interrupted | `Sync`, `SyncDirectory` | fsync(2) lists `EINTR` | No process that syncs installs a signal handler. It would count as a failure, which is safe. |
| The result of `close` can be ignored, and it is not retried | `FileDescriptor` | close(2) | Holds, since a sync precedes it. `OutputFile` (`generate`, `bench`, `verify`) checks each write, but neither syncs nor checks `close`; its files can be made again. |
| A failed write to standard output is reported | `export` and the queries | `export`, `total` and `status` into `/dev/full` | Holds: status 1 with the cause. There are no resume files; jobs are in the log. |
| `flock` ends with the process and is not inherited | `LockDirectory` | flock(2) | It would survive `execve`, but the descriptor has `O_CLOEXEC`. |
| `POSIX_FADV_DONTNEED` keeps dirty pages | `EvictPages` | posix_fadvise(2) | Holds |
| Free space is `f_bavail * f_frsize` | `GetFreeBytes` | statvfs(3) | Holds. `ENOSPC` after that check terminates the node. |
| `directory_iterator` has no order | `ListFiles` | readdir(3) | The names are sorted, and segment numbers have a fixed width. |
| Destructors between a call and the use of `errno` keep it | `LockDirectory` | free(3) | Holds |
| Anonymous pages are zero; `mremap` needs one source mapping | `graph/large_array.cc` | mmap(2), mremap(2) | Holds. No file is mapped. |

Nothing uses `fallocate` or `sync_file_range`.

`strace -f -y` on ext4 showed these orders:

| Operation | Calls |
|---|---|
| New directories | `mkdir`, `fsync` of the parent, for each level |
| Identity, membership, term, snapshot, checkpoints, `security init` | `openat(O_EXCL)`, `pwrite64`, `fdatasync`, `renameat`, `fsync` of the directory |
| New segment | `openat(O_EXCL)`, header, `fsync` of the directory, records, `fdatasync`, marker |
| A write | `pwrite64`, `fdatasync`, marker, then `sendmsg` of the `200` |
| Truncation | Both checkpoints, the truncation entry and the snapshot, each synced; then `unlinkat` |
| Backup | Each file as above, the manifest last |

With `EIO` injected into a segment's `fdatasync`, the node exited with status 1 and sent no response.

## Protobuf and xxHash

| Assumption | Relied on in | Source | Verdict and fix |
|---|---|---|---|
| A `string` holds any bytes | `Error.message`, which quotes paths and input | `VerifyUTF8` in `error.pb.cc` | **Wrong.** The sender only logs it; the receiver cannot parse the frame, and so closes the connection. The field is now `bytes`. The other strings are constants, validated names, or the machine's host name. |
| Serialization cannot fail | Every `SerializeAsString` | `message_lite.h`: it returns an empty string on error; `message_lite.cc`: above 2 GiB | Holds by the limits: a snapshot has about 13 MB of sessions and 8 MiB of names at most. Frames are checked against 256 MiB. |
| No parse reaches a limit | Every parse, whose result is always checked | `coded_stream.h`: 2 GiB, depth 100 | Holds. No schema is recursive. |
| Equal messages have equal bytes | Comparisons of maps, plans and forwarded requests | `coded_stream.h`: not across builds | Holds: one process serializes both sides, and there is no `map` field. Only the node table's hash crosses processes, where a difference costs a copy of the table. Stored checksums cover the stored bytes. |
| An absent field differs from 0 only if `optional` or in a `oneof` | Node 0, version 0, empty snapshots | The schemas | Holds |
| Unknown fields and enum values parse | Later versions | `error.pb.cc` | They do, so an older member would ignore a new `LogCommand`. `docs/formats.md` now requires a new version for that. |
| XXH3 never changes | All checksums, site ids | `xxhash.h`: stable since 0.8.0 | Holds |

## Formats

**A checkpoint file of a later version passed for a damaged one.** An older binary rewrote `identity`, the
file that is meant to stop it, and treated the membership files and checkpoints as unusable. The existing
test changed only the version inside the file's first block. The container's version is now an
`InputError`, which no repair catches. With version 2 in each of seven files of a real data directory in
turn, the node exits with status 1 and leaves that file unchanged.

`token-digests` had no version, and now has one.

To detect accidental changes, golden bytes of each encoder were the first idea. They would miss what is
implied and not stored: the slot hash, the tour's order, and the packing that recognizes a retry. An archive
of a real data directory and a backup covers those in 22 KB. A bulk run makes every replica write a
checkpoint, which would remove the run from the log, so the generator makes those checkpoints fail.
Exchanging two slot files, which stands for a changed slot hash, fails the test.

## Fault tests

Each fault that other systems shipped has a test that injects it; the table below lists them. The
three tests that lose power at each file operation only claimed in a comment that their operations reach
a checkpoint or a truncation. They do, and now assert it. The slow-disk catch-up runs at 8,000 links with a
disk slowed in proportion, not at full size.

| Fault | Tests | Directory |
|---|---|---|
| Truncation or a snapshot drops deduplication state | `SessionTest.DeduplicationStateSurvivesTruncationAndSnapshots` | `log` |
| A retry outlives its session and commits twice | `SessionTest.RetryThatOutlivesItsSessionIsRefused` | `log` |
| The applied index is saved before its data | `DurabilityTest.PowerLossAtEachForestCheckpointStep`, `PowerLossAtEachSlotCheckpointStep` | `simulator` |
| A write is acknowledged before its fsync | `DurabilityTest.AllNodesDropUnsyncedWritesRightAfterAcknowledgement`; `FaultTest.AcknowledgedWriteSurvivesPowerLossOfAllMembers` | `simulator`; `log` |
| A deposed leader serves a stale read | `PartitionTest.DeposedLeaderServesNoStaleRead`; `FaultTest.DeposedLeaderServesNoStaleRead` | `simulator`; `log` |
| A failed fsync is retried and "succeeds" | `FaultTest.MemberAcknowledgesNothingAfterAFailedFsync` | `log` |
| A torn tail blocks a restart | `SegmentStoreTest.TailTornAtAnyOffsetRecovers` | `log` |
| Bit flips lose data | `SegmentStoreTest.BitFlipAtAnyOffsetNeverShortensTheLogSilently`, `FaultTest.BitFlipFoundWhileRunningIsRepairedFromPeers` | `log` |
| A shortened file passes for a torn tail | `SegmentStoreTest.LastSegmentTruncatedOrZeroedAtAnyOffsetIsCorruption`, `SingleMemberFaultTest.CorruptLastBatchIsNoTornTailAfterAPowerLoss` | `log` |
| A member comes back with an old or empty disk | `FaultTest.MemberWithAnOldDiskFormsNoOtherHistory`, `MemberWithAnEmptyDiskFormsNoOtherHistory` | `log` |
| Files are deleted before the truncation is durable | `DurabilityTest.PowerLossAtEachLogTruncationStep`; `SegmentStoreTest.PowerLossAtEachStepOfTruncationKeepsTheRetainedEntries` | `simulator`; `log` |
| A watch skips or repeats events | `WatchTest.MirrorStaysGaplessThroughPartitionsAndLogTruncation`, `SlowMirrorGetsExplicitErrorInsteadOfGap` | `simulator` |
| Membership changes before the leader commits in its term | `MemberChangeTest.LeaderChangesNothingBeforeItHasCommittedInItsTerm`, `RaftSimulationTest.IsSafeWhileMemberChangesRaceWithLeaderChanges` | `log` |
| A snapshot transfer outlasts its timeout, again and again | `RecoveryTest.EmptiedReplicaCatchesUpOnSlowDiskDuringBurst`, `SlotLoadTest.*`; `CheckpointTransferTest.CompletesOnASlowDiskWhileTheSourceReplacesItsFile` | `simulator`; `io` |
| A follower's stale entry counts as a match | `RaftScenarioTest.StaleEntryOfAFollowerDoesNotCountAsAMatch` | `log` |
| An entry of an earlier term commits by counting replicas (Figure 8 of the Raft paper) | `RaftScenarioTest.EntryOfAnEarlierTermIsNotCommittedByCountingReplicas` | `log` |

## Interrupted `security init`

An interruption between `ca.key` and `ca.crt` needed `ca.key` to be deleted by hand. Replacing a key that has
no certificate would also replace a CA whose `ca.crt` was moved. So the certificate is written first, as
`ca.crt.pending`, and renamed after the key. No run replaces a key.

The review also found that recovery deleted intact records: see [corruption-repair](corruption-repair.md).

## Left as it is

A few tables of the log leader have an entry per node id ever assigned, at tens of bytes each.

## File modes

Files were created with mode 0644, so under the usual umask any local user could read the graph without a token. Only the
systemd unit set a stricter umask, and the first response was a sentence in the docs. That left an unsafe default. Setting
the umask in each command was the next idea. But every stored file is created by one `openat`, which now passes 0600.
