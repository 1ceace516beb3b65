# Deletes and reprices used up the limit on pending puts

| | |
|---|---|
| Found by | A model, by reading; it was then reproduced in the simulator. |
| Symptom | While 240,000 deletes and reprices awaited their epoch, a node of 4 GiB with little free memory made the log refuse every put with 429. |
| Cause | The limit was a version, so each update counted as a link between two new sites. |
| Fix | The leader counts the puts of each request, and compares those after each replica's accounted version with that replica's budget. Updates of earlier terms still count as puts. |
| Test | `PutLimitTest.DeletesAndRepricesUseNoneOfTheLimit`, `PutAdmissionTest` |
| Cost | The leader reads the operation column of each request, and keeps up to 4 MiB of counts. On three loaded nodes of 16 GB, in three alternating runs, 2 million puts took 3.8 to 6.9 s (d7e3101: 4.5 to 7.6 s), and 6 million reprices 8.2 to 9.8 s (8.8 to 10.0 s). |
