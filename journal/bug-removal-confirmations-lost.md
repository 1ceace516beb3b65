# An election after a removal discarded its confirmations

| | |
|---|---|
| Found by | An independent tester of node removal (a model) |
| Symptom | One of nine nodes was dead, and four were removed. The leader restarted as soon as `nodes remove --wait` returned. No node that joined later became established, so a restart of all nodes waited for the dead one, in 5 of 5 runs. Stopping 25 removed nodes at that moment did the same in 3 of 6. No write was lost. |
| Cause | The [confirmations](bug-removed-disk-counts-as-image.md#a-node-that-stops-just-before-its-removal) were only in the leader's memory, and the command returned before they had arrived. |
| Fix | The leader commits the lower `silent_removal_count`. It answers no admin request until each counted removal has a committed confirmation, or is 2 s old. Each of the two cases then passed 2 of 2 runs. |
| Test | `test_growth_after_removal_and_election_does_not_wait_for_a_dead_gateway` |
| Cost | Admin requests wait up to 2 s after the removal of a dead node, unless a majority stores it sooner. Confirmations can add map revisions. Neither was measured. |

## An election before the confirmation

| | |
|---|---|
| Found by | The test above. A removal that shrinks the log from five members to three can itself cause the election: 1 of 20 runs of the test's first version. |
| Cause | The map held a count, so a new leader could not tell whether it included a node, and ignored the confirmation. A leader also replied before it had committed a confirmation, and a node made only one call. |
| Fix | The map holds `silent_removal_ids`, and any leader deletes a confirmed id. It replies once that is committed, and the node repeats the call until then. A new leader also lets admin requests wait for the ids that it inherits. A count in an earlier build's map still counts, until a majority has stored that map. |
| Tests | The second case of the test above, formerly an expected failure; `ResizeTest.NewLeaderAcceptsTheConfirmationsOfEarlierRemovals`; `WitnessTableTest`. |
| Model | With `HAS_REMOVAL_CONFIRMATIONS`, a confirmation counts for every leader. One removal, one election and one disk image among four nodes have no violation in 86,524 states. `STORES_REMOVAL_BEFORE_CONFIRMING=0` loses an entry. |
| Cost | One field in the map, and peer protocol 4: an independent tester of this fix (a model) showed that a leader of the previous build ignored the field in a mixed cluster. A removed node exits later, by up to a report interval and a resend of 300 ms; the limit is still 2 s. While a removal is silent, admin requests wait for 2 s after each election. Not measured. |
| Limits | A node whose confirmation no leader commits within those 2 s counts like one that was removed while down, since nothing proves that it has stored its removal. So does a node of an earlier release. |
