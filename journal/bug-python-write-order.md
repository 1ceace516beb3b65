# An earlier write of the Python client overwrote a later one

**Found by** an independent tester of the clients (a model), in three forms:

| Trigger | Cause |
|---|---|
| Ctrl-C during a write that waits at a stalled node | `SessionPool.send_write` gave up a session only on `SpantreeError`, so nothing ever closed it. |
| A timeout, in a client that threads had shared | Abandoned sessions were closed only when a new one had to be opened, and forgotten if that failed. |
| Ctrl-C in `submit_update` | The queue recorded its thread after `Thread.start`, so the next submission started a second one. |

In each, a reprice applied after a later, acknowledged one.

**Fix.** A session is registered before its request is sent, and removed only by its acknowledgement. A lock that the call holds
tells a running request from an abandoned one: an exception handler can be interrupted too, the release of a `with` lock cannot.
Each write first closes all abandoned sessions, within its own timeout, and otherwise fails with nothing stored. Forks and pickles
inherit the list. A sending thread ends at once unless the queue has recorded it, and a batch is appended with its first item.

The same kind, found by reading: updates that are pending in a batch writer, as after an interrupted `flush()`, could apply after
a direct write or one through another batch writer. `WriteOrder` makes a thread wait for its previous queue when it changes to another.

**Failed attempt.** With the thread check alone, the tester's script ended after 35 s with `RuntimeError: release unlocked lock`:
`Thread.start` and `Future.result` wait on a `threading.Condition`, whose Python code is not safe against `KeyboardInterrupt`.
Another thread now calls `start`, and batches use `SimpleQueue`. Three runs of 60 s then passed, with 2,851 to 3,017 interrupts each.

**Tests.** `tests/integration/test_python_order.py`: the first four. One raises `KeyboardInterrupt` at every call and return of a submission.

**Cost.** One request more after a failed write. A thread that alternates between two batch writers waits for a round trip at each change.

**An independent tester of this fix (a model)** found three gaps. A request that succeeded between the copy of the list and the test of its lock
looked abandoned, so another thread closed a live session; the entry is now checked again. A direct write in a callback skipped the wait. And a copy that was made before the failed call cannot know of it: copies share no state, so they
are separate clients from then on, and the manual says so.
