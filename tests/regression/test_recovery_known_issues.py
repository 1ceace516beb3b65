"""Known issues of recoveries and removals. A fix removes its mark and its line in the README."""

from fault_cluster import wait_for_result
from known_issues import check_promise, mark_known_issue

FORCE_FLAGS = ["--force-log-recovery"]


@mark_known_issue("a restore requires version 0, and a forced recovery skips versions")
def test_cluster_without_writes_accepts_a_restore_after_a_forced_recovery(make_cluster, tmp_path):
    source, target = [make_cluster(1, uses_proxy=False) for _ in range(2)]
    source.start_and_wait([0])
    source.put_link(0, 1)
    assert source.run_command("backup", tmp_path / "backup").returncode == 0
    source.kill_nodes([0])
    target.start_and_wait([0])
    target.kill_nodes([0])
    target.replace_disk(0, target.copy_disk(0, "copy"))
    target.start_nodes([0], FORCE_FLAGS)
    wait_for_result(lambda: target.fetch_json(0)["version"], "the recovery has skipped versions")
    result = target.run_command("restore", tmp_path / "backup")
    check_promise(result.returncode == 0, result.stderr)
