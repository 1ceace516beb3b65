# A bulk run was never committed

Seed 57100369 of `--bulk` failed at 02b1a6a: every slot had staged the run and the forest was built, but no delta followed.

`BulkCommitter` repeats its request on a timer. When the timer found no request due, it took the slots for complete and set no further timer.
In that seed the node's clock slowed down while the timer was pending, so it fired before the deadline. A node's real timers and deadlines use one clock,
so this is not known to happen outside the simulator.

The timer now ends only when all slots are staged. The other users of `ScatterGather` already set their timers from its deadline after each event.
`BulkRunTest.CommitsAlthoughTheClocksSlowDownWhileItAwaitsASlot` fails without the change.
