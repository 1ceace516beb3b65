"""Under overload, writes are delayed and then refused with status 429 (docs/recovery.md)."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import make_put
from known_issues import check_promise

WRITER_COUNT = 30
LOAD_DURATION_S = 10


def test_overload_causes_no_unknown_outcome(make_cluster, tmp_path):
    """Slow syncs and small epochs limit the throughput, whatever the speed of the machine."""
    cluster = make_cluster(1, ["--max-epoch-updates", 1], uses_proxy=False)
    cluster.set_library_faults(0, SLOW_SYNC_FLAG_FILE=tmp_path / "slow")
    cluster.start_and_wait([0])
    (tmp_path / "slow").touch()
    deadline = time.monotonic() + LOAD_DURATION_S

    def send_puts(link_id):
        statuses = Counter()
        while time.monotonic() < deadline:
            statuses[cluster.send_updates(0, make_put(link_id, link_id, link_id + 1, 1))[0]] += 1
            time.sleep(0.2)
        return statuses

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        status_counts = sum(executor.map(send_puts, range(WRITER_COUNT)), Counter())
    check_promise(504 not in status_counts, f"the writes got the statuses {status_counts}")
