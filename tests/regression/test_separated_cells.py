"""The forest nodes reach all other nodes, but not each other."""

import itertools

from fault_cluster import make_put, poll_until

ROLES = ["log"] + ["forest"] * 3 + ["shard"] * 4


def test_write_commits_while_the_forest_nodes_are_separated(make_cluster):
    cluster = make_cluster(len(ROLES))
    cluster.node_flags = {node: ["--role", role] for node, role in enumerate(ROLES)}
    cluster.start_and_wait(range(len(ROLES)))
    cluster.put_link(0, 1)
    for first, second in itertools.combinations((1, 2, 3), 2):
        cluster.add_partition([first], [second])
    cluster.add_partition([4], [1, 2, 3])
    is_acknowledged = poll_until(
        lambda: cluster.send_updates(0, make_put(2, 2, 3, 1))[0] == 200, 15
    )
    assert is_acknowledged, "no epoch commits for 15 s"
