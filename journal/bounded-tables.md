# Sessions, jobs and site names that clients used up

Each of the log's three bounded tables refused new entries when it was full. 16,384 clients that wrote once blocked
new writers for 10 minutes. As many interrupted imports, or two refused requests with 250,000 names, did so for good.

## Sessions

A close request does not help against killed processes, so a full table also evicts. That is safe, because an id is
never reused. It only turns a late retry's original versions into a refusal. The options were reasoned, not measured:

| Option | Verdict |
|---|---|
| Least recently used, 16,384 sessions | 30 one-write clients per second would shorten everybody's retry window |
| Sessions with the fewest writes first | In a table of abandoned two-write sessions, new sessions evict each other |
| No eviction below a minimum age | A flood blocks new writers again |
| 65,536 sessions | A snapshot could reach 52 MB |
| A limit in bytes; the longest idle time per retained result first | Chosen. The worst case is about as large as before, and 110,000 one-write sessions fit |

The leader evicts 1/64 of the table per entry, so the write path maintains no index by age.

## Jobs

Forgetting a job would make a resumed import apply its rows again without an error. Exact tombstones only move the limit.
So evicted keys enter a Bloom filter of 1 MiB, and a match is refused until the user restarts the job. A key cannot leave
the filter, which would refuse a nightly `--job NAME` every night. So a finished job whose key matches stays, with count 0.

## Names

Validating before storing would not cover the leader's refusals: sequence, expiry, overload and memory. So a write carries
its names, and the leader appends the new ones after its last check. The binary body of `spantree import` had no room for
names, and 100,000 rows of long names as JSON exceed the body limit; hence `name_bytes`. `dry_run` keeps the check of a
whole file before its first row.
