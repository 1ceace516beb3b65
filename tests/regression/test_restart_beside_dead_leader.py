"""The coordinator restarts at once with an empty directory, while the log's leader dies."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy
from fault_cluster import wait_for_result
from known_issues import check_promise
from test_epoch_memory import BINARY_HEADERS, PUT, encode_updates

NODES = range(5)
MAX_TRIAL_COUNT = 6
LINK_COUNT = 100_000


def test_large_writes_continue_within_two_seconds(make_cluster):
    cluster = make_cluster(len(NODES), uses_proxy=False)
    generator = numpy.random.default_rng(1)
    link_ids = numpy.arange(LINK_COUNT)

    def find_roles():
        status = cluster.fetch_json(0, "/v1/status")
        is_known = status["healthy"] and status["coordinator"] is not None
        return is_known and (status["leader"], status["coordinator"])

    def time_write(node):
        costs, parents = generator.integers(1, 10**6, LINK_COUNT), generator.integers(
            link_ids + 1
        )
        body = encode_updates(PUT, link_ids, costs, link_ids + 1, parents)
        start_time = time.monotonic()
        wait_for_result(
            lambda: cluster.send_request(node, "/v1/updates", body, headers=BINARY_HEADERS)[0]
            == 200,
            "a write succeeds",
        )
        return time.monotonic() - start_time

    for _ in range(MAX_TRIAL_COUNT):
        cluster.start_and_wait(NODES)
        duration_s = time_write(0)
        table = wait_for_result(cluster.list_nodes, "the nodes are listed")
        indexes_by_id = {node["id"]: index for index, node in table.items()}
        leader, coordinator = map(indexes_by_id.get, wait_for_result(find_roles, "roles are known"))
        gateway = min(set(NODES) - {leader, coordinator})
        with ThreadPoolExecutor(1) as executor:
            durations_s = executor.map(time_write, 4 * [gateway])
            time.sleep(generator.uniform(0.5, 1.5) * duration_s)
            cluster.replace_disk(coordinator)
            cluster.start_nodes([coordinator])
            cluster.kill_nodes({leader} - {coordinator})
            stall_s = max(durations_s)
        check_promise(stall_s < 2, f"stall_s={stall_s:.2f}")
