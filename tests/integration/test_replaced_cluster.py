"""A watch does not join the changes of two clusters that have had one address."""

import shutil
import signal
import subprocess

import pytest
import spantree
from cluster_processes import BINARY, TIMEOUT_S


@pytest.mark.parametrize("is_replaced", [True, False])
def test_watch_continues_only_in_its_own_cluster(start_cluster, is_replaced):
    cluster = start_cluster(1)
    command = [BINARY, "watch", "--from-version", "0", "--until-version", "2"]
    command += ["--endpoints", cluster.endpoints[0]]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    client = spantree.Client(cluster.endpoints)
    with client, subprocess.Popen(command, text=True, **pipes) as process:
        try:
            client.put_links([(1, 10, 20, 1)])
            started_changes, unstarted_changes = client.watch_tree(0), client.watch_tree()
            assert next(started_changes).version == 1
            assert process.stdout.readline()
            process.send_signal(signal.SIGSTOP)
            cluster.stop()
            if is_replaced:
                shutil.rmtree(cluster.directory)
            cluster.start()
            with spantree.Client(cluster.endpoints) as writer:
                for link_id in (2, 3) if is_replaced else (2,):
                    writer.put_links([(link_id, 10, 20 + link_id, 1)])
            process.send_signal(signal.SIGCONT)
            message = process.communicate(timeout=TIMEOUT_S)[1]
        finally:
            process.kill()
        assert (process.returncode != 0) == is_replaced, message
        for changes in started_changes, unstarted_changes:
            if is_replaced:
                with pytest.raises(spantree.SpantreeError, match="history_truncated.*belongs to"):
                    next(changes)
            else:
                assert next(changes).version == 2
