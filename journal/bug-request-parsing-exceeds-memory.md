# Parsing a request took a node beyond its memory limit

| | |
|---|---|
| Found by | An independent tester (a model), by reading the parser. |
| Symptom | With a read token, one what-if of 240 MiB whose JSON string starts with `\n` took a node with a limit of 512 MiB to 737 MiB. 48 concurrent what-ifs with 240,000 checked names each took one with 256 MiB to 471 MiB. |
| Cause | A request reserved its body and 160 bytes per update. The JSON parser made two copies of an escaped text of any length, and the tables and lookups of site names had no reservation. |
| The same mistake elsewhere | `/v1/sites/add` reached 364 MiB of 256. A name that is not in NFC was recorded for lookup on each of its lines, which reached 694 MiB. Batches of queries held their lookups unreserved. The row count of a CSV body was too low if it started with `{`, mixed LF with CR, or encoded its line ends in UTF-7. A long CSV field was already bounded, in any encoding. |
| Fix | A JSON key, string or number has at most 64 KiB. A large body reserves 128 bytes per possible name and three times their text before it is parsed, and every other request does so before it waits for its lookups. Repeated ids are removed while they are collected. The row count uses the parser's choice of format, and its decoder. The two cases now peak at 257 and 126 MiB. |
| What failed | A branch-free loop for the line ends was not vectorized at `-O2`, and took as long as the two counts that it replaced: 58 to 113 ms for a million rows. `find` takes 8 to 11 ms. |
| Test | `tests/regression/test_parser_memory.py`. Its case `rows` also passes without the fix, since the reservation for its updates covered the names. |
| Cost | Requests with many names get 429 sooner: a node of 256 MiB admits two or three with 240,000 names at a time. With `names=true`, a text body reserves for two new names per row, even if they repeat. A body with `encoding` is decoded twice. |
