"""Run with the program of commit 5f70cec and a path to write release-3-forced.tar.xz.

| Directory | State of the three nodes, which were killed |
| lagging   | Node 0 lacks the discarded links. No recovery has been forced. |
| missed    | Node 0 has forced a recovery with the emptied node 1. Node 2 is as in `lagging`. |
| returned  | Node 2 has joined the recovered cluster, which has truncated its log. |

`backup` is that of `missed`. Every state has an interrupted import of link 1, the job `nightly`.
"""

import json
import signal
import sys

from fault_cluster import wait_for_result
from first_release_cluster import (
    DISCARDED_LINK_IDS,
    KEPT_LINK_IDS,
    force_recovery_without_node_2,
    wait_until_truncated,
    write_archive,
)
from test_interrupted_imports import import_until_signal

ARCHIVE_NAME = "release-3-forced.tar.xz"


def kill_and_copy_nodes(cluster, name):
    cluster.kill_nodes(range(3))
    for node in range(3):
        cluster.copy_disk(node, f"archive/{name}/node-{node}")


def write_directories(cluster):
    often, never = ["--checkpoint-interval", 0.3], ["--checkpoint-interval", 600]
    cluster.node_flags = dict.fromkeys(range(3), often)
    cluster.start_and_wait(range(3))
    import_until_signal(cluster, cluster.directory / "graph.csv", signal.SIGKILL)
    cluster.fetch_json(0, "/v1/sites/add", {"sites": [{"name": "Oslo"}]})
    expected = {
        "kept_version": cluster.put_link(0, KEPT_LINK_IDS[1]),
        "session": cluster.fetch_json(0, "/v1/sessions", {})["session"],
    }
    wait_until_truncated(cluster, expected["kept_version"])
    cluster.kill_nodes(range(3))
    cluster.node_flags = {0: never, 1: never, 2: often}
    cluster.start_and_wait(range(3))
    cluster.kill_nodes([0])
    for link_id in DISCARDED_LINK_IDS:
        expected["lost_version"] = cluster.put_link(2, link_id)
    wait_for_result(
        lambda: all(
            int.from_bytes(path.read_bytes()[24:32], "little") > expected["kept_version"]
            for path in cluster.get_data_directory(2).glob("*/*.checkpoint")
        ),
        "the checkpoints of node 2 have discarded links",
    )
    kill_and_copy_nodes(cluster, "lagging")

    force_recovery_without_node_2(cluster)
    for link_id in KEPT_LINK_IDS[2:]:
        expected["version"] = cluster.put_link(0, link_id)
    backup = cluster.run_command("backup", cluster.directory / "archive/backup", nodes=[0])
    assert backup.returncode == 0, backup.stderr
    kill_and_copy_nodes(cluster, "missed")

    cluster.node_flags = dict.fromkeys(range(3), often)
    cluster.start_and_wait(range(3))
    wait_until_truncated(cluster, expected["version"])
    kill_and_copy_nodes(cluster, "returned")
    (cluster.directory / "archive/expected.json").write_text(json.dumps(expected))


if __name__ == "__main__":
    write_archive(*sys.argv[1:], write_directories)
