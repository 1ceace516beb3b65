"""A recovery that omits running nodes is refused, or else leaves only one cluster that writes."""

import pytest
from authorities import initialize_authority
from cluster_processes import Cluster, run_command
from fault_cluster import wait_for_result

REFUSAL = "the cluster still serves at"


def test_recovery_is_refused_while_omitted_nodes_serve(make_cluster):
    cluster = make_cluster(3, max_node_count=4)
    cluster.start_and_wait(range(3))
    cluster.kill_nodes([0])
    cluster.put_link(1, 1)
    plan = cluster.plan_recovery([0])
    assert plan.returncode == 1 and REFUSAL in plan.stderr and not cluster.plan_path.exists()
    new_address = f"{cluster.get_address(0)}={cluster.get_address(3)}"
    assert cluster.plan_recovery([0], "--new-address", new_address).returncode == 0

    cluster.kill_processes([1, 2])
    assert cluster.plan_recovery([0]).returncode == 0
    cluster.start_and_wait([1, 2])
    result = cluster.apply_plan(0)
    assert result.returncode == 1 and REFUSAL in result.stderr
    cluster.start_and_wait([0])
    assert cluster.list_link_ids(0, [1]) == [1]


def test_refusal_needs_no_credentials_under_tls(tmp_path):
    security_directory = initialize_authority(tmp_path / "authority") / "hosts/localhost"
    cluster = Cluster(tmp_path / "cluster", 3, ["--security-dir", str(security_directory)])
    cluster.start()
    plan_path = tmp_path / "plan"

    def is_plan_refused():
        plan_path.unlink(missing_ok=True)
        arguments = ("recover", "plan", cluster.nodes[0]["data_dir"], "--output", plan_path)
        return f"{REFUSAL} https://" in run_command(*arguments).stderr

    try:
        cluster.stop_node(0)
        wait_for_result(is_plan_refused, "the other nodes have a leader")
    finally:
        cluster.stop()


def wait_for_problem(cluster, node, text):
    def has_problem():
        status = cluster.fetch_json(node, "/v1/status")
        return not status["healthy"] and text in str(status["problems"])

    wait_for_result(has_problem, f"node {node} reports {text!r}")


@pytest.mark.parametrize("remedy", ["empty", "remove"])
def test_only_the_recovered_cluster_writes_once_the_two_have_met(make_cluster, remedy):
    cluster = make_cluster(4)
    omitted_nodes = [1, 2, 3]
    cluster.start_and_wait(range(4))
    cluster.put_link_at_all_nodes(1)
    cluster.add_partition([0], omitted_nodes)
    cluster.recover_beside_nodes([0], omitted_nodes)
    cluster.put_link(0, 2)
    cluster.put_link(1, 3)

    cluster.set_modes({})
    wait_for_problem(cluster, 0, "generation 0 of this cluster still has a leader")
    wait_for_problem(cluster, 1, "node 0 has been recovered without it")
    cluster.assert_former_generation_refuses_writes(1)
    cluster.put_link(0, 4)
    assert cluster.list_link_ids(0, range(100)) == [1, 2, 4]

    cluster.add_partition([0], omitted_nodes)
    cluster.kill_processes(omitted_nodes)
    cluster.start_and_wait(omitted_nodes)
    cluster.assert_former_generation_refuses_writes(2)

    cluster.replace_disk(0)
    cluster.set_modes({})
    if remedy == "empty":
        cluster.start_and_wait([0])
    else:
        result = cluster.run_command("nodes", "remove", 0, nodes=omitted_nodes)
        assert result.returncode == 0, result.stderr
    cluster.put_link(1, 5)
    assert cluster.list_link_ids(1, range(100)) == [1, 3, 5]
