# Only `consistency=local` selects a local read

**Problem.** `min_version` had two meanings: a lower bound, and the permission to skip the log's leader. So a parameter that reads as a constraint weakened the guarantee.
An independent tester (a model) saw `min_version=0` miss the client's own write in 1 of 900 reads of a healthy cluster, and in 3 of 3 runs with a partition.
Floors per connection and per node had only made it rarer ([the earlier fixes](bug-version-decrease-without-floor.md)).

**Decision.** Every read is linearizable unless it has `consistency=local`. A program that misses the upgrade step gets slower reads, and in a partition a 503 that names
the parameter, but never a wrong answer.

| Option | Why not |
|---|---|
| `session=` on reads, with its last version as the floor | An isolated node cannot look that version up |
| Fall back to a local read without a majority | That is the stale answer again |
| Read once at the maximum of the read index and `min_version` | A lost `min_version` is below the read index, so it would get 200 instead of 410 |
| Add the client's version to the request between nodes | It would save round trips at a node without a forest replica, but changes the peer protocol for a kind of read that no default sends |

So the HTTP layer composes the read from the gateway's two kinds: an empty linearizable batch, an empty local batch at `min_version`, and the read itself at the higher of their
versions. The second step waits for a future version and refuses a lost one, as a local read does. Without a majority the first step fails, so a lost version then gets 503.
Local reads and reads without parameters take the same steps as before.

**Cost.** `GET /v1/tree` from Python's `http.client`, with six nodes on one loaded machine; one run of 3,000 alternating requests of each kind, as median / p99 in µs:

| Node | Local | Linearizable | Linearizable with `min_version` |
|---|---|---|---|
| With a forest replica | 155 / 574 | 285 / 2,565 | 316 / 3,065 |
| Without one | 278 / 1,681 | 443 / 2,927 | 586 / 3,698 |

**Clients.** `spantree total --min-version 0` could miss the preceding `import`, since a command has no floor. That flag is now only a constraint, beside `--consistency`.
Python's `min_version=` and the initial floor of the C++ client still select a local read, unless `consistency` is set. Making them linearizable was tried and reverted:
it broke programs in a partition, and a client's floor already covers its own writes. The checks for lost versions and the load generator's queries are local too.

**Tests.** `ConsistencyTest`, `test_local_reads.py`, `test_version_does_not_decrease_for_a_client_that_passes_no_floor`, and the history checker's `linearizable_with_min_version`.
