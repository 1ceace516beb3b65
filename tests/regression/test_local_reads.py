"""A read is local only on request, whatever its min_version is."""

import pytest
import spantree
from fault_cluster import wait_for_result


def test_min_version_alone_gives_no_stale_answer(make_cluster):
    cluster = make_cluster(3)
    cluster.start_and_wait(cluster.members)
    cluster.wait_until_settled()
    cluster.add_partition([2], [0, 1])
    cluster.put_link(0, 1)
    for command in "total", "export":
        result = cluster.run_command(command, "--consistency", "local", "--json", nodes=[2])
        assert '"version":0' in result.stdout, result.stderr
        result = cluster.run_command(command, "--min-version", 0, "--timeout", 0.5, nodes=[2])
        assert result.returncode == 1 and "--consistency local" in result.stderr, result
    result = cluster.run_command("watch", "--consistency=local", "--until-version=0", nodes=[2])
    assert "watching from version 0" in result.stderr

    endpoint = cluster.get_endpoints([2])
    client = spantree.Client(endpoint, discover_nodes=False)
    assert client.export_tree(consistency="local").version == 0
    with pytest.raises(ValueError, match="consistency 'stale'"):
        client.get_total(consistency="stale")
    assert client.get_total(min_version=0, consistency="local").version == 0
    for is_linearizable in True, False:
        cases = [(0, "linearizable"), (1, None), (1, "local")]
        for floor, consistency in cases + [(0, None)] * is_linearizable:
            client = spantree.Client(
                endpoint,
                discover_nodes=False,
                timeout_s=0.5,
                linearizable=is_linearizable,
                min_version=floor,
            )
            with pytest.raises(spantree.SpantreeError, match="unavailable"):
                client.get_total(min_version=0, consistency=consistency)


def test_python_falls_back_to_a_local_read_while_the_discovered_nodes_are_silent(make_cluster):
    cluster = make_cluster(5, uses_proxy=False)
    cluster.start_and_wait(cluster.members)
    table = cluster.wait_until_settled()
    live_node = max(node for node, entry in table.items() if entry["forest_replica"])
    client = spantree.Client(cluster.get_endpoints([live_node]), timeout_s=5)
    version = client.put_links([(1, 10, 20, 3)]).version
    selector = client._reader._transport._selector.get_value()
    wait_for_result(
        lambda: client.get_total() and len(selector._nodes) >= 5, "all nodes are discovered"
    )
    for _ in range(100):
        client.get_total()
    target = f"/v1/tree?consistency=local&min_version={version}"
    for node in cluster.members - {live_node}:
        cluster.pause_node(node)
    for _ in range(6):
        with pytest.raises(spantree.SpantreeError):
            client.get_total()
        assert cluster.send_request(live_node, target)[0] == 200
        assert client.get_total(min_version=version, consistency="local").version == version
