"""A leader whose write hangs steps down, also if a read hangs on one of its two followers."""

import pytest
from fault_cluster import make_put, poll_until, wait_for_result
from test_epoch_memory import BINARY_HEADERS, PUT, Workload, encode_updates
from test_storing_majority import list_log_states

UPDATE_COUNT = 100_000
MAX_UNWRITTEN_BYTES = 128 << 20  # The leader refuses writes above this.


@pytest.mark.parametrize("has_hung_read", [False, True])
def test_writes_continue_beside_a_hung_leader(make_cluster, tmp_path, has_hung_read):
    cluster = make_cluster(3, ["--checkpoint-interval", 1], uses_proxy=False)
    for node in cluster.members:
        read_fault = {"HANG_READ_PATH": "/segment-"} if has_hung_read and node == 2 else {}
        cluster.set_library_faults(
            node, HANG_WRITE_FLAG_FILE=tmp_path / f"hang-{node}", **read_fault
        )
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    cluster.put_link(0, 1)
    if has_hung_read:
        wait_for_result(
            lambda: "stalled" in list_log_states(cluster, 0) and cluster.find_leader(0) != 2,
            "the status shows a stalled follower",
        )
    leader = cluster.find_leader(0)
    follower = min(cluster.members - {leader})
    (tmp_path / f"hang-{leader}").touch()

    # Self-loops with random ids take much space in the log, and do not change the tree.
    workload = Workload(cluster, seed=1)
    link_ids, sites = workload.draw_ids((2, UPDATE_COUNT))
    body = encode_updates(PUT, link_ids, workload.draw_costs(UPDATE_COUNT, 0), sites, sites)
    for _ in range(2 * MAX_UNWRITTEN_BYTES // len(body)):
        _, reply = cluster.send_request(follower, "/v1/updates", body, headers=BINARY_HEADERS)
        if "leader's disk" in str(reply) or cluster.find_leader(follower) != leader:
            break
    assert poll_until(
        lambda: cluster.send_updates(follower, make_put(2, 2, 3, 1))[0] == 200, timeout_s=5
    ), f"leader={leader} refuses all writes: reply={reply}"
