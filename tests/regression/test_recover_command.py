"""`spantree recover`: its report, its refusals, and the directories of every release."""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess

import pytest
from cluster_processes import BINARY, run_command
from fault_cluster import build_fault_library, make_put, wait_for_result
from first_release_cluster import (
    DISCARDED_LINK_IDS,
    KEPT_LINK_IDS,
    FirstReleaseCluster,
    extract_directories,
)
from test_first_release_recovery import list_stored_link_ids
from third_release_cluster import ARCHIVE_NAME

ALL_LINK_IDS = sorted([*KEPT_LINK_IDS[:2], *DISCARDED_LINK_IDS])


@pytest.fixture
def cluster(tmp_path):
    """Three stopped nodes. Node 0 is at version 2, and the others are at version 22."""
    with FirstReleaseCluster(BINARY, tmp_path) as cluster:
        extract_directories(cluster, ARCHIVE_NAME, "lagging")
        cluster.is_founded = True
        yield cluster
    for path in sorted(tmp_path.glob("*.log")):
        print(f"{path}:\n{path.read_text(errors='replace')}")


def run_recover(*arguments):
    result = run_command("recover", *arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def read_files(directory):
    return {path: path.is_dir() or path.read_bytes() for path in directory.rglob("*")}


def check_refusal(directory, text, *arguments):
    """The command must change nothing below `directory`."""
    expected_files = read_files(directory)
    result = run_command("recover", *arguments)
    assert result.returncode == 1 and text in result.stderr, result.stderr
    assert read_files(directory) == expected_files


@pytest.mark.parametrize(
    "survivors, texts, link_ids",
    [
        ([0], ["through version 2 are", "MAY BE LOST: 2 of the 3 log"], KEPT_LINK_IDS[:2]),
        ([0, 1], ["through version 22 are", "show no loss"], ALL_LINK_IDS),
    ],
)
def test_plan_from_summaries_reports_what_it_keeps(cluster, tmp_path, survivors, texts, link_ids):
    directories = list(map(cluster.get_data_directory, survivors))
    expected_files = list(map(read_files, directories))
    summaries = "".join(run_recover("summary", directory) for directory in directories)
    # As `ssh -t` delivers them.
    (tmp_path / "summaries").write_text(summaries + "\n", newline="\r\n")
    report = run_recover("plan", tmp_path / "summaries", "--output", tmp_path / "plan")
    assert list(map(read_files, directories)) == expected_files
    assert all(text in report for text in texts), report
    assert "node-2.invalid" in report.split("are removed")[1]

    for directory in directories:
        assert "now belongs" in run_recover("apply", tmp_path / "plan", directory)
    cluster.start_and_wait(survivors)
    assert list_stored_link_ids(cluster) == link_ids
    assert f"generation {cluster.fetch_json(0, '/v1/status')['generation_id']}," in report


def test_plan_reports_a_loss_that_a_checkpoint_proves(cluster):
    directory = cluster.get_data_directory(2)
    shutil.rmtree(directory / "log")
    checkpoints = {path: path.read_bytes() for path in directory.glob("*/*.checkpoint")}
    assert "the links of version 3 are kept" in cluster.plan_recovery([0, 2]).stdout
    report = cluster.recover_nodes([0, 2], "--source-node", 0)
    assert "WILL BE LOST: a survivor has seen version" in report
    assert list_stored_link_ids(cluster) == KEPT_LINK_IDS[:2]
    assert cluster.fetch_json(2)["link_count"] == 2
    diverged_paths = directory.glob("*/*.diverged")
    assert {path.with_suffix(""): path.read_bytes() for path in diverged_paths} == checkpoints


def test_plan_refuses_unusable_survivors(cluster, make_cluster, tmp_path):
    def check_plan_refusal(text, *arguments):
        check_refusal(tmp_path, text, "plan", *arguments, "--output", tmp_path / "plan")

    other_cluster = make_cluster(1, uses_proxy=False)
    other_cluster.start_and_wait([0])
    other_cluster.kill_nodes([0])
    directory = cluster.get_data_directory(1)
    (tmp_path / "empty").mkdir()
    check_plan_refusal("not the data directory", directory, tmp_path / "empty")
    check_plan_refusal("No such file", tmp_path / "absent")
    check_plan_refusal("is of cluster", directory, other_cluster.get_data_directory(0))
    check_plan_refusal("two summaries", directory, directory)
    check_plan_refusal("--source-node", directory, "--source-node", 2)
    check_plan_refusal("no survivor has the advertised", directory, "--new-address", "a:1=b:1")
    address_change = ["--new-address", f"{cluster.get_address(1)}={cluster.get_address(0)}"]
    check_plan_refusal("address", *address_change, directory, cluster.get_data_directory(0))
    (directory / "shard/slot-1.checkpoint").unlink()
    check_plan_refusal("for slots 1;", directory)
    (tmp_path / "plan").touch()
    check_plan_refusal("exists", cluster.get_data_directory(0))


def test_apply_refuses_a_damaged_plan_and_other_directories(cluster, tmp_path):
    directory, path = cluster.get_data_directory(0), tmp_path / "plan"
    run_recover("plan", directory, "--output", path)
    check_refusal(tmp_path, "does not list node 1", "apply", path, cluster.get_data_directory(1))
    check_refusal(tmp_path, "has changed", "apply", path, tmp_path / "lagging/node-0")

    text = path.read_text()
    record = json.loads(text)
    for cause, contents in [
        ("is empty", ""),
        ("is damaged", text[: len(text) // 2]),
        ("is damaged", json.dumps({**record, "data": record["data"][:-2]})),
        ("is damaged", json.dumps({**record, "data": "xy"})),
        ("format version 3", json.dumps({**record, "format_version": 3})),
        ("is a directory summary", run_recover("summary", directory)),
        ("2 recovery plans", text * 2),
    ]:
        path.write_text(contents)
        check_refusal(tmp_path, cause, "apply", path, directory)


def test_running_or_changed_node_is_refused(make_cluster, tmp_path):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    cluster.kill_nodes([0])
    directory, path = cluster.get_data_directory(0), tmp_path / "plan"
    run_recover("plan", directory, "--output", path)
    cluster.start_and_wait([0])
    version = cluster.put_link(0, 1)
    for arguments in (["summary"], ["plan", "--output", tmp_path / "other"], ["apply", path]):
        result = run_command("recover", *arguments, directory)
        assert result.returncode == 1 and "in use by another process" in result.stderr
    cluster.kill_nodes([0])
    check_refusal(directory, "has changed", "apply", path, directory)
    cluster.start_and_wait([0])
    assert cluster.fetch_json(0)["version"] == version


@pytest.mark.skipif(os.geteuid() != 0, reason="chown needs root")
def test_directory_of_another_user_is_refused(cluster, tmp_path):
    directory = cluster.get_data_directory(0)
    run_recover("plan", directory, "--output", tmp_path / "plan")
    os.chown(directory / "gateway", 12345, -1)
    check_refusal(directory, "belongs to user id 12345", "apply", tmp_path / "plan", directory)


def test_repeated_apply_keeps_the_later_writes(cluster, tmp_path):
    cluster.recover_nodes([0])
    version = cluster.put_link(0, 500)
    cluster.kill_nodes([0])
    assert "already belongs" in run_recover("apply", cluster.plan_path, tmp_path / "node-0")
    cluster.start_and_wait([0])
    assert cluster.fetch_json(0, "/v1/links/500")["link"]
    assert cluster.fetch_json(0)["version"] == version


def test_apply_that_is_killed_at_any_rename_can_be_repeated(cluster, tmp_path, monkeypatch):
    directory, new_address = cluster.get_data_directory(1), f"127.0.0.1:{cluster.get_peer_port(1)}"
    address_change = ["--new-address", f"{cluster.get_address(1)}={new_address}"]
    monkeypatch.setattr(cluster, "get_address", lambda node: new_address)
    cluster.seeds = [1]
    environment = {**os.environ, "LD_PRELOAD": str(build_fault_library(tmp_path))}
    for rename_count in itertools.count(1):
        cluster.replace_disk(1, tmp_path / "lagging/node-1")
        path = tmp_path / f"plan-{rename_count}"
        run_recover("plan", directory, "--output", path, *address_change)
        result = subprocess.run(
            [BINARY, "recover", "apply", path, directory],
            env={**environment, "KILL_AFTER_RENAME_COUNT": str(rename_count)},
        )
        if result.returncode == 0:
            break
        assert result.returncode == -signal.SIGKILL
        run_recover("apply", path, directory)
        cluster.start_and_wait([1])
        assert cluster.fetch_json(1)["link_count"] == len(ALL_LINK_IDS)
    assert rename_count > 4


@pytest.mark.parametrize("is_in_file", [False, True], ids=["flag", "toml"])
def test_force_flag_is_refused_with_its_replacement(tmp_path, is_in_file):
    (tmp_path / "node.toml").write_text("force-log-recovery = true\n")
    flags = ["--config", tmp_path / "node.toml"] if is_in_file else ["--force-log-recovery"]
    result = run_command("node", "--data-dir", tmp_path / "data", "--seeds", "127.0.0.1", *flags)
    assert result.returncode == 1 and "spantree recover plan" in result.stderr
    assert not (tmp_path / "data").exists()


def test_apply_changes_no_directory_if_it_refuses_one(cluster):
    assert cluster.plan_recovery([0, 1]).returncode == 0
    directories = list(map(cluster.get_data_directory, range(3)))
    check_refusal(directories[0], "does not list node 2", "apply", cluster.plan_path, *directories)


def test_plan_reports_lost_writes_below_the_kept_version(cluster):
    """Node 0 skips beyond version 22, without the writes 3 to 22."""
    assert cluster.plan_recovery([0]).returncode == cluster.apply_plan(0).returncode == 0
    report = cluster.plan_recovery([0, 1], "--source-node", 0).stdout
    (line,) = [line for line in report.splitlines() if "whatever their versions" in line]
    assert line.startswith("  node 1 "), report


def test_plan_does_not_call_a_version_kept_that_a_later_leader_has_reassigned(make_cluster):
    cluster = make_cluster(3)
    cluster.start_and_wait(range(3))
    link_ids = itertools.count(0x1122334455)

    def append_only_to_leader():
        """Returns [leader], or None if it has stepped down before the write."""
        cluster.set_modes({})
        cluster.put_link_at_all_nodes(1)
        leader, link_id = cluster.find_leader(0), next(link_ids)
        session = cluster.fetch_json(leader, "/v1/sessions", {})["session"]
        updates = [make_put(link_id + (index << 40), 8, index + 9, 1) for index in range(5000)]
        request = {"session": session, "sequence": 1, "updates": updates}
        # The leader admits the write only while its heartbeats are answered.
        cluster.add_partition([leader], range(3), mode="drop_large")
        cluster.send_request(leader, "/v1/updates", request, timeout_s=1)
        holders = [
            path.parents[1]
            for path in cluster.directory.glob("node-?/log/segment-*")
            if link_id.to_bytes(5, "little") in path.read_bytes()
        ]
        return [leader] if holders == [cluster.get_data_directory(leader)] else None

    (leader,) = wait_for_result(append_only_to_leader, "only the leader has a write")
    cluster.kill_nodes([leader])
    lost_version = cluster.put_link((leader + 1) % 3, 2)
    cluster.kill_nodes(range(3))
    report = cluster.recover_nodes([leader])
    assert cluster.list_link_ids(leader, [1, 2]) == [1]
    assert int(re.search(r"through version (\d+) are kept", report)[1]) < lost_version, report
    assert "other writes may have been acknowledged" in report
