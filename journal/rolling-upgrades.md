# Rolling upgrades

## Problem

The handshake required one exact protocol version, so every upgrade stopped all nodes. In a mixed cluster, `/healthz` blamed
the network and suggested a recovery. Only the log named the versions.

## Design

One number, the *protocol version*, covers messages and file formats. ("Cluster version" was taken: it is the metric for the
log's last update.) A program supports a range. The cluster map has the active version and each node's range.

| Question | Options | Choice |
|---|---|---|
| When does the version rise? | By itself once all nodes support it; after a delay; by a command | `spantree cluster finalize-upgrade`. An automatic rise ends the rollback at the moment when the last node is upgraded, which is when an operator starts to watch the new release. A delay is another timer. |
| Where is the range in the handshake? | A longer handshake; the lowest and highest version in the 8 bytes of the old field; the lowest and the number of higher ones | The last. For one version the bytes are unchanged, so the earlier releases log "protocol version is 6, expected 4" instead of a number near 2^35. |
| What keeps new data from an old program? | The active version in the handshake; two phases, of which the second waits until every node has stored the first; the active version in every message | Every message. See below. |
| What about a node that is down? | It blocks the rise; it counts with its last program | The last program. If it returns with an older one, the first message stops it. |
| What does a node do with a version that it lacks? | Ignore the map and the messages; exit | Exit. A leader that ignored the map would propose its older map over the committed one. |

The options that lost were rejected on paper, and not built.

- The handshake is not enough. It goes in one direction, and a connection outlives the rise. An old program that connects
  just before the rise would get new messages, and protobuf drops unknown fields silently.
- The map is not enough either. It reaches a node with the next report, while a new log entry or checkpoint can arrive at once.
  A crash in between leaves new data in a directory that an old program accepts.
- Two phases close that gap, but need every node to be up, another state in the map, and still a guard for old disks.

So the history stamp, which every message between members already has, carries the sender's active version. The receiver writes
a higher one to `identity` before its service sees the message. That blocks the services for one synced write per upgrade. The
field is absent for version 6, so today it costs no byte.

The same rule covers the recoveries. `spantree recover` and recovery elections needed no new state: any node that has stored the
version passes it on, and the leader returns it to the map. Elections, member changes and histories are unchanged, so the Spin
model is too. The only new behaviours are a refused admission and an exit, which the model has as a crash.

The finalization trusts the ranges in the map, and a restarted node updates its entry only after its start. So `/healthz` waits
for that entry. Without this, a finalization directly after a rollback could stop the rolled-back nodes.

## The second build

`tests/next_release` links the objects of `spantree` with one more file, and redirects six functions with the linker's `--wrap`.
That costs one compilation and one link, and the released program has no test code. Once version 7 is active, that build
encodes all log and cluster messages and all replica checkpoints so that `spantree` cannot read them. The tests search the files
and the traffic for the new encoding, before and after the finalization.

With the check of the stamp removed, an old program that had missed the finalization passed the new messages to its clients as
`internal` errors. Six further removals (the return to the map, the founders' version, the restore's check, the mismatch text,
the exit's announcement, the readiness condition) each failed a test. The last did so only after the test had been extended.

The mismatch was also checked by hand with the programs of 0.1.0, d7e3101 and 5f70cec: `/healthz` of one upgraded node of three
names both versions, and the cluster is ready once the others follow.

## The stall of a restart

`bench/time_rolling_upgrade.py` restarts each node with 1 s of downtime, under 50,000 `tree-hits` updates/s and 20,000
queries/s. It reports the longest write, with retries, of one client on each other node. All nodes shared one 32-core machine
at a raised priority, while other work kept its load average between 135 and 205.

The leader already handed over. The coordinator did not, so its stop cost the failure timeout of 250 ms. The first runs hid that,
with 140 to 200 ms: without downtime, the new boot id is noticed before the timeout.

Marking the coordinator's forest as not current would have moved that one job, but not the node's cell, relays or primaries.
Instead, a stopping node sets a flag in its messages and probe replies for 100 ms, and the failure monitors treat it as failed
at once. Every existing failover then runs while the node still works. A broadcast was not needed: whoever depends on the node
is probing it or hears from it.

| Longest write in ms, 500,000 sites; alternating runs | Log handover only | With the announcement |
|---|---|---|
| 3 nodes | 247, 262, 258 | 57, 94, 57 |
| 8 nodes | 300, 294, 280 | 130, 74, 96 |
| The finalization alone, in those runs | 23 to 87 | 24 to 75 |
| No change, in those runs | 26 to 97 | 26 to 83 |

With SIGKILL instead of SIGTERM, one run of 8 nodes had 348 ms.
Single runs with SIGTERM, at a load average of 120, had 183 ms for 5M sites on 3 nodes, and 292 ms for 500,000 sites on 24 nodes.
There one restart of 24 exceeded 130 ms, for an unknown cause. Separate machines and 64 nodes were not measured.

## Limits

- An old program on a directory that has missed the finalization starts, and can write files of its own version before the
  first message stops it. It cannot know earlier without waiting for its peers at every start.
- A node that cannot write `identity` exits at the rise.
- A new node with an empty directory, whose seeds run a release before 0.2.0, only sees that they do not answer. Their logs name the versions.
- The simulator runs one version. It covers the announcement of an exit, but no rise.
