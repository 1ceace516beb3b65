# The Python and C++ clients made reads local without being asked

| | |
|---|---|
| Found by | A model that compared the documents of 0.2.0 |
| Symptom | The README promises that a read includes every acknowledged write unless it asks for `consistency=local`. A Python read with `min_version`, and every C++ read after the first, could lack another client's write. The pages of those clients said so. |
| Cause | When `min_version` stopped making HTTP reads and commands local, both libraries kept their old defaults. |
| Fix | Both are linearizable unless the caller selects local reads. |
| Rejected | Falling back to a local read without a majority. It keeps such programs running in a partition, but that is exactly when their answer is stale. |
| Cost | Those reads now take a round of the log's leader, and are refused without its majority. A program that relied on the old default in a partition must pass `consistency`, which 0.2.0 accepts too. |
| Tests | `test_min_version_alone_gives_no_stale_answer`, `ClientTest.ReadsWithAFloorAreLocalOnlyOnRequest` |

The same comparison found two more pairs of statements. Neither needed a change of code.

| Statements | Result |
|---|---|
| `memory_full` means "retry", but is permanent on a node that is too small | No retry can make an atomic request fit. The table of errors now names `is_size_refusal`, on which the clients halve their batches. |
| An import resumes "at any time", but only 16,384 counts are kept | The table must be bounded. An older import is refused, and never applied twice. |
| A rerun of `apply --atomic` applies the file once, but demands `--resume` after other writes | The command cannot tell a retry from the wish to apply the file again, and skipping it unasked would drop that write. The manual now says to retry with `--resume` (`test_atomic_file_is_applied_once_by_a_rerun_after_other_writes`). |
