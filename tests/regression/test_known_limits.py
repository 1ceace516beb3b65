"""Each test shows a known issue of the README. A fix removes its mark and its line there."""

import contextlib
import http.client
import socket
import ssl
import time

import pytest
from authorities import get_credential_flags, initialize_authority, read_token
from cluster_processes import TIMEOUT_S, run_command
from known_issues import check_promise, mark_known_issue
from test_admission_limits import read_peak_mib
from test_epoch_memory import (
    DELETE,
    LARGE_MIB,
    SITE_COUNT,
    Workload,
    encode_updates,
    list_shard_nodes,
    start_cluster,
)

FLOOD_CONNECTION_COUNT = 500
FLOOD_TIMEOUT_S = 4


def make_client_hello(context):
    output = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="localhost").do_handshake()
    return output.read()


@mark_known_issue("a handshake precedes the token, and runs in an HTTP thread", is_strict=False)
def test_new_client_does_not_wait_for_a_flood_of_handshakes(make_cluster, tmp_path):
    authority = initialize_authority(tmp_path / "authority")
    flags = ["--security-dir", authority / "hosts/localhost"]
    cluster = make_cluster(1, flags, uses_proxy=False)  # It has one HTTP thread.
    cluster.start_nodes([0])
    port = cluster.get_http_port(0)
    client_flags = ["--endpoints", f"localhost:{port}", *get_credential_flags(authority, "admin")]
    assert run_command("cluster", "init", *client_flags).returncode == 0
    assert run_command("total", *client_flags).returncode == 0
    context = ssl.create_default_context(cafile=authority / "ca.crt")
    headers = {"Authorization": f"Bearer {read_token(authority, 'read')}"}

    def measure_request_after_flood(payload):
        with contextlib.ExitStack() as stack:
            deadline = time.monotonic() + FLOOD_TIMEOUT_S
            for _ in range(FLOOD_CONNECTION_COUNT):
                if time.monotonic() > deadline:
                    break
                # The flood has another source address than the client.
                stream = socket.create_connection(("127.0.0.1", port), TIMEOUT_S, ("127.0.0.2", 0))
                with contextlib.suppress(ConnectionError):  # The node may have evicted it.
                    stack.enter_context(stream).sendall(payload)
            start_time = time.monotonic()
            client = http.client.HTTPSConnection(
                "localhost", port, timeout=TIMEOUT_S, context=context
            )
            stack.callback(client.close)
            client.request("GET", "/v1/tree", headers=headers)
            assert client.getresponse().status == 200
            return time.monotonic() - start_time

    silent_s = measure_request_after_flood(b"")
    handshake_s = measure_request_after_flood(make_client_hello(context))
    check_promise(
        handshake_s <= 3 * silent_s + 0.1,
        f"a request took {handshake_s:.3f} s after handshakes, {silent_s:.3f} s after silent peers",
    )


@mark_known_issue("the log does not know the tree, so it counts each update as a cut")
def test_small_shard_node_accepts_a_large_request_that_fits(make_cluster):
    small_limit_mib = 104

    def delete_links_outside_the_tree(limit_mib):
        """Returns the reply, and the highest peak of a shard node in MiB."""
        nodes = list_shard_nodes(limit_mib)
        cluster = start_cluster(make_cluster, nodes, ["--slots", 6])
        workload = Workload(cluster, seed=1)
        # The links after those of the path have higher costs, and the drawn ids are unused.
        other_ids = workload.store_graph("path", 550_000)[0, SITE_COUNT - 1 :]
        link_ids = [*other_ids, *workload.draw_ids(250_000)]
        reply = workload.send_request("/v1/updates", encode_updates(DELETE, link_ids))
        # A further epoch waits for the primaries to apply the last one.
        cluster.fetch_json(0, "/v1/updates", {"updates": [{"op": "delete", "link_id": 0}]})
        peak_mib = max(read_peak_mib(cluster, node) for node in range(1, len(nodes)))
        cluster.kill_nodes(cluster.members)
        return reply, peak_mib

    reply, peak_mib = delete_links_outside_the_tree(LARGE_MIB)
    assert "error" not in reply and peak_mib <= small_limit_mib
    reply, _ = delete_links_outside_the_tree(small_limit_mib)
    check_promise("error" not in reply, f"large nodes peak at {peak_mib} MiB, but: {reply}")
