"""A command whose attempts may take long notices a node that does not answer at all."""

import socket
import subprocess

import pytest

# Half of the timeout of one attempt of `components`.
MAX_DURATION_S = 15


@pytest.fixture
def silent_endpoint():
    """The kernel accepts its connections, as for a paused node."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"127.0.0.1:{listener.getsockname()[1]}"


def run_components(cluster, endpoints, timeout_s):
    command = [cluster.binary, "components", "--timeout", str(timeout_s), "--endpoints", endpoints]
    return subprocess.run(command, capture_output=True, text=True, timeout=MAX_DURATION_S)


def test_components_fails_over_from_a_silent_endpoint(make_cluster, silent_endpoint):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    cluster.put_link(0, 1)
    result = run_components(cluster, f"{silent_endpoint},{cluster.get_endpoints()}", 60)
    assert result.returncode == 0 and len(result.stdout.splitlines()) == 3, result.stderr


def test_components_fails_at_its_timeout(make_cluster, silent_endpoint):
    result = run_components(make_cluster(1, uses_proxy=False), silent_endpoint, 1)
    assert result.returncode == 1 and "no response for 1000 ms" in result.stderr
