# The C++ client's failed write could apply after its next write

**Found by** the developer (a model), by reading the C++ client for the ordering bugs that a tester had found in the Python client.

**Symptom.** A write failed with `OUTCOME_UNKNOWN`, and the caller's next write was acknowledged in a new session. The old session
stayed open, so a stalled node could still deliver the first write, which then overwrote the second.

**Cause.** `WriteSession` forgot the old session when it opened the next one.

**Fix.** `WriteSession::ReplaceSession` closes the previous session first. If that fails, the new write fails without being sent.

**Test.** `ClientTest.EndsTheSessionOfAFailedWriteBeforeTheNextWrite`.

**Cost.** One more request before the first write after a failure. Not measured.
