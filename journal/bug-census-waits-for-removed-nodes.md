# A restart waited for nodes whose removal was complete

**Found by** an independent tester of the log (a model), on real processes.

**Symptom.** Three dead nodes of six are removed. The others crash as soon as the list lacks them, and after the restart wait for a removed node forever.

**Cause.** The census uses the stored map, which follows the commit by up to 500 ms. The list was answered from the committed one.

**Fix.** Nodes report the revision of their stored map, and the leader withholds the node list until a voter has stored the last removal. One suffices, since every voter answers the census and
passes its map on. Using the log's last map instead is unsafe: it may be a deposed leader's, and three old nodes would then be the whole cluster.

**Test.** `OneHistoryTest.RestartDoesNotWaitForNodesThatTheListHasOmitted`.

**Cost.** One field in reports. After a removal, requests for the node list wait for the next store and report, which are periodic. A crash before the list shows the removal still needs
an empty node at one removed address.
