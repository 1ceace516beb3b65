import contextlib
import itertools

import pytest

pytest.register_assert_rewrite("fault_cluster")

from cluster_processes import BINARY, find_free_ports  # noqa: E402
from fault_cluster import FaultCluster  # noqa: E402


@pytest.fixture
def make_cluster(tmp_path):
    """Returns a function that creates a FaultCluster without starting its nodes."""
    indices = itertools.count()

    def make_fault_cluster(node_count, flags=(), max_node_count=None, **options):
        base_port = find_free_ports(2 * (max_node_count or node_count) + 1)
        directory = tmp_path / f"cluster-{next(indices)}"
        cluster = FaultCluster(
            BINARY, base_port, directory, node_count, flags, max_node_count, **options
        )
        return clusters.enter_context(cluster)

    with contextlib.ExitStack() as clusters:
        yield make_fault_cluster
    for path in sorted(tmp_path.glob("cluster-*/node-*.log")):
        print(f"{path}:\n{path.read_text(errors='replace')}")
