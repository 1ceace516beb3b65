# A download stayed with a slow source although a fast one had the file

| | |
|---|---|
| Found by | An independent tester of repair (a model) |
| Symptom | An emptied shard node had 9.4 of 19.2 MB after 100 s from a peer behind 100 KB/s, and the log was not truncated. d7e3101 needed 5 s. |
| Cause | Since [slow links finish their loads](bug-slow-replica-holds-log.md), any progress keeps a source, and sources were chosen by version alone. |
| Fix | The download measures its source every 20 s. It changes if another is expected to be four times as fast, and may return later. The tester's case now takes 22 s (one run). |
| Test | `CheckpointTransferTest.MovesOnFromASlowSource`, `ChangesOnlyOnceBetweenEquallySlowSources`, `ReturnsToASlowSourceIfTheOtherIsDamaged` |
| Cost | If all sources are equally slow, or the receiver's link is, each trial discards the progress and up to 4 MiB of requested chunks. A file of about 6 MiB or less keeps its source. |

**The first fix was incomplete.** Another independent tester (a model) spread the same data over 8 slots. Each download measured alone and was too small to change, so the
rebuild took 72 s or more. A service now adds up the time and bytes of each source over its downloads, and starts the next at the faster one
(`SmallFilesAddUpToAMeasurementOfASlowSource`). That source may have an older checkpoint, which costs a longer replay.
That alone left 48 to 97 s, since the slots download concurrently and queue on the slow link. So each source gets one of the first downloads, and a download
also changes by the measurements of the others (`test_concurrent_downloads_leave_a_slow_source`). The tester's case then took 21 s (two runs).
