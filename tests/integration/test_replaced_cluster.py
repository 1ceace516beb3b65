"""Clients do not confuse two clusters that have had one address."""

import shutil
import signal
import subprocess

import pytest
import spantree
from cluster_processes import BINARY, TIMEOUT_S, wait_until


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
            changes_after_export = client.watch_tree(client.export_tree().version)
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
        for changes in started_changes, unstarted_changes, changes_after_export:
            if is_replaced:
                with pytest.raises(spantree.SpantreeError, match="history_truncated.*belongs to"):
                    next(changes)
            else:
                assert next(changes).version == 2


@pytest.mark.parametrize("is_replaced", [True, False])
def test_interrupted_import_advises_to_skip_rows_only_in_their_cluster(start_cluster, is_replaced):
    cluster = start_cluster(1)
    command = [
        BINARY,
        "import",
        "-",
        "--job",
        "",
        "--no-bulk",
        "--batch-rows",
        "1000",
        "--prefetch-rows",
        "1000",
    ]
    command += ["--timeout", "2", "--endpoints", cluster.endpoints[0]]
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, text=True, **pipes) as process:
        try:
            # The reader waits for a second block of 4 MiB after fewer than 4,000 rows.
            process.stdin.write("id,from,to,cost,label\n")
            process.stdin.writelines(f"{index},1,2,1,{'x' * 900}\n" for index in range(5000))
            process.stdin.flush()
            wait_until(
                lambda: cluster.client.fetch_json("/v1/tree")["version"] == 3000, "rows are stored"
            )
            # Its acknowledgement follows those of the import.
            cluster.client.write_updates([{"op": "delete", "link_id": 9999}])
            if is_replaced:
                cluster.stop()
                shutil.rmtree(cluster.directory)
                cluster.start()
            process.send_signal(signal.SIGINT)
            process.wait(TIMEOUT_S)
        finally:
            process.kill()
        message = process.stderr.read()
    assert ("may have been lost" if is_replaced else "continue with --skip-rows 3000") in message
