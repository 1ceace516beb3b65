# An election after a removal discarded its confirmations

| | |
|---|---|
| Found by | An independent tester of node removal (a model) |
| Symptom | One of nine nodes was dead, and four were removed. The leader restarted as soon as `nodes remove --wait` returned. No node that joined later became established, so a restart of all nodes waited for the dead one, in 5 of 5 runs. Stopping 25 removed nodes at that moment did the same in 3 of 6. No write was lost. |
| Cause | The [confirmations](bug-removed-disk-counts-as-image.md#a-node-that-stops-just-before-its-removal) were only in the leader's memory, and the command returned before they had arrived. |
| Fix | The leader commits the lower `silent_removal_count`. It answers no admin request until each counted removal has a committed confirmation, or is 2 s old. Each of the two cases then passed 2 of 2 runs. |
| Test | `test_growth_after_removal_and_election_does_not_wait_for_a_dead_gateway` |
| Cost | Admin requests wait up to 2 s after the removal of a dead node, unless a majority stores it sooner. Confirmations can add map revisions. Neither was measured. |
| What remains | A leader ignores the confirmation of an earlier term's removal; this is the test's expected failure. The removal itself can cause the election, if it shrinks the log from five members to three: 1 of 20 runs of the test's first version. A node of an earlier release never confirms. |
| Why | The map holds a count, so a new leader cannot tell whether it includes a node, and subtracting one twice is unsafe. Storing the ids changes the map's format, and was not tried. |
