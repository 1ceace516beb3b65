# One account for a node's memory

Puts were admitted by measured memory, but nothing else was. Request bodies, responses, the catch-up of a small forest node, requests of reprices and
restores could each take a node beyond its `--memory-limit`, and the repair after a lost zone could fill the survivors. All figures are from a shared,
loaded machine of 32 cores, and say nothing about speed.

## The account

`MemoryAccount` adds three things: the resident memory, the planned growth of the replicas' arrays, and the reservations that are not allocated yet.

| Option | Result |
|---|---|
| Declare every allocation, as TigerBeetle does | Not built. Protobuf, Beast and the standard containers allocate by themselves. |
| A queue for large bodies | [Tried earlier](bug-request-bodies-exceed-memory.md). A session's later requests held the memory that its first one waited for, and a slow upload held all of its size. |
| Measure, and reserve only what a client or a peer chooses | Chosen. A body reserves each 256 KiB as it arrives, and a refusal is immediate. |

A small reservation takes two atomic additions, from a guaranteed share. Only a larger one reads `/proc/self/statm`. One reservation of each kind may
overdraw by 64 MiB, because a full node must still serve deletes, exports and backups. The first version had one kind for all reads. A read that
reserves in the query service and then in the HTTP server would have needed the one overdraft twice, so they are two kinds.

Each idle or refused connection also kept a read buffer of 64 KiB, which for 900 connections is more than the margin of a small node. It is now freed.

## Requests of reprices on a full node

A node of 200 MiB was filled with tree links, and then applied about 800,000 reprices. Each row includes the changes above it.

| Change | Peak in MiB |
|---|---|
| None, with requests of 100,000 | 231 to 263 |
| malloc retains no free pages within about 100 MiB of the threshold | 195 to 214 |
| A request must fit into the reserve for an epoch and the free memory: 45,000 updates | 189 to 201 |
| No freed blocks are retained there either, and requests of 34,000 | 183 to 203 |
| A bulk run reserves what its slot needs afterwards | 166 to 177, in six runs |

The first guess was that the size of the request decides. By itself, 45,000 instead of 100,000 gave 210. The second was free pages, which explained
half. A trace then showed 217 MiB of required memory before the first reprice: the import had counted 100 bytes per staged put, and the only slot
needed 128 once it was loaded. So the node had lost most of its reserve.

Subtracting a node's excess from the size of a request was rejected without a trial. A report from during an epoch includes that epoch, so ordinary
batches would be refused at random on full nodes of any size.

A node releases its free pages only for a batch of 100,000 puts. So before the leader refuses a larger request, it has all nodes release theirs, and waits up to 2 s for their reports.

## Catch-up

A forest replica checks that its sites fit before it loads a checkpoint, and after each read of the log. If not, it stops while a node with more memory
serves, and then stalls until it is replaced. With no such node it continues, since a node that was restarted with a lower limit must still serve.
The test had required 800,000 sites in 60 MiB, which no forest can hold. It now requires the stop, the same peak, and the catch-up after a restart with more memory.

## Restores

The first attempt lent a restore the reserve for an epoch and the history on every node above 140 MiB. With 12 slots, nodes of 200 and 300 MiB then
peaked at 221 and 319 MiB: loading has a fixed cost of about 50 MiB. Now only what exceeds 256 MiB is lent. Without retained free pages, the node of 300 MiB peaked at 251.

## The repair after a lost zone

Nine nodes of 500 MiB with 4.5M links lost a zone of three. Puts were then refused for the remaining 60 s.

| Change | Result |
|---|---|
| Count the replicas that are assigned but not loaded; prefer nodes with headroom; move substitutes off full nodes | Still refused: no node had headroom, so the preference decided nothing. |
| Require a tenth of the limit, at most 110 MB, as headroom | Still refused. The plan read the forest service's report, which predated a slot that the node had just loaded. The full node then proved that capacity for its equals. |
| Use the higher of a node's two reports | No refusal. Four of six slot replicas were rebuilt. |

The cost is that a replica which would only just fit is not rebuilt. Its slot then keeps the log, as if no node had the memory.

## Slot replicas that are loading

A slot replica reserved its memory only once it was loaded. Until then just the leader's plan counted it, so puts, snapshots and reads could take that memory.
The node cannot know the size before it has a checkpoint. So the leader extrapolates the number of links from the serving replicas, and sends it with each reply to a report.
A replica reserves its share from its assignment on. While no replica serves, as after a restart of all nodes, there is no such number and no reservation.

## Still open

In one full test run, a full node of 200 MiB peaked at 203 MiB under requests of 34,000 reprices; six earlier runs had peaked at 166 to 177.
The memory of an epoch is an estimate that the admission compares with reports, and no reservation. `test_largest_reprice_requests_stay_within_a_small_memory_limit`
is therefore an expected failure again. Its refusal of 100,000 updates must still hold.

Three guesses at the cause were wrong. Each row has eight runs of that test's workload on an overloaded machine.

| Change | Peak in MiB |
|---|---|
| None | 171 to 202 |
| One malloc arena | 168 to 200 |
| A delta waits for an overdue rebuild, as in a replay | 173 to 198 |
| A delta waits for any rebuild | 175 to 197 |

The peak follows the number of links that the import was granted: at most 178 MiB with 360,000, and 184 to 198 with 420,000. Which allocation exceeds its estimate was unknown
until a [heap profile](bug-compaction-backlog-exceeds-memory.md) showed several. The test passes since that fix.
