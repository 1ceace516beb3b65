import signal
import subprocess

from cluster_processes import TIMEOUT_S
from fault_cluster import wait_for_result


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


def test_removal_is_awaited_after_the_exit_of_the_only_endpoint(make_cluster):
    cluster = make_cluster(4, uses_proxy=False)
    cluster.start_and_wait(range(4))
    command = cluster.make_command(
        "nodes", "remove", cluster.get_address(0), "--wait", "--timeout", 10, nodes=[0]
    )
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as process:
        # The pause prevents a poll between the node's deletion and its exit.
        assert process.stderr.readline().startswith("waiting for 1 nodes")
        process.send_signal(signal.SIGSTOP)
        try:
            wait_for_result(cluster.list_exited_nodes, "the removed node has exited")
        finally:
            process.send_signal(signal.SIGCONT)
        output, errors = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 0, errors
    assert cluster.get_address(0) not in output and cluster.get_address(1) in output
