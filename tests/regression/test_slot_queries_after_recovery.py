"""The reads that need the slots work across the version gap of a recovery, and stay current."""

from fault_cluster import make_put
from graph_model import parse_csv

SCENARIO = {"updates": [{"op": "delete", "link_id": 1}, make_put(9, 1, 2, 5)]}
READS = {"/v1/links": None, "/v1/sites/links": {"sites": [{"site": 2}]}, "/v1/what-if": SCENARIO}


def test_reads_cross_the_gap_and_refuse_a_lost_version(make_cluster):
    cluster = make_cluster(3)
    cluster.start_and_wait(range(3))
    cluster.put_link_at_all_nodes(1)
    cluster.kill_nodes([0])
    lost_version = cluster.put_link(1, 2)
    cluster.kill_nodes([1, 2])
    cluster.recover_nodes([0])
    # The last epoch is first the gap itself, and then one with an update.
    for link_ids in ["1"], ["1", "7"]:
        if "7" in link_ids:
            cluster.put_link(0, 7)
        version = cluster.fetch_json(0)["version"]
        assert version > lost_version
        graph, site_links, what_if = (cluster.fetch_json(0, *read) for read in READS.items())
        assert [int(reply["version"]) for reply in (graph, site_links, what_if)] == [version] * 3
        assert sorted(row["link_id"] for row in parse_csv(graph["csv"])) == link_ids
        assert [row["link_id"] for row in parse_csv(site_links["csv"])] == ["1"]
        assert [link["link_id"] for link in what_if["left"] + what_if["entered"]] == ["1", "9"]
    for path, body in READS.items():
        for consistency in "local", "linearizable":
            target = f"{path}?consistency={consistency}&min_version={lost_version}"
            assert cluster.send_request(0, target, body)[0] == 410, target
