# The checkpoint of another slot made the committed tree wrong

**Found by** an independent tester of storage (a model).

**Symptom.** On one stopped node of three, `slot-0.checkpoint` got the bytes of `slot-1.checkpoint`. The node loaded it without a
warning, and after some deletes all nodes answered with a total cost below the minimum.

**Cause.** Nothing tied a checkpoint to its name, and no reader checked that a link belongs to the slot. Downloads, the rebuild of
the forest and backups trusted such a file too.

**Fix.** Every file in the checkpoint format records the name under which it was written, and `CheckpointReader` refuses it under
another. That covers the forest's checkpoint and empty slots. For files of earlier releases, `CheckSlotBlock` checks each link:
in the loader, in a download before it replaces anything, in `backup` and in `restore`.

A new format version was built first. It would have made an earlier `spantree backup` refuse the files, so the name follows the
history in the first block, where an earlier reader skips it.

An *empty* file of an earlier release has neither a name nor a link. The replica therefore downloads another's named file, or
[compares its own with the others](bug-foreign-empty-checkpoint-downloaded.md) and writes a named one at once. So its first load after an upgrade needs one other replica. With a single replica, [only the tree is evidence](bug-empty-checkpoint-lacks-tree-link.md).

**Tests.** `ForeignFileTest` in the simulator, `CheckpointFileTest.DetectsTheFileOfAnotherName`,
`CheckpointTransferTest.SkipsASourceWhoseBlocksAreRefused`, and `test_backup_skips_the_checkpoint_of_another_slot`.

**Cost.** About 30 bytes per file, and one hash per link in a load, download or backup. Speed was not measured.
