# Deletes and reprices used up the limit on pending puts

| | |
|---|---|
| Found by | A model, by reading; it was then reproduced in the simulator. |
| Symptom | While 240,000 deletes and reprices awaited their epoch, a node of 4 GiB with little free memory made the log refuse every put with 429. |
| Cause | The limit was a version, so each update counted as a link between two new sites. |
| Fix | The leader counts the puts of each request, and compares those after each replica's accounted version with that replica's budget. Updates of earlier terms still count as puts. |
| Test | `PutLimitTest.DeletesAndRepricesUseNoneOfTheLimit`, `PutAdmissionTest` |
| Cost | The leader reads the operation column of each request, and keeps up to 4 MiB of counts. |
