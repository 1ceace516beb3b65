# The backlog limit

The log refused writes while over 1,000,000 updates awaited their epoch. That constant was wrong in both directions.

- Simulator seed 87908 at af89266 had one request per epoch, which drained 70 updates/s. The backlog of 55 s of faults
  was not visible 30 s later.
- The 40M-site graph at 500,000 updates/s has a lag of up to 4 s, so it needed `--max-backlog-updates 4000000`.

| Option | Objection, by reasoning |
|---|---|
| A multiple of the epoch limit | The log does not know the graph's size, which scales that limit, and equal epochs take several times as long on slower machines |
| Refuse while the oldest waiting update is older than 5 s | A burst is admitted whole before it ages: 4M updates are 40 s at 100,000 updates/s |
| **As many updates as the epochs of the last 8 s have covered** | After idleness, a stall or an election, nothing is measured |

The last was chosen, with a lower bound of five times `--max-epoch-updates` for its weak case. That is the former 1,000,000 by default,
so no default cluster refuses earlier than before. `--max-backlog-updates` remains as the bound on memory.

`BacklogOfALongOverloadDrainsWithinSeconds` overloads small epochs for 40 s. Twelve seconds later 18,057 updates waited
with the constant, and none with this limit.

The cost: an overloaded cluster that drains 325,000 updates/s now holds 8 s of unacknowledged writes instead of 3 s.
Linearizable reads wait for that backlog after an election.

Review found a second cost. A forest replica counted the backlog against its 96 MiB of history, and 3M puts fill that.
An overload then left two epochs, so a shard three epochs behind reloaded its slot, and such a watch ended. The backlog now
counts up to a third of the limit, which is what the former 1,000,000 updates took. This was shown by a unit test, not on machines.

Both the 8 s and the lower bound exceeded the write timeout, so [the limit is now lower](bug-overload-times-out-writes.md).
