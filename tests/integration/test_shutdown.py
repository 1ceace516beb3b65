"""What clients see when a node stops."""

import json
import os
import re
import signal
import socket
from datetime import datetime
from pathlib import Path

import pytest
from api_client import iterate_changes, open_connection
from cluster_processes import TIMEOUT_S, is_process_running, wait_until


def find_last_log_time(node, text):
    lines = [line for line in Path(node["log"]).read_text().splitlines() if text in line]
    return datetime.fromisoformat(re.match(r"\[(.*?)\]", lines[-1])[1]).timestamp()


def test_leader_finishes_its_requests_and_hands_over_the_log(start_cluster, capfd):
    cluster = start_cluster(3)
    cluster.write_random_updates()
    cluster.client.wait_until_healthy()
    leader = cluster.nodes[cluster.client.fetch_json("/v1/status")["leader"]]
    changes = iterate_changes(leader["http"], from_version=0)
    next(changes)
    updates = cluster.generator.generate_updates(10)
    body = json.dumps({"updates": updates}).encode()
    writer = open_connection(leader["http"])
    headers = {"Content-Length": str(len(body)), "Expect": "100-continue"}
    writer.request("POST", "/v1/updates", headers=headers)
    assert writer.sock.recv(100).startswith(b"HTTP/1.1 100")

    os.kill(leader["pid"], signal.SIGTERM)
    assert list(changes)[-1]["error"]["message"] == "the node is shutting down"
    writer.send(body)
    assert writer.getresponse().status == 200
    cluster.model.apply_updates(updates)
    wait_until(lambda: not is_process_running(leader["pid"]), "the node has exited")
    assert re.search(
        "stopping on signal(.|\n)*handed over the log", Path(leader["log"]).read_text()
    )
    # Until it exits, the node redirects the writes that are still in transit.
    exit_time = find_last_log_time(leader, "handed over the log")
    assert exit_time - find_last_log_time(leader, "stopped leading the log") > 0.4
    cluster.write_random_updates()
    cluster.verify_state()
    assert "exited with status 0" in capfd.readouterr().err


def test_stream_without_chunks_is_reset_when_its_node_is_killed(start_cluster):
    """In HTTP/1.0, which proxies may use, an orderly close means that the body is complete."""
    cluster = start_cluster(1)
    with socket.create_connection(("127.0.0.1", cluster.base_port), TIMEOUT_S) as connection:
        connection.sendall(b"GET /v1/tree/links HTTP/1.0\r\n\r\n")
        assert connection.makefile("rb").read().endswith(b"link_id,site_a,site_b,cost\n")
    with socket.create_connection(("127.0.0.1", cluster.base_port), TIMEOUT_S) as connection:
        connection.sendall(b"GET /v1/watch HTTP/1.0\r\n\r\n")
        assert connection.recv(1000).startswith(b"HTTP/1.1 200")
        cluster.kill_node(0)
        with pytest.raises(ConnectionResetError):
            connection.recv(1000)
