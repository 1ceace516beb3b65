# A copy from before the growth started a second history

**Found by** the project's own documents, which admitted it. Independent testers (models) reproduced it in three ways: one node
that grew to 3, one that grew to 5, and three that grew to 7.

**Symptom.** The former nodes started from earlier copies of their directories while they were cut off. They acknowledged writes
under versions that the cluster had assigned, and answered linearizable reads from the old graph.

**Cause.** The census asks the nodes of the newest map that it knows, and the copies know only each other. No message can help:
this start and the restart of a cluster that never grew have the same file contents and the same silence.

**Fix.** The evidence has to lie outside the contents. `gateway/membership` and `gateway/history` record their own birth time and
inode number, which no copying program can set. If they differ at start, the directory is a *restored copy* until a leader has answered the node:

- Its vote is not intact, like that of an emptied disk. Its log still takes part in the comparison of logs.
- It is not confirmed in the census. If more answers are from copies than the fault model allows, half of the nodes must be confirmed,
  even when all have answered. At first one copy sufficed for that; the simulator then found an outage within the model, one copy and two
  empty disks of five, that needed an operator.
- It stores no map, and marks `gateway/history`, so a restart changes nothing.

One copy among three voters therefore recovers without an operator. If the copies are current, as after a move to new disks,
`--force-log-recovery` says so. `cluster up` accepts copies, because its directory holds the whole cluster.

| Option | Why not |
|---|---|
| Compare only the inode number | ext4 reuses the numbers of removed files, so removing a directory and copying it back can give the same. |
| Compare the change time | `chown` and `chmod` change it. |
| Compare only the identity of the directory | A copy into the existing directory keeps it. |
| Wait for every configured seed that the map lacks | A seed that was removed or never joined would block an ordinary restart. It helps only if the flags changed with the growth. |
| A file outside the data directory | The service may write nowhere else, and containers lose such a file at each start. |
| Require confirmed answers of half of the nodes always | A power loss, together with disk losses that the fault model allows, would need an operator. |

**What remains.** A block-level image of the disk or of the machine keeps the birth times, and so do hard links in the original directories and a directory that was only
renamed. The restored node then has the same inputs as in an ordinary restart: files, metadata, flags and silence. A clock does not
tell them apart, since a cluster may be stopped for any time. So a program that restarts a one-node cluster without an operator must
also start that image. Only giving up the unattended restart would close this. The same holds for copies of directories that an
earlier release wrote, which record no identity. The second history still ends at its first contact with the real one.

**Found in the fix** by an independent tester of the log (a model): the blocked outage above, and a second move that ignored the flag,
because the copied `log/term` records its use. The error and the procedure now name the start without it. Rearming it for a copy would
let a forgotten flag force a recovery after a rollback.

**Tests.** `RestoredCopyTest` in the simulator, `test_restored_copies.py`, and `test_copy_of_a_local_cluster_reopens`.

**Cost.** A cluster whose log is mostly on copied directories needs one `--force-log-recovery`: every moved one-node cluster, for
example. One optional block in `gateway/history`, and one field in the census reply. Speed was not measured; it adds one `statx` per checkpoint file.

## Copies from before an upgrade

An independent reviewer (a model) copied a one-node directory of d7e3101, upgraded the original, and grew it to three nodes. Started while cut off, the copy acknowledged a write (3 of 3 runs).
That start has the same files, flags and silence as the upgrade of the original, which must need no operator. `test_copies_from_before_the_upgrade_wait_for_the_cluster` is the expected failure.

| Option, not built | Why not |
|---|---|
| Treat every directory without a recorded identity as a copy | Every upgrade would need `--force-log-recovery` instead of the same flags, and the operator would pass it to the copy too. |
| Treat a file as a copy if it was created after its last modification | Earlier releases allowed a move without any step, and an idle node does not rewrite its map, so current directories would be refused. `cp -r` sets both times anyway. |

## Hard links

An independent tester of the log (a model) saw that `cp -al` and `rsync --link-dest` keep the files' identities, but create new directories. The origin now has the identity of the directory too.
The link count would not do, since a snapshot raises that of the running node's files as well. The tests' disk image was such a copy; it now links the files back into the original directories.

**Tests.** `test_hard_links_from_before_the_growth_wait_for_the_cluster`, and `test_snapshot_by_hard_links_leaves_the_original_directory_valid`. **Cost.** 20 bytes per checkpoint file.

## Copies of most nodes without a log

If more than *F* nodes (see the census) run from copies, and fewer than half are on their own directories, a restart waits for `--force-log-recovery` although every log member is intact.
It cannot do otherwise: the same answers come from former members, one of them on an image, and copies of the nodes that replaced them, whose originals have later writes (`RestoredCopyTest.CopiesDoNotCompleteTheCensus`).
Moving nodes one at a time while the cluster runs avoids it. `test_restart_needs_no_operator_if_only_nodes_without_a_log_are_copies` is the expected failure.
