"""A node's file descriptors under many connections."""

import contextlib
import re
import socket
from pathlib import Path

from fault_cluster import wait_for_result

DESCRIPTOR_LIMIT = 256
ROWS_PER_WRITE = 4000  # More than one segment.


def write_links(cluster, node, first_id):
    ids = range(first_id, first_id + ROWS_PER_WRITE)
    body = "link_id,site_a,site_b,cost\n" + "".join(
        f"{id},{id},{id**3 % 99991},{id}\n" for id in ids
    )
    headers = {"Content-Type": "text/csv"}
    wait_for_result(
        lambda: cluster.send_request(node, "/v1/updates", body, headers=headers)[0] == 200,
        "a write succeeds",
    )


def test_idle_connections_leave_descriptors_for_files(make_cluster):
    flags = ["--segment-size", "64KiB", "--checkpoint-interval", "1"]
    cluster = make_cluster(3, flags)
    cluster.thread_flags = ["--http-threads", "8"]  # Each thread takes descriptors.
    cluster.command_prefixes[0] = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
    cluster.start_and_wait(range(3))
    with contextlib.ExitStack() as stack:
        for index in range(8):
            for port in [cluster.get_peer_port(0), cluster.get_http_port(0)] * 50:
                with contextlib.suppress(OSError):
                    stack.enter_context(socket.create_connection(("127.0.0.1", port), 5))
            for offset in range(3):
                write_links(cluster, 1, (3 * index + offset) * ROWS_PER_WRITE)
            assert not cluster.list_exited_nodes()
    assert cluster.fetch_json(0)["version"] >= 24 * ROWS_PER_WRITE
    assert "Too many open files" not in cluster.read_log(0)


def test_connections_do_not_grow_the_descriptor_table(make_cluster):
    """The kernel blocks every thread that opens a descriptor while the table grows."""
    cluster = make_cluster(1)
    cluster.start_and_wait([0])
    process_directory = Path(f"/proc/{cluster.processes[0].pid}")

    def read_table_size():
        return int(re.search(r"FDSize:\s+(\d+)", (process_directory / "status").read_text())[1])

    initial_table_size = read_table_size()
    connection_count = 600
    with contextlib.ExitStack() as stack:
        for _ in range(connection_count):
            address = ("127.0.0.1", cluster.get_http_port(0))
            stack.enter_context(socket.create_connection(address, 30))
        wait_for_result(
            lambda: len(list((process_directory / "fd").iterdir())) > connection_count,
            "the node has accepted the connections",
        )
        assert read_table_size() == initial_table_size
