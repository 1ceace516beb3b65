"""An upgrade of three nodes from commit 5f70cec, before and after its forced recovery."""

import json

import pytest
from cluster_processes import BINARY
from fault_cluster import wait_for_result
from file_origins import mark_as_originals
from first_release_cluster import (
    DISCARDED_LINK_IDS,
    KEPT_LINK_IDS,
    FirstReleaseCluster,
    extract_directories,
)
from test_first_release_recovery import list_stored_link_ids
from third_release_cluster import ARCHIVE_NAME


@pytest.fixture
def cluster(request, tmp_path):
    with FirstReleaseCluster(BINARY, tmp_path) as cluster:
        extract_directories(cluster, ARCHIVE_NAME, request.param)
        mark_as_originals(tmp_path)
        cluster.is_founded = True
        yield cluster
    for path in sorted(tmp_path.glob("*.log")):
        print(f"{path}:\n{path.read_text(errors='replace')}")


@pytest.fixture
def expected(cluster):
    return json.loads((cluster.directory / "expected.json").read_text())


def check_recovered_versions(cluster, expected):
    assert list_stored_link_ids(cluster) == KEPT_LINK_IDS
    for name in ("kept_version", "version"):
        tree = cluster.fetch_json(0, f"/v1/tree?min_version={expected[name]}")
        assert tree["link_count"] == len(KEPT_LINK_IDS)
    target = f"/v1/tree?min_version={expected['lost_version']}"
    wait_for_result(lambda: cluster.send_request(0, target)[0] == 410, f"{target} is refused")


@pytest.mark.parametrize("cluster", ["lagging"], indirect=True)
def test_lagging_member_catches_up_after_the_upgrade(cluster, expected):
    cluster.start_and_wait(range(3))
    assert list_stored_link_ids(cluster) == sorted([*KEPT_LINK_IDS[:2], *DISCARDED_LINK_IDS])
    assert cluster.fetch_json(0)["version"] == expected["lost_version"]


@pytest.mark.parametrize(
    "cluster, absent_nodes", [("missed", [2]), ("returned", [])], indirect=["cluster"]
)
def test_forced_recovery_survives_the_upgrade(cluster, absent_nodes, expected):
    cluster.start_nodes(range(3))
    for node in absent_nodes:
        cluster.wait_for_recovery_refusal(node)
        cluster.rejoin_node(node)
    cluster.start_and_wait(range(3))
    check_recovered_versions(cluster, expected)
    assert cluster.fetch_json(0, f"/v1/sessions/renew?session={expected['session']}", {})
    assert [site["name"] for site in cluster.fetch_json(0, "/v1/sites")["sites"]] == ["Oslo"]
    assert cluster.put_link(0, KEPT_LINK_IDS[0]) > expected["version"]


@pytest.mark.parametrize("cluster", ["returned"], indirect=True)
def test_named_job_resumes_after_the_upgrade(cluster, expected, tmp_path):
    cluster.start_and_wait(range(3))
    path = tmp_path / "graph.csv"
    path.write_text("link_id,site_a,site_b,cost\n1,1,2,1\n")
    result = cluster.run_command("import", path, "--job", "nightly")
    assert result.returncode == 0, result.stderr
    assert cluster.fetch_json(0)["version"] == expected["version"]


@pytest.mark.parametrize("cluster", ["missed"], indirect=True)
def test_backup_after_a_forced_recovery_restores(cluster, expected, make_cluster):
    target = make_cluster(1, uses_proxy=False)
    target.start_and_wait([0])
    result = target.run_command("restore", cluster.directory / "backup")
    assert result.returncode == 0, result.stderr
    check_recovered_versions(target, expected)
