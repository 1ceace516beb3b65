# The Python client's write order depended on callbacks

**Found by** an independent tester of the clients (a model). Both forms came from the [fix of the write order](bug-python-write-order.md).

**Symptoms.** `apply_updates` blocked for ever if its caller held a lock that a done-callback takes. And with two threads whose callbacks
wrote, about 50 of 200 updates were never sent; the `RuntimeError` was only logged.

**Cause.** A thread that changes to another writer waits for its earlier submissions, but the sending thread runs callbacks between requests.
So the wait depended on user code. The guard against cycles took any two overlapping waits for one.

**Fix.** The waiting thread has the pending batches sent by a temporary thread, which runs no callback. A lock keeps one request in flight.
Callbacks still run in order in the sending thread. The guard is gone.

A second tester (a model) found the same cycle in the backpressure: a batch reader and a batch writer whose callbacks filled each other's queue blocked
for ever. A callback that finds a full queue now has it sent in the same way. Other threads still wait for the callbacks, which bounds the memory.

**Rejected.** A separate thread for all callbacks: slow callbacks would no longer slow the submitter, so memory would grow, and fewer of them
would have run when `flush()` returns.

**Tests.** `test_python_order.py`: the four tests that follow `hold_requests`. The first of them replaces one that expected the `RuntimeError`.

**Cost.** One thread start per change of writer with pending updates. Not measured.
