# A callback could stop a batch writer for good

**Found by** an independent tester of the clients (a model). A done-callback called `sys.exit`; `flush()` then blocked forever.

**Cause.** `Future` catches only `Exception` around callbacks, so `SystemExit` ended the sending thread while the queue still counted
on it. A callback that waited for a later result blocked that thread too, which the documentation admitted.

**Fix.** Every exception of a callback is logged, and a wait in the batch's own sending thread raises `RuntimeError`.

**Test.** `test_python_order.py::test_callback_cannot_stop_the_sending_thread`. **Cost.** None.
