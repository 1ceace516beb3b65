"""Runs every kind of operation concurrently, so that all threads of a node are active.

`make test-tsan` repeats this test with a ThreadSanitizer build.
"""

import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import islice

from api_client import ApiClient
from cluster_processes import BINARY, TIMEOUT_S, run_command
from graph_model import parse_csv

WORKLOAD = ("tree-hits", "--sites", 20_000, "--seed", 3, "--threads", 2)
# The thresholds let a small graph reach the broadcast, the certificate merge and the checkpoints.
CLUSTER_FLAGS = (
    "--roles=log+shard:3,forest+shard:3",
    "--cells=2",
    "--compute-threads=3",
    "--http-threads=2",
    "--min-broadcast-saving=1KiB",
    "--cuts-per-merge-member=100",
    "--min-merge-saving=0",
    "--min-bulk-batch-updates=50000",
    "--checkpoint-interval=2",
    "--segment-size=1MiB",
)
KILLED_NODE_ID = 3


def make_read_requests(graph_path):
    """Returns the path and the body of one request per kind of read."""
    with graph_path.open() as graph_file:
        links = parse_csv("".join(islice(graph_file, 301)))
    link_ids = [{"link_id": link["link_id"]} for link in links]
    queries = [
        {"type": "path_max", "site_a": links[0]["site_a"], "site_b": link["site_b"]}
        for link in links
    ]
    bodies = {
        "/v1/queries": {"queries": queries},
        "/v1/link-queries?tolerance=true": {"links": link_ids},
        "/v1/sites/links": {"sites": [{"site": link["site_a"]} for link in links]},
        "/v1/what-if": {"updates": [{"op": "delete", **link_id} for link_id in link_ids]},
    }
    posts = [(path, json.dumps(body)) for path, body in bodies.items()]
    return posts + [(path, None) for path in ("/v1/links", "/v1/tree/links", "/metrics")]


@contextmanager
def repeat_reads(endpoints, requests):
    stop_event = threading.Event()

    def repeat_request(path, body):
        client = ApiClient(endpoints)
        while not stop_event.wait(0.5):
            response = client.send_with_retries(path, body)
            assert response.status == 200, f"{path}: {response.text}"

    with ThreadPoolExecutor(len(requests)) as executor:
        futures = [executor.submit(repeat_request, *request) for request in requests]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


@contextmanager
def run_in_background(cluster, output_path, *arguments):
    command = [BINARY, *arguments, "--timeout", TIMEOUT_S]
    command += ["--endpoints", ",".join(cluster.endpoints)]
    with output_path.open("w") as output_file:
        with subprocess.Popen(list(map(str, command)), stdout=output_file) as process:
            try:
                yield process
            finally:
                process.kill()


def test_load_is_exact_during_reads_a_join_and_a_restart(start_cluster, nodes, tmp_path):
    cluster = start_cluster(6, *CLUSTER_FLAGS)
    assert run_command("generate", *WORKLOAD, "--output-dir", tmp_path).returncode == 0
    cluster.run_json_command("import", tmp_path / "graph.csv", "--bulk")

    load = ("--duration", 15, "--update-rate", 1000, "--query-rate", 1000, "--query-batch-size", 10)
    load += ("--burst-size", 20_000, "--burst-period", 6, "--output-dir", tmp_path / "run")
    changes_path = tmp_path / "changes.jsonl"
    with (
        run_in_background(cluster, changes_path, "watch", "--json") as watch,
        run_in_background(cluster, tmp_path / "bench.txt", "bench", *WORKLOAD, *load) as bench,
        repeat_reads(cluster.endpoints, make_read_requests(tmp_path / "graph.csv")),
    ):
        nodes.join_cluster(cluster, 1, "--role=forest+shard", "--compute-threads=3")
        cluster.kill_node(KILLED_NODE_ID)
        cluster.restart_node(KILLED_NODE_ID)
        cluster.client.wait_until_healthy()
        cluster.run_json_command("backup", tmp_path / "backup")
        assert bench.wait(TIMEOUT_S) == 0
        assert watch.poll() is None
    assert changes_path.stat().st_size > 0
    assert cluster.run_json_command("verify", "--run", tmp_path / "run")["checked_answers"] > 0
