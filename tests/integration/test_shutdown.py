"""What a node does between SIGTERM and its exit."""

import json
import os
import re
import signal
from pathlib import Path

from api_client import iterate_changes, open_connection
from cluster_processes import is_process_running, wait_until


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
    cluster.write_random_updates()
    cluster.verify_state()
    assert "exited with status 0" in capfd.readouterr().err
