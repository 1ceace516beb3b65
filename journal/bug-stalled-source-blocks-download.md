# A download waited forever for a stalled disk

**Found by** an independent tester of storage (a model).

**Symptom.** A replica never recovered, because the reads of its source did not return. Another source was intact.

**Cause.** The source answered each repeated request with "the chunk is queued", which counted as a sign of life.

**Fix.** A source that delivers no chunk for 20 s is left, if another has made a usable offer. The only source is still awaited, however slow.

**Test.** `CheckpointTransferTest.MovesOnWhenTheDiskOfTheSourceStalls`.

**Cost.** A source below 26 KB/s is left, and the download starts again.
