"""Commands and nodes with a name server that is slow or does not answer."""

import os
import signal
import subprocess

import pytest
from fault_cluster import TIMEOUT_S, build_fault_library


@pytest.fixture
def run_total(make_cluster):
    """Returns a function that runs `total` with hosts at the port of one node."""
    cluster = make_cluster(1)
    cluster.start_and_wait([0])
    library = str(build_fault_library(cluster.directory))

    def run_with_hosts(hosts, lookup_delay_s, timeout_s=60):
        endpoints = ",".join(f"{host}:{cluster.get_http_port(0)}" for host in hosts)
        return subprocess.run(
            [cluster.binary, "total", "--timeout", str(timeout_s), "--endpoints", endpoints],
            env={**os.environ, "LD_PRELOAD": library, "LOOKUP_DELAY_S": str(lookup_delay_s)},
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
        )

    return run_with_hosts


@pytest.mark.parametrize("live_host", ["127.0.0.1", "localhost"])
def test_hung_lookup_does_not_block_another_endpoint(run_total, live_host):
    assert "version: 0" in run_total(["slow.test", live_host], 3600).stdout


def test_hung_lookup_ends_at_the_timeout(run_total):
    result = run_total(["slow.test"], 3600, timeout_s=1)
    assert result.returncode == 1 and "no response from the name server" in result.stderr


def test_slow_lookup_succeeds(run_total):
    assert "version: 0" in run_total(["slowlocal"], 5).stdout


def test_hung_lookup_of_one_seed_delays_neither_joining_nor_stopping(make_cluster):
    cluster = make_cluster(1, max_node_count=2, uses_proxy=False)
    cluster.start_and_wait([0])
    get_address, port = cluster.get_address, cluster.get_peer_port(0)
    seeds = {"hung": f"slow.test:{port}", "live": f"localhost:{port}"}
    cluster.seeds = list(seeds)
    cluster.get_address = lambda node: seeds.get(node) or get_address(node)
    cluster.set_library_faults(1, LOOKUP_DELAY_S=3600)
    cluster.start_nodes([1])
    assert cluster.fetch_json(1)["version"] == 0
    cluster.processes[1].send_signal(signal.SIGTERM)
    assert cluster.processes[1].wait(TIMEOUT_S) == 0
