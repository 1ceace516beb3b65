# Healing without an operator

## Problem

Three faults needed a person. Each new leader restarted the replacement timeout, so a dead replica held the log for as long as leaders
changed once a minute. A reachable replica that never caught up held it for ever. And a corrupt file was found only by the restart that needed it.

Only the scrub is in the product as described here. The outage table and the catch-up timeout of the next two sections are in commit 2e6505c.
They lost to `OutageTable`, `ProgressMonitor` and `RestartMonitor`, which had been built meanwhile and also cover a restart of all members and
crash loops. Those do not replace a replica that progresses, but more slowly than the log.

## The timeout across leaders

| Option | Verdict |
|---|---|
| Store the start of each outage in the cluster map | Survives a restart of all members. But each outage, however short, would cost two revisions, which void all claims and reach every node. |
| Every member probes every node | 999 peers per member. |
| **The leader sends the durations to the other members** | Chosen: one small message per member and report interval. Durations need no common clock. |

An inherited outage counts only from the third interval of a term. Otherwise a node that returned during the election would lose its replicas at once.

## A replica that never catches up

A fixed timeout repeats the fault of a snapshot transfer that outlasts its timeout again and again. Watching for progress instead misses a
replica that progresses more slowly than the log. So the timeout grows with the replica's size, and doubles per attempt if there is no substitute.
With a substitute it does not double, because each attempt holds the log back.

The planner returns a replica to its home node as soon as that node is healthy, and a stuck node looks healthy once it holds nothing. Hence the backoff.

## The scrub

A corrupt checkpoint is rewritten from memory, which needs no peer. For the log, the existing repair restarts the member, which then does not vote.
Doing that on discovery would turn one flipped bit into an outage whenever another member is down, and would stop a sole member for good,
although a truncation might have removed the record. So members repair in turns, and only while all are current:
the leader sends a `RepairPermit` to one voter every fourth report interval, if every voter is active and none is stalled.

The scrub does not read the sync marker after a segment's last entry.

## What was merged

The sections above describe the branch that ends at 2e6505c. Only its scrub was merged. Meanwhile the main line had solved the first two faults
with `OutageTable`, `ProgressMonitor` and `RestartMonitor`. Those also cover a restart of all members and a crash loop, which the branch's
catch-up timeout and backoff do not, so the branch's mechanism was deleted.

The scrub now also checks that each block of a slot's checkpoint has only that slot's links, as a load does.
