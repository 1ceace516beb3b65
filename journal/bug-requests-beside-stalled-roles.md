# Writes and the status ignore two kinds of outage

**Found by** an independent tester of the request record (a model), on real processes.

**Symptoms.** While the log reaches no forest replica, a new write is stored and gets 504 instead of a refusal. And while the disks of the log's majority hang,
writes are refused, but the status says `available: true`.

**Open;** no fix has been tried. No write is lost or repeated.

**Tests.** `test_write_is_refused_without_a_forest_replica` and `test_status_is_unavailable_while_the_disks_of_the_majority_hang`, expected to fail.
