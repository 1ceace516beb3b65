# Paths of 257 to 4,096 links got 429 under moderate load

| | |
|---|---|
| Found by | An independent tester of the write path (a model), as a regression of [the permits for these paths](bug-abandoned-paths-fill-short-queue.md). |
| Symptom | 32 clients that half-close their connections got 429 for 3,872 of 4,694 paths, and 400 ordinary clients for 153 of 1,309. |
| Cause | A half-closed connection looks disconnected, and was dropped after any wait for a permit. The timeout of 1 s was also too short for a full queue. |
| Fix | Such a path is dropped only after a wait of 300 ms, like a write, and its timeout is 3 s. Both loads then got no 429, in 1,615 and 1,453 requests. |
| Tests | `PathQueueTest.ShortPathOfAHalfClosedConnectionSurvivesABriefWait`, `PathQueueTest.ShortPathWaitsForOverOneSecond` |
| Cost | Abandoned paths can delay others by 300 ms. The reproduction of the earlier bug still answers 30 of 30, but runs for 19 to 23 s instead of 14 to 17 s. |

The permits also made `AbandonedPathsAreDroppedAndDoNotDelayShortOnes` hang: it waited for requests that had been dropped one step earlier. It now sends them one at a time.
