# Read leases

## The problem

During a drain of tree hits on 64 nodes, a read replica answered without an update that had been acknowledged 2.7 s
earlier. The forest thread withdrew its view once it had needed over 1 s to reach an epoch. It learned of epochs only between
its applies, and from a follower, while the HTTP threads went on answering from the last view.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Acknowledge once every replica has applied the epoch | The slowest replica delays all writes, and a dead one stalls them. |
| The forest thread gives each view an expiry time | A long apply expires a view that is still current, and it trusts a follower that may itself be behind. |
| The reply to a node's report carries the last epoch | With 1,000 nodes, reports are 1 to 2 s apart. |
| The gateway raises a version floor on a timer | It fails whenever that timer is late, as after a pause. |
| **The gateway turns read indexes into leases** | Chosen. |

A read index that was requested at time *t* covers every acknowledgement before *t*. A view at that version may answer until
*t* + 1.75 s. Each read compares the expiry time with the local clock, so no thread has to run for a view to expire.
It costs one clock reading per read, and four read indexes per second and forest node. Neither was measured by itself.

A partitioned node must keep answering, so a request without a reply after 1.25 s yields a lease for any version. That is the
one remaining assumption: in a healthy cluster, a read index takes less than 1.25 s.

## Tests

The simulator missed the fault because computation took no time there. `Runtime::RecordComputation` now keeps a simulated thread busy.
Without leases, `FreshnessTest` got a stale answer from a slow, a busy and a resumed replica in each of its seeds.
The drain has been [repeated](suspected-bugs.md) only with 64 processes on one machine and a smaller graph.
