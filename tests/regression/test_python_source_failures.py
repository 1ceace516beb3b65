"""A Python source writer neither overtakes a failed write nor skips the records of one."""

import subprocess
import sys
from pathlib import Path

import pytest
import spantree
from cluster_processes import TIMEOUT_S
from http_proxy import run_http_proxy
from spantree import Put, Reprice


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    return cluster


@pytest.mark.parametrize("fails_in_source", [False, True])
def test_source_write_fences_an_earlier_failed_write(cluster, fails_in_source):
    cluster.put_link(0, 1, cost=5)
    delayed_requests = []

    def delay_first_write(target, forward):
        if target.startswith("/v1/updates") and not delayed_requests:
            delayed_requests.append(forward)
            return 403, [], b"the proxy refuses, and forwards the request later"
        return forward()

    with (
        run_http_proxy(cluster.get_http_port(0), delay_first_write) as endpoint,
        spantree.Client(endpoint, discover_nodes=False) as client,
        client.open_source("first") as first_source,
        client.open_source("second") as second_source,
    ):
        with pytest.raises(spantree.WriteError):
            if fails_in_source:
                first_source.apply_updates([Reprice(1, 111)], offset="1")
            else:
                client.apply_updates([Reprice(1, 111)])
        second_source.apply_updates([Reprice(1, 222)], offset="1")
        assert delayed_requests[0]()[0] == 410
        assert client.get_link(1).link.cost == 222


def generate_records_until(error):
    yield Put(1, 1, 2, 5)
    raise error


@pytest.mark.parametrize("method_name", ["apply_updates", "put_links"])
def test_source_stops_after_any_exception_of_a_write(cluster, method_name):
    with spantree.Client(cluster.get_endpoints()) as client:
        for records, offset, error_type in [
            ([Put(1, 1, 2, 5), Put(2, 2, 3, "n/a")], "2", ValueError),
            ([Put(1, 1, 2, 5)], 2, ValueError),
            (generate_records_until(OSError()), "2", OSError),
            (generate_records_until(KeyboardInterrupt()), "2", KeyboardInterrupt),
        ]:
            with client.open_source("feed") as source:
                source.store_offset("0")
                with pytest.raises(error_type):
                    getattr(source, method_name)(records, offset=offset)
                with pytest.raises(spantree.WriteError, match="call open_source again"):
                    source.apply_updates([Put(3, 3, 4, 5)], offset="3")
            assert client.list_sources() == [spantree.Source("feed", "0", 0)]


def test_program_with_an_open_source_exits(cluster):
    program = (
        "import spantree\n"
        f"client = spantree.Client('localhost:{cluster.get_http_port(0)}')\n"
        "source = client.open_source('feed')\n"
        "source.store_offset('1')\n"
    )
    result = subprocess.run(
        [sys.executable, "-c", program],
        cwd=Path(spantree.__file__).parents[1],
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )
    assert (result.returncode, result.stderr) == (0, "")
