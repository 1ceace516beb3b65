# Limits and fuzzing

## What one client could exhaust

The server limited connections, bodies and buffered bytes. Reading it again with one hostile client in mind found:

| Gap | Now |
|---|---|
| Each connection above the limit lingered for 2 s to deliver its 429, without a bound on their number | At most 64 linger |
| Beast 1.81 applies `header_limit` to each call of `put`, so a header sent one field per packet had no limit | The parser gets the header in one piece |
| Chunk extensions and trailers grew the read buffer without a limit | The buffer has a maximum size |
| A query takes 17 bytes in a request and about 200 as a result with its text, and results were not counted | Handlers reserve memory for their results |
| Streams had no count limit, no write timeout and no accounting | All three |
| One client could take a whole limit | Three quarters per IP address |

One node with 240,000 links and one HTTP thread. One client opens all connections, sends one request on each and
reads nothing for 8 s; then another client reads the total. The node's peak was 130 MiB before. One run each:

| Connections and request | Peak MiB | The other client |
|---|---|---|
| 6,000 idle (3,165 descriptors at most) | 136 | 0.02 s |
| 3,000 paths of 240,000 links | 335 | 0.01 s |
| 3,000 requests for 10,000 links' details | 705 | 0.01 s |
| 1,000 batches of 100,000 queries | 488 | 0.02 s |
| 1,000 batches of 100,000 updates, of which 247 were applied | 772 | 0.02 s |
| 3,000 watches from version 0 | 361 | 0.01 s |
| 3,000 exports | 154 | 0.01 s |
| 3,000 times 200 pipelined status requests | 181 | 0.96 s |

The peak exceeds the 256 MiB of buffered bytes, which do not include what the services hold for admitted requests.

## Fuzzing

Generators replace a seed corpus, so no input files are stored, and the same targets run in the normal tests with
seeded mutations. A mutation almost never passes a checksum, so the decoders behind one have targets of their own.

| Target | Finding | Fix |
|---|---|---|
| `csv_sites` | A name that is not UTF-8 made the GeoJSON export invalid JSON | It is refused, like a site name |
| `backup_manifest` | libFuzzer forged the checksum, which is compared as text. A missing field then gave only "out of range" | The error names the file; a slot count of 0 is refused too |
| `certificate`, `delta`, `splice`, `fragments` | A count was allocated before it was compared with the input size | `ColumnReader::ReadCount` |
| `splice`, `fragments` | Lengths that wrap around gave unsorted steps and a segmentation fault | Lengths, ranks and bounds are checked |

The last two need a faulty or hostile member of the cluster. One failure of `json_responses` was the target's own:
it put two different totals into one batch. With 60 s per target, 11.7M inputs found nothing in the other 20 targets.

`Forest::Restore` still trusts the tour positions in blocks whose checksums match. Validating them would take a
further pass with random access over every site at each restart, against an attacker who can already write the data
directory. Its target is therefore a round trip of arbitrary graphs.
