# The duration of `make test`

A cold run took 12 minutes on 32 cores with 276 source files, and must stay well under 20. At 382
files the sanitizer build did not finish at all. The figures below are single measurements on a shared
machine.

| Problem | Measured | Change |
|---|---|---|
| `[[gnu::flatten]]` on `ColumnReader::ReadBlock` inlined a `SPANTREE_CHECK`, and with it most of fmt | With sanitizers, the compiler was stopped after over 17 CPU minutes | The check is not inlined: 20 s |
| `FMT_HEADER_ONLY` compiled fmt in every translation unit that has a check | A file with one check: 7.5 s, or 16 s with sanitizers; 2.4 s in clang-tidy | `fmt_definitions.cc` compiles it once: 1.1 s, 1.0 s and 1.4 s |
| One test ran 400 seeds | 110 s in the release build | Ranges of the same seeds are separate tests. The longest sanitizer test takes 67 s |
| The Python tests leave most cores idle | 690 CPU seconds in 5-7 minutes | The sanitizer build and the linters run concurrently at nice 19 |
| The sanitizer build included the command line and the benchmarks | 42 s for `cluster_command.cc`, one of about 30 files | It builds only what ctest runs |

## Result

| Stage | Cold, 16 cores, 4 pytest workers | 2 cores, already built |
|---|---|---|
| Release build | 209 s | |
| Release tests | 26 s | 122 s |
| Python tests | 273 s | 882 s |
| Sanitizer build and linters, concurrent with the two rows above | 351 s + 129 s | |
| Sanitizer tests | 191 s | 962 s |
| Total | 881 s; 11,750 CPU seconds | 1,966 s |

Extrapolated, a cold run takes about 9 minutes on 32 cores, where the Python tests are the critical
path, and about 100 minutes on 2 cores.

## More pytest workers

With 1,196 Python tests, whose durations add up to 2,828 s, the Python stage was the critical path again.

| Distribution | Python stage |
|---|---|
| 7 workers, whole files (`--dist loadfile`) | 547 s |
| 12 workers, single tests (`--dist loadgroup`) | 389 s |

A file's long tests no longer queue behind each other. The whole of `.ci/run` took 722 s on 32 cores at commit 7eac762.

## ThreadSanitizer in shards

With the range index, `shard_test` took 823 s under ThreadSanitizer on a loaded machine, against a timeout of 900 s. Each test program now runs as 16
GoogleTest shards, and `make test-tsan` took 159 s beside other load, with all of its 275 tests.

## Not done

- Linking Debian's shared fmt into the sanitizer build only was the first attempt. It leaves the cost in
  the release build, whose binary must not depend on that library.
- Precompiled headers. Parsing is 27-50% of the time of three sampled files, and they saved 21-24% there.
  clang-tidy cannot read those of g++, and the test of a fresh clone relies on ccache, which needs
  weaker checks for them.
