# `/v1/no-ops` refused retained versions after a restart

- **Found by** an independent tester of the core (a model).
- **Symptom:** with the forest's checkpoint at version 200 and an older one of a slot, version 201 got 410 after a restart.
- **Cause:** a slot records no-ops by their index in a batch, and a loading slot applies the log as one large batch.
  `FindNoOpVersions` could only count from a batch's start, so it refused every batch that starts before the forest's history.
- **Fix:** a batch carries its update count, and such a batch is counted from its end. A forest replica that has not reached
  the end yet answers `unavailable`, which the gateway retries.
- **Test:** `tests/cluster/no_op_versions_test.cc`.
- **Cost:** one field in a peer message.
