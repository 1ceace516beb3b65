# What counts as used memory

One node with `--memory-limit 1200MiB` held a random graph of 1M sites and 4M links. After two 10 s bursts of 400,000
reprices/s with two export loops, it refused puts although it was idle. All figures are single runs on a shared, heavily
loaded machine of 32 cores, so they say nothing about speed.

| Version | Idle resident MiB | Peak | Put |
|---|---|---|---|
| 0.1.0, two runs | 1,148 and 1,178 | the same | refused |
| Release with `malloc_trim` above 90%; the load of the machine built up a backlog | 1,056 | 1,302 | accepted |
| Also the top of each arena | 1,016 | 1,081 | accepted |

Three causes were found, one after the other:

1. Only a shard that had lost a tenth of its links released pages. [final-review-epochs](final-review-epochs.md) had rejected
   releasing them always, because the retained pages stood for the next rebuild. That memory is now reserved explicitly, as
   the peak size of the large arrays. Counting only the part of it that is not mapped needs no knowledge of running rebuilds.
2. The first guess was that `malloc_trim` releases all free heap. A test with six request bodies of 30 MiB stayed above
   its limit: glibc's `mtrim` trims the top chunk of the main arena only, and with `M_TRIM_THRESHOLD` above an arena's
   64 MiB, `free` never trims the others. Each thread now registers one chunk, whose `realloc` trims its arena from any thread.
   A low threshold would undo [large-epochs](large-epochs.md), and another allocator was not tried.
3. A slow or abandoned export keeps a superseded base for 300 s, and an idle replica never checks that timeout. In three
   side-by-side bursts, with no reader, 64 slow watchers and seven slow exports, only the last caused `memory_full`, also when idle.
   A full node now ends such exports.

Does releasing let a graph outgrow its node? The same node was filled with links among 200,000 sites, with reprices
after each refusal:

| Version | Links accepted | Peak MiB |
|---|---|---|
| 0.1.0 | 8.2M | 1,238 |
| With the release and the reserve | 9.1M | 1,151 |
