"""Run with a path to write an archive of a data directory, a backup and what clients stored."""

import json
import sys
import tarfile
import tempfile
from pathlib import Path
from typing import Any, Sequence

from cluster_processes import BINARY, wait_until
from verified_cluster import VerifiedCluster

JOB_KEY = 7
LOGGED_JOB_KEY = 8
JOB_CHECKSUM = "12345678901234567890"
# A data directory is bound to its address, so the address must not depend on the free ports.
ADVERTISED_ADDRESS = "node.invalid:7000"


class ArchivedCluster(VerifiedCluster):
    """One node with three slots, whose data directory is `directory`/data."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory, node_count=1)
        peer_port = self.base_port + 1
        command: Sequence[object] = (
            *(BINARY, "node", "--data-dir", directory / "data", "--slots", 3),
            *("--seeds", ADVERTISED_ADDRESS, "--advertise", ADVERTISED_ADDRESS),
            *("--connect-to", f"{ADVERTISED_ADDRESS}=127.0.0.1:{peer_port}"),
            *("--peer-port", peer_port, "--http-port", self.base_port, "--founding-delay", 0.01),
        )
        self.nodes = [
            {
                "http": f"http://127.0.0.1:{self.base_port}",
                "data_dir": directory / "data",
                "log": directory / "node-0.log",
                "command": [str(argument) for argument in command],
            }
        ]


def write_checkpoints(cluster: ArchivedCluster) -> dict[str, Any]:
    """Returns a request of which only the log's snapshot has a record."""
    client = cluster.client
    client.fetch_json("/v1/sites/add", {"sites": [{"name": "Köln"}]})
    session = client.fetch_json("/v1/sessions", {})["session"]
    client.fetch_json(f"/v1/jobs?key={JOB_KEY}&session={session}", {})
    updates = [{"op": "put", **link} for link in cluster.generator.generate_links(80)]
    request = {"session": session, "sequence": 1, "updates": updates}
    client.fetch_json("/v1/updates", request)
    cluster.model.apply_updates(updates)
    wait_until(lambda: client.fetch_json("/v1/status")["truncated_version"], "the log is truncated")
    return request


def write_log_entries(cluster: ArchivedCluster) -> None:
    """Stores a site name, a short request, a bulk run, a packed request, and their deltas."""
    cluster.client.fetch_json("/v1/sites/add", {"sites": [{"name": "Bonn"}]})
    cluster.write_random_updates(20)
    cluster.verify_state()
    # A new leader starts a bulk run without waiting for the end of ordinary writes.
    cluster.stop()
    cluster.restart_node(0)
    updates = [{"op": "put", **link, "cost": "999"} for link in cluster.generator.generate_links(9)]
    cluster.client.stage_updates(updates)
    cluster.model.apply_updates(updates)
    wait_until(lambda: "applied the bulk run" in cluster.read_logs(), "the bulk run is applied")
    cluster.write_random_updates(130)
    cluster.verify_state()


def write_logged_job(cluster: ArchivedCluster) -> dict[str, Any]:
    """Returns the state of a job with a checksum, of which only log entries have a record."""
    client = cluster.client
    session = client.fetch_json("/v1/sessions", {})["session"]
    client.fetch_json(f"/v1/jobs?key={LOGGED_JOB_KEY}&session={session}", {})
    updates = [{"op": "put", **link} for link in cluster.generator.generate_links(5)]
    request = {"session": session, "sequence": 1, "updates": updates}
    client.fetch_json(f"/v1/updates?job_checksum={JOB_CHECKSUM}", request)
    cluster.model.apply_updates(updates)
    return {"update_count": len(updates), "other_update_count": 0, "job_checksum": JOB_CHECKSUM}


def write_files(cluster: ArchivedCluster) -> None:
    cluster.restart_node(0, "--checkpoint-interval", "0.1")
    cluster.run_json_command("cluster", "init")
    request = write_checkpoints(cluster)
    cluster.stop()
    # A directory with its temporary file's name fails a checkpoint, so the log is not truncated.
    blockers = [Path(f"{path}.incomplete") for path in cluster.directory.rglob("*.checkpoint")]
    for path in blockers:
        path.mkdir()
    cluster.restart_node(0)
    write_log_entries(cluster)
    logged_job = write_logged_job(cluster)
    cluster.run_json_command("backup", cluster.directory / "backup")
    expected = {
        "version": cluster.model.version,
        "links": cluster.model.links,
        "sites": cluster.client.fetch_json("/v1/sites")["sites"],
        "first_request": request,
        "logged_job": logged_job,
    }
    (cluster.directory / "expected.json").write_text(json.dumps(expected))
    cluster.stop()
    for path in blockers:
        path.rmdir()


def write_archive(archive_path: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = ArchivedCluster(Path(directory))
        try:
            write_files(cluster)
        finally:
            cluster.stop()
        with tarfile.open(archive_path, "w:xz") as archive:
            for name in ("data", "backup", "expected.json"):
                archive.add(cluster.directory / name, name)


if __name__ == "__main__":
    write_archive(sys.argv[1])
