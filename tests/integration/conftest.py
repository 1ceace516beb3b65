import re
import shutil

import pytest

pytest.register_assert_rewrite(
    "api_client", "cluster_processes", "node_processes", "synced_table", "verified_cluster"
)

from node_processes import Nodes  # noqa: E402
from postgres_processes import PostgresServer  # noqa: E402
from synced_table import SyncedTable  # noqa: E402
from verified_cluster import VerifiedCluster  # noqa: E402

SANITIZER_REPORT = ".*runtime error: .*|.*Sanitizer: .*"


@pytest.fixture
def start_cluster(tmp_path):
    """Returns a function that starts a cluster. The test fails if a node ends with an error."""
    clusters = []

    def start_verified_cluster(node_count, *flags):
        clusters.append(VerifiedCluster(tmp_path / f"cluster-{len(clusters)}", node_count, flags))
        clusters[-1].start()
        return clusters[-1]

    yield start_verified_cluster
    for cluster in clusters:
        cluster.stop()
    logs = "".join(cluster.read_logs() for cluster in clusters)
    print(logs)
    assert not re.findall(f"^error: .*|{SANITIZER_REPORT}", logs, re.MULTILINE)


@pytest.fixture
def nodes(tmp_path):
    nodes = Nodes(tmp_path)
    yield nodes
    for index in nodes.processes:
        nodes.kill_node(index)
    logs = "".join((tmp_path / f"{index}.log").read_text() for index in nodes.processes)
    print(logs)
    assert not re.findall(SANITIZER_REPORT, logs)


@pytest.fixture
def sync(request, tmp_path, start_cluster):
    """The indirect parameter holds the arguments of start_cluster."""
    cluster = start_cluster(*getattr(request, "param", [1]))
    table = SyncedTable(tmp_path, PostgresServer(tmp_path / "postgres"), cluster)
    yield table
    for connector in table.connectors:
        connector.kill()
        print(connector.read_log())
    table.server.stop()
    shutil.rmtree(table.server.directory)
