def test_removal_by_address_can_be_repeated(make_cluster):
    cluster = make_cluster(2, uses_proxy=False)
    cluster.node_flags = {1: ["--role", "gateway"]}
    cluster.start_and_wait([0, 1])

    def remove_node(address):
        return cluster.run_command("nodes", "remove", address, "--wait", nodes=[0])

    for _ in range(2):
        result = remove_node(cluster.get_address(1))
        assert result.returncode == 0, result.stderr
    cluster.wait_until_settled([0])
    assert "0 nodes have the address" in remove_node("127.0.0.1:1").stderr
