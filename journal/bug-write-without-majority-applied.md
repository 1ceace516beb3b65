# A write just after the loss of the majority is not refused (open)

**Found by** an independent tester of the request record (a model).

**Symptom.** Both followers are paused, and 100 ms later the leader gets a write. It answers 504, and the write applies once they resume.
From about 0.5 s after the fault, writes get 503 and never apply. No acknowledged write is affected.

**Cause.** The leader appends until its quorum check deposes it, after 450 ms.

**No complete fix exists.** A leader that has sent an entry and hears nothing cannot tell lost requests from lost replies. In the second
case a majority holds the entry, and can commit it without that leader. So a bounded answer to a write whose majority is lost after the
entry was sent must be "unknown". A session makes the retry of that write exact.

**The remainder can be fixed, but was not attempted.** The leader could hold each write until a confirmation round that starts after its
arrival is complete. Only a fault within that round trip, or after it, would then give 504. That adds a round trip to every write, and
changes every fault test that relies on an entry which only an isolated leader holds.

**Test.** `test_write_just_after_the_loss_of_the_majority_is_refused`, expected to fail.
