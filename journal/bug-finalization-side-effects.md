# A leftover file finalized an upgrade, and a finalization froze a node

**Found by** an independent reviewer and a tester of the operator's tools (models), on real processes. `tests/regression/test_finalization.py` has a test for each row.

| Symptom | Cause | Fix |
|---|---|---|
| A node joined with only the `identity` of an earlier, finalized cluster. All nodes of the previous program exited. | The node started with the file's version, and every message spreads that. | A directory without other files has no version. One that has lost only its membership keeps it, and asks to join as a program that supports no lower version, which the seeds of 0.2.0 refuse too. |
| `finalize-upgrade` froze a node whose disk hung, although it had answered reads. On a full disk it ended the node. | Each service stored the version on its own thread, before it handled the message. | The version rises in memory at once. The services' file systems store it before their next write (`WriteBarrier`), on the disk lane that would wait for that disk anyway. |
| A program that lacks the cluster's version refused a restore after it had started it, so the cluster answered 503. | For a backup of version 6 it sent no request before the first change. | It always asks first. `recover apply` likewise checks the plan's version for its first directory too. The program of 0.2.0 keeps the mistake, so the docs name the remedy. |

**Rejected.** Deferring the messages until a background write has stored the version. Every message has the new version, so the node would be cut off while its failure monitor still answered.

**Why the barrier suffices.** The stored version only has to keep an old program from files of the new formats. A node that crashes before its next write has no such file, and is like one that has missed the finalization.

**Cost.** Two atomic loads per write call. Not timed.
