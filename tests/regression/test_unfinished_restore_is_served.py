"""A recovery does not serve the checkpoints of an unfinished restore as a complete graph."""

import signal
import subprocess
import time

import pytest
from cluster_processes import PREVIOUS_RELEASE_BINARY
from fault_cluster import wait_for_result
from previous_release import needs_previous_release
from test_backup_commands import is_update_request, run_proxy

LINK_COUNT = 40_000  # A request of 30,000 links, and one of 10,000.


@pytest.mark.parametrize(
    ("is_damaged", "is_previous_release"),
    [(False, False), (True, False), pytest.param(True, True, marks=needs_previous_release)],
)
def test_unfinished_restore_stays_unreadable(
    make_cluster, tmp_path, is_damaged, is_previous_release
):
    source = make_cluster(1, uses_proxy=False)
    target = make_cluster(1, ["--checkpoint-interval", 0.5], uses_proxy=False)
    for cluster in (source, target):
        if is_previous_release:
            cluster.binary = str(PREVIOUS_RELEASE_BINARY)
        cluster.start_and_wait([0])
    rows = "".join(f"{index},{index},{index + 1},1\n" for index in range(1, LINK_COUNT + 1))
    (tmp_path / "links.csv").write_text(f"link_id,site_a,site_b,cost\n{rows}")
    assert source.run_command("import", tmp_path / "links.csv").returncode == 0
    assert source.run_command("backup", tmp_path / "backup").returncode == 0

    def refuse_last_write(body):
        """Writes arrive in any order, so the size selects it. Port 0 refuses connections."""
        is_last_write = is_update_request(body) and 100_000 < len(body) < 500_000
        return 0 if is_last_write else target.get_http_port(0)

    with run_proxy(refuse_last_write) as endpoint:
        command = [target.binary, "restore", tmp_path / "backup", "--endpoints", endpoint]
        with subprocess.Popen([*command, "--base-version", "1000000"]) as restore:
            try:
                wait_for_result(
                    lambda: target.fetch_json(0, "/v1/status")["truncated_version"] > 1_000_000,
                    "the first write is in the checkpoints",
                )
            finally:
                restore.kill()
    time.sleep(0.5)  # The compaction follows the truncation.
    target.kill_nodes([0], signal.SIGTERM)
    if is_damaged:
        (target.get_data_directory(0) / "log/snapshot").write_bytes(b"damaged")

    plan = target.plan_recovery([0])
    if is_damaged:
        assert plan.returncode == 1 and "of an unfinished restore" in plan.stderr, plan.stdout
        return
    assert plan.returncode == 0, plan.stderr
    assert target.apply_plan(0).returncode == 0
    target.start_nodes([0])

    def has_result():
        status, body = target.send_request(0, "/v1/tree")
        return (status == 200 or "restore" in str(body)) and (status, body)

    status, body = wait_for_result(has_result, "the node answers or reports the restore")
    assert status == 503, f"{status=} {body=}\n{plan.stdout}"
