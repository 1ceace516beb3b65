# When a write is acknowledged

## The problem

Release 0.1.0 acknowledged a write at its own commit while at most 50,000 updates, none older than 500 ms, awaited
their epoch. That says nothing about the duration of the next epoch. On `price-regions` with 3M sites an update was
visible 3.6 s after its acknowledgement.

## Options

| Rule | Bound |
|---|---|
| Thresholds, as in 0.1.0 | None |
| Estimate: the thresholds, and the last epoch committed within 250 ms of its oldest update | None for the first slow epoch, which one cut can cause |
| **Epoch: a committed epoch covers the write** | By construction, together with [read leases](read-leases.md) |

All three were built into one binary, without leases. `LogOptions::acknowledges_before_epoch` keeps the early rule,
without its thresholds, for tests of the log alone.

## On one machine

Three nodes on 5 cores of a shared 32-core machine, 50,000 updates/s and 20,000 queries/s, runs of 8 to 15 s. Times
are ms. *Staleness* is the maximum that `bench/check_freshness.py` saw. These runs were not verified against Kruskal.

| `price-regions`, 3M sites, load average 13 to 17 | Lag p50; p99.9 | Acknowledgement p50 | Linearizable read p99.9 | Updates/s | Staleness |
|---|---|---|---|---|---|
| Thresholds | 1,581; 2,540 | 1,221 | 2,703 | 46,100 | 1,867 |
| Estimate | 1,786; 2,769 | 1,704 | 1,835 | 45,800 | 1,817 |
| Epoch | 1,737; 2,785 | 1,671 | 169 | 45,700 | 162 |

At load averages of 65 to 105 the same runs had median lags of 17.7, 3.7 and 7.9 s. The estimate then had a staleness of
2,798 ms and the epoch rule 945 ms. The thresholds had 2,237 ms on `tree-hits` at 100,000 updates/s.

| 1M sites, alternating runs, load average 39 to 103 | Thresholds | Epoch |
|---|---|---|
| `metro`: lag p50 | 46, 48, 19, 60 | 72, 53, 62, 83 |
| Lag p99.9 | 188, 134, 101, 166 | 253, 178, 160, 217 |
| Acknowledgement p50 | 15, 15, 10, 16 | 69, 48, 60, 78 |
| Linearizable read p50 | 38, 40, 10, 53 | 12, 10, 10, 12 |
| Lag p50 with both clusters at once on 8 cores | 21, 27, 24, 76 | 22, 37, 26, 160 |
| `tree-hits`: lag p99.9 | 827, 2,863, 750 | 2,032, 1,434, 471 |
| Linearizable read p50 | 1,401, 848, 872 | 10, 12, 11 |
| Staleness | 826, 1,828, 758 | 209, 190, 81 |
| Updates/s in an overload: `metro`; `tree-hits` | 257,000; 60,000 | 307,000; 69,000 |

The median lag of `metro` was higher with the epoch rule in all eight pairs. That difference vanished when the machine was less busy:

| 1M sites, alternating runs, load average 13 to 43 | Thresholds | Epoch |
|---|---|---|
| `metro`, 5,000 queries/s: lag p50 | 9, 9, 9, 9, 8, 9 | 10, 10, 9, 9, 7, 8 |
| Lag p99.9 | 65, 52, 94, 83, 47, 52 | 67, 57, 113, 73, 66, 89 |
| Acknowledgement p50 | 5 to 6 | 7 to 10 |
| `tree-hits`: lag p50 | 176, 165 | 171, 194 |
| Lag p99.9 | 483, 627 | 401, 430 |
| Acknowledgement p50 | 14, 13 | 165, 179 |

The p99.9 of `metro` is still higher in five of six pairs. The cause is not known. [On an idle machine](release-comparison.md) it was higher
than the release's in two of three pairs, by less than the runs vary.

## The window of 32 requests

In the simulator, one session sent a request every 5 ms for 10 s, and searches had a fixed cost. Lag p50; p99.9, in ms:

| Mean epoch | Early acknowledgement | Epoch | Epoch, requests spread |
|---|---|---|---|
| 14 | 26; 38 | 26; 45 | 26; 45 |
| 26 | 44; 76 | 44; 97 | 44; 97 |
| 45 | 74; 128 | 75; 185 | 74; 184 |
| 240 | 363; 489 | 525; 648 | 378; 581 |
| 480 | 722; 969 | 1,109; 1,441 | 746; 1,369 |

A request is pending for up to two epochs, so the window is full once an epoch takes 80 ms. The updates that then wait in
the client miss an epoch. `bench` now keeps its requests a twentieth of the oldest one's age apart, which restores the
median. On the loaded machine that gain was within the noise: `tree-hits` had a p99.9 of 1,335, 1,319 and 741 ms, in verified
runs, and of 326 and 350 ms when the machine was less busy. The higher p99.9 of the simulated short epochs is one epoch of one seed, and is unexplained.

## The choice

Only the epoch rule keeps the promise. It also removes two thresholds, and linearizable reads no longer wait for an epoch.
Its costs:

- An acknowledgement takes as long as the lag, and a coordinator's failover stalls writes for its 250 to 300 ms.
- Clients with an attempt timeout of 300 or 400 ms resend writes once epochs take half of that.
- A write without a session gets `504` if its epoch has not committed after 4.5 s.

`FailoverLagTest` found a further one: 565 ms instead of at most 380. A dead node delayed a write's epoch, and only then did the
read of that write discover the same node. A gateway now monitors the replica of its next read while it has writes.

A new leader's read index still covers the whole log that it inherits, because a log of 0.1.0 can end with acknowledged writes
that no epoch covers.
