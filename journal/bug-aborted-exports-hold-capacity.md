# Closed exports made a running one fail

**Found by** an independent tester of the clients (a model).

**Symptom.** After three exports had been closed early, a fifth ended a fourth, whose reader had paused for 8 s.

**Cause.** A closed export kept its entry at the replica for 300 s, and a full table evicted every idle entry.

**Fix.** The node cancels an export that ends early. A full table evicts only the entry that has been idle longest, which also covers a lost cancellation.

**Test.** `export_capacity_test.cc`, `ClosedExportIsCancelled`.

**Cost.** One message per closed export.
