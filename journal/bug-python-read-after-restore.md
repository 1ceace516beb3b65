# The default Python client did not notice that a restore lost its write

**Found by** a review of the restore (a model), and reproduced by an independent tester (a model): after a restore, `is_in_tree` of an
acknowledged link was false, at a higher version and without an error.

**Cause.** Linearizable reads and writes carry no version, and a restored cluster's versions exceed every old one. The answer raised the
floor past the lost range, so no later read could notice.

**Fix.** Every response names its cluster in `Spantree-Cluster-Id`. When that changes, the client reads once with its floor as `min_version`,
before it accepts an answer or writes in a new session. That also keeps a running client from writing to an empty cluster that is about to
be restored. A request parameter for the floor was the alternative; it needs a change to every handler, and older nodes refuse it.

**Test.** `test_backup.py::test_clients_report_a_lost_version_floor`, which also checks that a covered floor keeps working.

**Cost.** At most 43 bytes per response, and one read for a client that starts with `min_version`.
