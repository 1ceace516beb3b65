# A repeated creation left a second snapshot

**Found by** an independent tester (a model), whose proxy dropped the response to a creation.

**Symptom.** For 30 s the version had two snapshots, so the manual's release without an id got 409, and a renewal without an id extended both.

**Cause.** Each attempt got a random id, so the client could not tell its earlier attempts' snapshots from those of other clients.

**Fix.** The clients choose the upper 40 bits of the id (`id_prefix`). After a repeated creation they list the snapshots, and release the others with that prefix.

| Option | Outcome |
|---|---|
| The client chooses the whole id | Not built: two attempts can pin one id at two versions, and the cleanup of a failed attempt would end the acknowledged one |
| A later attempt replaces the earlier one on the node | Not built: a delayed first attempt would end the acknowledged snapshot |

**Cost.** None without a retry. An attempt that completes after the cleanup, or at a node of 0.2.0, still leaves a snapshot for 30 s.

**Test.** `test_snapshot_clients.py::test_creation_releases_the_snapshots_of_its_lost_responses`.
