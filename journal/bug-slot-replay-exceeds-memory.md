# A slot split replayed the log without a memory bound

**Found by** a reviewer (a model) who read release 0.2.0, and reproduced by an independent tester (a model).

**How it showed.** A shard node was added while two slots had checkpoints 20M updates apart. With a graph of 200,000 links, the shard nodes went from 53 MiB to 575 to 601 MiB, under a limit of 400.

**Cause.** `ReplaySlot` held all updates between two versions at once: encoded, decoded and in a hash map. The assembly of a new slot, the recomputation of the forest and the comparison of old checkpoints all used it.

**Fix.** `SlotReplay` replaces it for all three. It writes the updates to a temporary file, and applies them in passes over the checkpoint. Each pass takes one partition of the link ids,
by the seeded hash, and is sized for a sixteenth of the memory limit. Up to 256 KiB of updates need no file.

**Not chosen.** Writing the sources unchanged under the lowest version, and letting the loader replay the log, needs no pass. But that file would not be the state of any version, which backups and recoveries rely on.

The first version unlinked that file at once. A cancellation then closed it on the service's thread, where the stepwise freeing of a removed file sleeps.
It now keeps its name until the disk lane removes it. `~Checkpointer` could close a just replaced checkpoint in the same way, and now leaves that to the lane too. Both were found by reading, and have no test.

**Cost.** The disk space of the slot's updates in the range. A node reads the source again for each 400,000 updates per GiB of its limit.

**Test.** `SlotReplayTest.AppliesUpdatesBeyondItsMemoryInSeveralPasses`.
