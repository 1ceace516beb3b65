# Twelve statements of the documents contradicted others

**Found by** a comparison of the documents (a model). Three had at first been settled by taking the weaker statement. A developer (a model) went through all again, to fix the code
wherever it broke the stronger one.

## "With `min_version`, one replica answers alone"

**Symptom.** At an isolated node, a query with site names, or with `names=true`, got 503 unless an earlier request at that node had used the same names.

**Cause.** Only the log held all names, and gateways fetched them on demand.

**Fix.** The reply to a report has the size of the leader's list, and a gateway with a shorter copy fetches the rest, one page at a time.

**Test.** `test_isolated_node_resolves_names_that_it_has_not_been_asked_for`.

**Cost.** Every such gateway holds all names, at most 8 MiB and their index, and the leader sends them once to each. The time was not measured.

| Still needs other nodes | Why |
|---|---|
| Links outside the tree, tolerances and no-ops | They depend on all links, of which a forest replica has a tenth. The full graph is meant to exceed one machine. Details of tree links need no slot. |
| An unknown name | Only the leader knows that it is absent. The query fails either way, with 503 instead of 400. |
| A name from the last second before the partition | The copy follows the reports. To close that gap, names would have to be part of every forest checkpoint, a new stored format. |
| Any new name at a node without a forest replica, above 64 nodes | 1,000 copies would take 8 GB from the leader. The forest node itself answers. |

## "`disk_full` only if no log majority has the space"

**Symptom.** A nearly full member that had won an election answered `disk_full` until its next tick, at which it stepped down. The simulated log showed it; it was not run on processes.

**Cause.** Admission and the step-down judged the leader's disk separately.

**Fix.** A leader that expects to step down redirects requests, so that they wait for its successor.
Stepping down at once was rejected: if only that member
can win elections, its short terms still commit the deltas that free its disk.

**Test.** `FaultTest.NearlyFullLeaderRefusesNoWriteForSpaceThatTheOthersHave`. **Cost:** none is known.

## "No promise depends on clocks agreeing"

A restore, and a forced recovery, must choose versions above all that the lost history has assigned. No fix is possible without a clock. Restore one backup twice, to new
machines, with any number of writes after the first restore. Both start from the same bytes, and nothing of the first survives to tell the second. Any rule without a clock gives both the same base version.

| Rejected | Why |
|---|---|
| A fixed skip | Two recoveries from the same state get the same versions, even with correct clocks |
| A random base version | Reuse becomes unlikely, but half of the second restores go below the first, so versions decrease even with correct clocks |
| The clock, but at least a fixed skip | The versions then run ahead of the clock, and a restore in that time goes below them, even with correct clocks |

A clock that is behind the known versions is noticed: a restore refuses it, and a forced recovery skips 2^40. An operator who knows better passes `--base-version`.

A forced recovery also [compares times](../docs/formats.md#earlier-releases), to tell commits that it was meant to drop from those that a live majority made afterwards. No message passed between
the two sides, so nothing but a clock can order these events. guarantees.md had omitted this use.

## The other nine

| Stronger statement | State |
|---|---|
| Only a forced recovery reuses versions | It [no longer does](bug-force-reuses-versions.md). The other cases are the clock above, and the two that [look like an ordinary restart](../docs/guarantees.md#fault-model). |
| A retry always returns the original versions | That needs a table without a bound. A later retry is refused, and never applied again. The README refers to the limits. |
| `cluster init` waits 300 s | The code does; cli.md was wrong. |
| Unused fields of an update | The code accepts null and empty in JSON, and a repeated link in CSV. All three documents say so. |
| 64-bit versions and sequences; names of 255 bytes | The code has these limits. The OpenAPI schema describes the subset that generated clients handle, and says so. |
| The only 5xx are 503 and 504 | 500 is reserved for defects, and fails the history checker. |
| A million links are a bulk run | python.md has the code's second condition. It affects only the speed. |
| The memory alert precedes the refusal | [Fixed](bug-memory-alert-follows-refusal.md). |
| `plan` covers the measured peaks | The peak of 332 bytes per site includes the fixed memory, and fits into the machine that `plan` asks for ([operations.md](../docs/operations.md#resizing)). |
