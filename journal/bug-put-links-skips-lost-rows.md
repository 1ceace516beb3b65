# `put_links` succeeded although a forced recovery had lost some of its rows

| | |
|---|---|
| Found by | An independent tester of forced recoveries (a model) |
| Symptom | A bulk `put_links` reported 1,000,000 rows, the tree had 700,000, and no later call reported the loss. |
| Cause | The client repeated a request that got `session_expired` in a new session. Staged versions do not raise the version floor, so no check covered them. A call without a bulk run also succeeded; only the next call failed. |
| Fix | Before a call returns, it reads at the version before each gap between its requests. With `history_truncated`, `WriteError` counts the acknowledged rows in `unknown_count`. |
| Tests | `test_put_links_reports_its_lost_request`. The tester's script got `history_truncated` in both runs after the fix. |
| Cost | One read for each gap of a million versions. A bulk call also fails after a forced recovery that has lost nothing, as `import` does, since staged versions are always in the lost range. |
