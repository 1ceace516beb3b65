# A superseded import advised an unconditional rerun after a signal

**Found by** an independent tester of the clients (a model).

**Symptom.** After SIGTERM, an import advised running the same command to resume, although another run had completed the file, which then starts at row 1.

**Cause.** [The warning](bug-superseded-import-advises-rerun.md) depended on the error of a request, and an interrupted run sends none.

**Fix.** Every run of a job that reports stored rows prints it. A request at exit would still miss a run that starts later.

**Test.** `test_superseded_run_also_warns_after_a_signal`.

**Cost.** A longer message.
