"""The memory that a restore needs on a small node, and after an interruption."""

import signal
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

from cluster_processes import BINARY, PREVIOUS_RELEASE_BINARY
from fault_cluster import FaultCluster, wait_for_result
from known_issues import check_promise, mark_known_issue
from previous_release import needs_previous_release
from test_admission_limits import read_peak_mib


def generate_dense_rows(link_count: int, site_count: int) -> Iterable[str]:
    for index in range(link_count):
        site_a, site_b = index % site_count, index * 7919 % (site_count - 4)
        yield f"{index},{site_a},{site_b},{index * 31 % 9973}\n"


def make_backup(make_cluster, directory: Path, rows: Iterable[str]) -> Path:
    path = directory / "graph.csv"
    path.write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    source = make_cluster(1, uses_proxy=False)
    source.start_and_wait([0])
    assert source.run_command("import", path, "--bulk").returncode == 0
    assert source.run_command("backup", directory / "backup").returncode == 0
    source.kill_nodes([0])
    return directory / "backup"


def restore_until_full(make_cluster, backup: Path, limit_mib: int) -> FaultCluster:
    target = make_cluster(1, uses_proxy=False)
    target.node_flags[0] = ["--memory-limit", f"{limit_mib}MiB"]
    target.start_and_wait([0])
    result = target.run_command("restore", backup, "--timeout", 6)
    assert "repeat the command" in result.stderr, result.stderr
    return target


def wait_for_forest_metrics(cluster: FaultCluster) -> dict[str, int]:
    """Returns them once the forest has all stored updates."""

    def get_current_metrics():
        status = cluster.fetch_json(0, "/v1/status")
        (forest,) = (service for service in status["services"] if service["role"] == "forest")
        return forest["metrics"].get("version") == status["version"] and forest["metrics"]

    return wait_for_result(get_current_metrics, "the forest has all stored updates")


def test_resumed_restore_uses_a_bulk_run(make_cluster, tmp_path) -> None:
    link_count = 800_000
    rows = (f"{index},{2 * index},{2 * index + 1},1\n" for index in range(link_count))
    backup = make_backup(make_cluster, tmp_path, rows)
    target = restore_until_full(make_cluster, backup, 290)  # Stores about half of the links.
    target.kill_nodes([0])
    target.node_flags[0] = ["--memory-limit", "2GiB"]
    target.start_and_wait([0])
    run_count = wait_for_forest_metrics(target)["bulk_epochs_total"]

    result = target.run_command("restore", backup)
    assert result.returncode == 0, result.stderr
    assert target.fetch_json(0)["link_count"] == link_count
    assert wait_for_forest_metrics(target)["bulk_epochs_total"] > run_count


@needs_previous_release
def test_restore_that_the_previous_release_began_resumes(make_cluster, tmp_path) -> None:
    """That release also restores the links that the backup's log deletes."""
    source, target = (make_cluster(1, uses_proxy=False) for _ in range(2))
    source.binary = target.binary = str(PREVIOUS_RELEASE_BINARY)
    path, backup = tmp_path / "graph.csv", tmp_path / "backup"
    rows = (f"{index},{2 * index},{2 * index + 1},1\n" for index in range(300_000))
    path.write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    source.start_and_wait([0])
    assert source.run_command("import", path).returncode == 0
    assert source.send_updates(0, {"op": "delete", "link_id": 0})[0] == 200
    assert source.run_command("backup", backup).returncode == 0
    target.node_flags[0] = ["--memory-limit", "150MiB"]
    target.start_and_wait([0])
    assert "repeat the command" in target.run_command("restore", backup, "--timeout", 3).stderr
    target.kill_nodes([0])

    target.binary, target.node_flags[0] = str(BINARY), ["--memory-limit", "2GiB"]
    target.start_and_wait([0])
    result = target.run_command("restore", backup)
    assert result.returncode == 0, result.stderr
    assert target.fetch_json(0)["link_count"] == 299_999


def test_restore_keeps_a_small_node_within_its_memory_limit(make_cluster, tmp_path) -> None:
    limit_mib = 120
    backup = make_backup(make_cluster, tmp_path, generate_dense_rows(1_000_000, 5003))
    target = restore_until_full(make_cluster, backup, limit_mib)
    wait_for_forest_metrics(target)
    assert read_peak_mib(target) <= limit_mib


def test_restore_of_a_full_node_resumes_near_its_end(make_cluster, tmp_path) -> None:
    link_count, base_version = 1_680_000, 10**9  # An uninterrupted restore of link_count fits.
    backup = make_backup(make_cluster, tmp_path, generate_dense_rows(link_count, 50_021))
    target = make_cluster(1, ["--memory-limit", "300MiB"], uses_proxy=False)
    target.start_and_wait([0])
    arguments = ["restore", backup, "--timeout", 6, "--base-version", base_version]
    with subprocess.Popen(target.make_command(*arguments)) as process:
        while process.poll() is None:
            if target.fetch_json(0, "/v1/status")["version"] >= base_version + 0.9 * link_count:
                process.kill()
            time.sleep(0.005)
    wait_for_forest_metrics(target)

    result = target.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    assert read_peak_mib(target) <= 300


BATCH_SIZE = 5_000


def send_csv(cluster: FaultCluster, body: str) -> bool:
    headers = {"Content-Type": "text/csv"}
    return cluster.send_request(0, "/v1/updates", body, headers=headers)[0] == 200


def fill_with_disjoint_links(cluster: FaultCluster, link_count: int) -> int:
    """Appends to the `link_count` stored links until puts stay refused. Returns the new count."""
    refusal_count = 0
    while refusal_count < 8:
        link_ids = range(link_count, link_count + BATCH_SIZE)
        rows = (f"{each},{2 * each},{2 * each + 1},{each % 997}\n" for each in link_ids)
        if send_csv(cluster, "link_id,site_a,site_b,cost\n" + "".join(rows)):
            link_count, refusal_count = link_count + BATCH_SIZE, 0
        else:
            refusal_count += 1
            time.sleep(0.3)
    return link_count


@mark_known_issue("a short log is restored by ordinary epochs", is_strict=False)
def test_backup_of_a_small_full_node_with_puts_in_its_log_fits(make_cluster, tmp_path) -> None:
    flags = ["--memory-limit", "150MiB"]
    source = make_cluster(1, [*flags, "--checkpoint-interval", 1], uses_proxy=False)
    source.start_and_wait([0])
    full_count = fill_with_disjoint_links(source, 0)
    kept_count = full_count - 60_000
    for first_id in range(kept_count, full_count, BATCH_SIZE):
        rows = "".join(f"delete,{each}\n" for each in range(first_id, first_id + BATCH_SIZE))
        wait_for_result(lambda: send_csv(source, "op,link_id\n" + rows), "the links are deleted")
    version = source.fetch_json(0)["version"]
    wait_for_result(
        lambda: source.fetch_json(0, "/v1/status")["truncated_version"] == version,
        "the log is truncated",
    )
    source.kill_processes([0], signal.SIGTERM)
    source.flags = flags
    source.start_and_wait([0])
    fill_with_disjoint_links(source, kept_count)
    result = source.run_command("backup", tmp_path / "backup")
    assert result.returncode == 0, result.stderr

    target = make_cluster(1, flags, uses_proxy=False)
    target.start_and_wait([0])
    result = target.run_command("restore", tmp_path / "backup", "--timeout", 6)
    check_promise(result.returncode == 0, result.stderr)
