"""A node must end although its last message cannot be written."""

import contextlib
import os
import resource
import signal

import pytest
from fault_cluster import make_put, wait_for_result


@pytest.fixture
def cluster(make_cluster, tmp_path):
    """One node, whose standard error is a full pipe."""
    pipe_path = tmp_path / "pipe"
    os.mkfifo(pipe_path)
    descriptor = os.open(pipe_path, os.O_RDWR | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, bytes(4096))
    cluster = make_cluster(1, uses_proxy=False)
    cluster.command_prefixes[0] = ["sh", "-c", 'ulimit -c 0; exec "$@" 2>"$0"', pipe_path]
    yield cluster
    os.close(descriptor)


def wait_for_exit_status(cluster):
    return wait_for_result(cluster.list_exited_nodes, "the node exits")[0]


@pytest.mark.parametrize("signal_number", [signal.SIGABRT, signal.SIGALRM])
def test_fatal_signal_ends_the_node(cluster, signal_number):
    cluster.start_and_wait([0])
    cluster.processes[0].send_signal(signal_number)
    assert wait_for_exit_status(cluster) == -signal_number


def test_failed_log_write_ends_the_node(cluster):
    cluster.start_and_wait([0])
    resource.prlimit(cluster.processes[0].pid, resource.RLIMIT_FSIZE, (0, 0))
    assert cluster.send_updates(0, make_put(1, 1, 2, 1))[0] != 200
    assert wait_for_exit_status(cluster) == 1


def test_failed_start_ends_the_node(cluster):
    cluster.get_data_directory(0).write_text("not a directory")
    cluster.start_nodes([0])
    assert wait_for_exit_status(cluster) == 1
