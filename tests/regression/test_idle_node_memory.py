"""An idle node releases the memory of its last epochs for the next large request."""

import re

from cluster_processes import TIMEOUT_S
from fault_cluster import poll_until, wait_for_result
from known_issues import check_promise, mark_known_issue
from test_admission_limits import read_peak_mib
from test_epoch_memory import REPRICE, Workload, encode_updates, start_cluster

LIMIT_MIB = 640


@mark_known_issue("on a loaded machine, a part of the memory stays in use", is_strict=False)
def test_large_writes_leave_the_memory_for_the_next_one(make_cluster):
    cluster = start_cluster(make_cluster, [("log+forest+shard", LIMIT_MIB)])
    workload = Workload(cluster, seed=1, site_count=400_000)
    workload.store_graph("random", 600_000)
    link_ids = workload.list_tree_ids()

    def send_reprices(count, rank):
        body = encode_updates(REPRICE, link_ids[:count], workload.draw_costs(count, rank))
        return workload.send_request("/v1/updates", body)

    def read_max_count():
        """Returns 0 while the node lacks the memory even to receive the request."""
        message = send_reprices(len(link_ids), 1)["error"]["message"]
        match = re.search(r"memory for (\d+) at once", message)
        assert match or "the request needs" in message, message
        return int(match[1]) if match else 0

    first_count = wait_for_result(read_max_count, "the log names its limit")
    update_count = first_count * 90 // 100
    for rank in (3, 1, 3):
        is_accepted = poll_until(
            lambda: "error" not in send_reprices(update_count, rank), TIMEOUT_S
        )
        check_promise(is_accepted, f"update_count={update_count} is refused")
    # The log's cache may keep 3% of the limit.
    is_released = poll_until(lambda: read_max_count() >= first_count * 93 // 100, TIMEOUT_S)
    assert read_peak_mib(cluster, 0) <= LIMIT_MIB
    check_promise(is_released, f"the node accepts less than 93% of first_count={first_count}")
