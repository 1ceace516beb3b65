# Five defects of nodes with too little memory

**Found by** an independent tester (a model), who filled nodes of 100 MiB to 4 GiB with requests of the default size.

## A full node refused small connecting subtrees

**Cause.** The reservation followed the size of the tree. On a full node of 400 MiB, a result of 5,000 links needed 119 MiB, and got `503 memory_full`.

**Fix.** After a refusal, the search runs within the 64 MiB that a full node grants. Only a larger result is refused.

**Test.** `test_full_node_answers_a_connecting_subtree_by_the_size_of_its_result`.

## A serving replica stopped before puts were refused

**Cause.** The admission of puts counted 150 bytes per site, and the check that stops an outgrown replica 200. A node of 1,500 MiB beside one of 16 GiB stopped its replica
at 7.4M sites, and one of 3,072 MiB at 15.6M, while the import continued.

**Rejected fix.** With 150 bytes and the reserve for an epoch in that check, the replica kept serving, but the node of 3,072 MiB peaked at 2,732, 3,065 and 3,088 MiB.
Two equal nodes of that size peaked at 2,523 to 2,905 MiB.

**Fix.** While a larger node serves the forest, the admission counts 200 bytes too.

**Test.** `test_puts_are_refused_before_a_serving_forest_replica_is_stopped`.

## An outgrown replica exceeded its limit before it stopped

**Cause.** It checked its memory between the steps of its replay, and those follow the epochs of the larger node. With requests of 100,000 puts or a bulk run, nodes of 60, 100 and 200 MiB peaked at
79, 104 and 210 to 228 MiB. A node that downloads an oversized checkpoint stayed within its limit.

| Option | Outcome |
|---|---|
| Reserve two sites for each put that is read | Not built: it would stop replicas of dense graphs that fit |
| Count the new sites of each delta first | Not built: a bulk run has no such delta, and decoding takes memory too |
| Learn the serving replicas' site count from the reply to a report | Built. A starting replica has that reply before it loads anything. |

After a pause the first read of the log can overtake that reply. So a smaller node that has lost contact with the log applies nothing until a later report is answered.
That delays its catch-up by about one report interval. Nodes of equal size do not wait. The check covers the graph's sites, not the temporary memory of the missed epochs.

**Test.** `test_small_forest_node_stays_within_its_limit_while_it_replays_large_epochs`. Before, its node of 60 MiB peaked at up to 80 MiB, after a kill and after a pause.

## `apply` repeated a batch that cannot fit

A full node of 400 MiB takes 72,000 to 86,000 deletes or reprices at once, and the default batch has 100,000. The client retried `memory_full`, which is often temporary,
for 600 s. Python and what-ifs did the same with a request of any size.

| Option | Outcome |
|---|---|
| Divide the refused batch | Not built: earlier releases document each batch of 100,000 rows as atomic |
| Fail at the first refusal | Not built: a report from during an epoch [understates the free memory](bug-write-queue-false-memory-full.md) |
| A short timeout for every `memory_full` | Not built: an import would no longer wait while an operator adds memory to a full node |
| A timeout of 5 s if the node asks for a smaller request | Built, in both clients. It replaces the C++ client's rule for writes beyond a batch. The clients recognize the message, which earlier nodes send too. |

The first form failed an import beside a dead small node, whose budget counts for 10 s after its last report. That refusal is now a `429`.

**Test.** `test_batch_that_cannot_fit_fails_long_before_the_timeout`.

## An idle node called itself overloaded by a what-if

A what-if of 1,000,000 updates got `503 memory_full` at 800 MiB, `429` at 1,000 MiB, and its answer at 1,200 MiB. The account did not know which reservations
belong to one request, so it took that of the body for another's.

**Fix.** The what-if carries the size of that reservation to the query service.

**Test.** `test_idle_node_says_that_it_is_too_small_for_a_what_if`.

## An import timed out just after it had progressed

An import with `--timeout 5` beside a nearly full forest node failed with "further puts might not fit into the memory of a replica". The first guess was that puts
had stayed uncounted for 5 s. The times of the log's entries showed otherwise:

| Time | Event |
|---|---|
| 8.60 s | The epoch of version 2,800,000 commits. By 9.5 s the node is recorded as full. |
| 13.83 s | One more request is appended, so the node has room again, probably after the rebuild that starts after 3 idle seconds. |
| 13.96 s | Its epoch commits, and the client gets the acknowledgement. |

Between the last two events, the next pipelined request got the ordinary `429` for pending puts. The client's timeout still counted from the first refusal of the full
node, and it did not revoke the failure when the acknowledgement arrived. One of five other runs had the same late request, after 4.7 s and thus within the timeout.

**Fix.** The acknowledgement of an earlier write revokes an expired timeout. Each refusal of `PutAdmission` names the limiting node, and a silent replica has its own message.

**Tests.** `AcknowledgementOfAnEarlierWriteRestartsAnExpiredRetryTimeout`, `EachRefusalNamesTheLimitingNode`.
