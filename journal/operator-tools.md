# Metrics, configuration and packaging

| Question | Chosen | Rejected |
|---|---|---|
| Writing the Prometheus format | 50 lines, checked by `promtool` | prometheus-cpp: Debian has it only as a shared library, and the binary must run without one |
| Where a scrape gets its values | From the node's own services | From the leader's status, as before: a scrape cost the leader O(nodes), and returned nothing about the node during an outage |
| What the lag histogram measures | Log time from an update's entry to its delta's, on the leader | Time on each forest replica: one that is behind learns of an update late, and would report a low lag |
| Reading TOML | toml++ | CLI11 2.1: its source cuts a value at the first `#`, also inside a string |
| Starting the service on installation | No | Debian's custom. The first start founds a cluster, which the operator would have to delete before joining the real one |
| Ports in documented examples | A network namespace per page | Substituting ports: it misses the default endpoint, which most examples use |

The unit's sandbox has been checked by `systemd-analyze`, but has not run under systemd: the test machines have another init process.
Under `strace`, a start, an import, checkpoints and a stop made no system call outside its filter.

A scrape of a node with all roles is 12 KB and took 2.0 to 2.6 ms. With ccache, the test of a fresh clone took 18 s.
