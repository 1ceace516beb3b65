# Simulator seeds in which the cluster did not recover from a second forced recovery

**Found by** runs of fresh seeds: 3 of 10,000 with `--old-disks` on d160195. The version gap was suspected, and is not involved.

| Seeds | Symptom | Cause |
|---|---|---|
| 9107569, 9108638 | No epoch commits. | The incident cuts all links between the former nodes, so that their log gets no leader, and kept them cut for its next write. The forest had by then moved back to those nodes, and no cell reached another. |
| 9108733 | The log waits for a member. | [A forced recovery elected the log of the other history.](bug-force-elects-other-history.md) |

At first the incident was changed to restore the links before that write, which only hid the stall. It is [a bug of its own](bug-separated-cells.md),
and since its fix the incident writes while the links are cut, as it did originally.

**The incident is now stricter.** An independent tester (a model) had judged it weaker than before. If a later member list was only in a log, it accepted both a serving and
a superseded forced history. It now computes from the disks whether any former node knows of that list's commit, and requires the one outcome. The power losses fall into the renames again.

That check failed in 2 of 2,000 seeds (9107352, 9107599), through a further bug. A witness learned a member revision only from a leader's answer, and not from its own log. The node
therefore gave up its history and its replicas, and its log then superseded the forced one, which stopped both sides. `Witness::RecordCommit` now takes the revision. Seeds 9107000 to 9107999 then passed.

Seed 35002565 failed later, 1 of 10,000. A delta now [proves the commit](bug-force-overrides-live-majority.md) of the updates that it covers, and so of a member list before them. The nodes rightly superseded the
forced history, while the incident still counted that list as uncommitted. It now reads the same evidence from the disks, and again requires one outcome.

**Cost.** None measured.

## Two failures in 80,000 seeds

The seeds 91000000 to 91009999 ran in each of eight modes, nine tenths of them with 13fdfea8.

| Seed | Failure | What is known |
|---|---|---|
| `--old-disks` 91008857 | The plan of a recovery is refused: no survivor has a checkpoint of slot 3 that the log continues. | Fixed. The refusal was right, and the [simulated operator chose the wrong log](bug-repeated-plan-chooses-old-log.md). |
| `--liveness --repairs` 91009004 | The read index is four versions above the last epoch, which `CheckReadIndex` forbids at protocol version 7. | Fixed. The [finalization preceded the epoch](bug-finalization-precedes-epoch.md) of a new leader's inherited writes. |
