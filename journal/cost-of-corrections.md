# What the corrections since d7e3101 cost in speed

`bench/run.sh tree-hits --sites 500000 --duration 15` with a new seed each time: three nodes on an otherwise idle machine of 32 AMD EPYC cores, at
50,000 updates and 20,000 queries per second. The two commits ran alternately, and every run was verified against Kruskal.

| | d7e3101 | d160195 |
|---|---|---|
| p99.9 lag, ms | 34.8, 28.4, 29.6 | 30.5, 31.7, 30.8 |
| Import to first answer, ms | 1,859, 1,422, 1,395 | 1,756, 1,691, 1,677 |
| CPU time of the whole run, s | 368, 369, 372 | 371, 369, 367 |

The lag and the CPU time show no difference. The import's median is 19% higher, but within the range of d7e3101, so three runs do not decide that.

The [majority check before each write](bug-write-without-majority-applied.md) came later, among other corrections. The same method gave:

| | d7e3101 | 539d0ee |
|---|---|---|
| Median lag, ms | 14.7, 14.6, 16.4 | 19.7, 21.4, 22.3 |
| p99.9 lag, ms | 31.6, 33.0, 35.3 | 39.9, 42.0, 44.0 |
| CPU time of the whole run, s | 368, 365, 365 | 358, 358, 356 |

That check is the probable cause of the higher lag; it was not measured alone.

With later corrections, among them the node's version floor and the admission by memory:

| | d7e3101 | 74496e5 |
|---|---|---|
| Median lag, ms | 17.4, 17.4, 16.4 | 24.2, 22.5, 23.6 |
| p99.9 lag, ms | 60.9, 41.5, 62.0 | 60.9, 58.9, 71.2 |
| p99 of a query with `min_version`, ms | 14.4, 12.6, 12.9 | 34.8, 46.9, 17.5 |
| CPU time of the whole run, s | 367, 365, 371 | 360, 364, 362 |

The median lag is 6 ms higher, as it was at 539d0ee. The slowest 1% of the queries are slower; the cause was not isolated.

With all corrections:

| | d7e3101 | 36ef04d |
|---|---|---|
| Median lag, ms | 14.3, 14.3, 13.9 | 19.2, 18.7, 19.5 |
| p99.9 lag, ms | 31.6, 29.6, 35.3 | 37.1, 36.1, 37.6 |
| p99 of a query with `min_version`, ms | 3.8, 3.8, 3.7 | 3.8, 4.2, 3.7 |
| p99.9 of that query, ms | 6.4, 5.7, 7.1 | 6.7, 60.4, 6.8 |
| Import to first answer, ms | 1,874, 1,585, 1,397 | 2,002, 1,948, 1,959 |
| CPU time of the whole run, s | 371, 366, 364 | 362, 363, 358 |

The median lag is 5 ms higher, and the import's median 24%. The difference in the queries' p99 did not repeat. Their p99.9 has outliers near 60 ms in both:
in a comparison with 5f80e5b, d7e3101 had one in three runs, and 5f80e5b two.

Overload, failover times and larger graphs were not measured. Each bug's entry has its cost in availability, format and protocol.
