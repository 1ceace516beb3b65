"""Idle connections at a node with few file descriptors."""

import contextlib
import socket

from fault_cluster import wait_for_result

DESCRIPTOR_LIMIT = 256


def test_idle_connections_leave_descriptors_for_files(make_cluster):
    cluster = make_cluster(3, ["--segment-size", "64KiB"])
    cluster.command_prefixes[0] = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
    cluster.start_and_wait(range(3))
    with contextlib.ExitStack() as stack:
        for port in (cluster.get_http_port(0), cluster.get_peer_port(0)):
            for _ in range(DESCRIPTOR_LIMIT):
                stack.enter_context(socket.create_connection(("127.0.0.1", port), 60))
        # Enough for several new segments.
        for index in range(20):
            rows = [
                f"{id},{id},{id * 7919 % 100003},{id}\n"
                for id in range(index * 2000, index * 2000 + 2000)
            ]
            body = "link_id,site_a,site_b,cost\n" + "".join(rows)
            options = {"headers": {"Content-Type": "text/csv"}}
            wait_for_result(
                lambda: cluster.send_request(1, "/v1/updates", body, **options)[0] == 200,
                "a write succeeds",
            )
    assert not cluster.list_exited_nodes()
    assert cluster.fetch_json(0)["version"] >= 40_000
    assert "Too many open files" not in cluster.read_log(0)
