"""What the commands do when their arguments, their input, their output or a node fails."""

import json
import random
import re
import subprocess

import pytest
from cluster_processes import BINARY, TIMEOUT_S, run_command, wait_until

HEADER = "link_id,site_a,site_b,cost\n"


def format_path_graph(link_count):
    return HEADER + "".join(f"{index},{index},{index + 1},1\n" for index in range(link_count))


def start_command(cluster, *arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE):
    command = [str(argument) for argument in (BINARY, *arguments)]
    command += ["--endpoints", ",".join(cluster.endpoints)]
    return subprocess.Popen(command, stdin=stdin, stdout=stdout, stderr=subprocess.PIPE, text=True)


def test_malformed_row_stops_a_file_before_sending_and_a_pipe_at_its_request(
    start_cluster, tmp_path
):
    cluster = start_cluster(1)
    text = format_path_graph(25) + "25,1,2,x\n"
    path = tmp_path / "graph.csv"
    path.write_text(text)
    result = cluster.run_client_command("import", path, "--batch-rows", 10)
    assert result.returncode == 1
    assert 'line 27 (row 26): cost "x"' in result.stderr and "no row was stored" in result.stderr
    assert cluster.run_json_command("total")["version"] == 0

    process = start_command(
        cluster, "import", "-", "--no-bulk", "--batch-rows", 10, "--prefetch-rows", 10
    )
    assert "rows 1 to 20 were stored" in process.communicate(text, TIMEOUT_S)[1]
    assert process.returncode == 1
    assert cluster.run_json_command("total")["version"] == 20


def test_skip_rows_omits_the_first_rows(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text(format_path_graph(25))
    assert cluster.run_json_command("import", path, "--skip-rows", 22)["version"] == 3
    links = cluster.run_json_command("export")["links"]
    assert sorted(link["link_id"] for link in links) == ["22", "23", "24"]


def test_bulk_import_takes_one_epoch_and_matches_ordinary_puts(start_cluster, tmp_path):
    generator = random.Random(1)
    rows = [
        f"put,{link_id},{generator.randrange(2000)},{generator.randrange(2000)},"
        f"{generator.randrange(-50, 5000) / 100}\n"
        for link_id in [*range(20_000), *range(0, 20_000, 7)]
    ]
    path = tmp_path / "graph.csv"
    path.write_text("op," + HEADER + "".join(rows))
    cluster = start_cluster(3)
    bulk_result = cluster.run_json_command("import", path, "--bulk", "--batch-rows", 3000)
    assert cluster.run_json_command("status")["epoch"] == 1
    bulk_links = sorted(cluster.run_client_command("export").stdout.splitlines())

    updates_path = tmp_path / "updates.csv"
    deletes = "".join(f"delete,{link_id},,,\n" for link_id in range(20_000))
    updates_path.write_text("op," + HEADER + deletes)
    assert cluster.run_json_command("apply", updates_path)["link_count"] == 0
    result = cluster.run_json_command("import", path, "--no-bulk", "--batch-rows", 3000)
    assert (bulk_result["version"], bulk_result["total_cost"]) == (len(rows), result["total_cost"])
    assert sorted(cluster.run_client_command("export").stdout.splitlines()) == bulk_links


def test_command_fails_if_its_output_is_not_writable(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("SPANTREE_ENDPOINTS", start_cluster(1).endpoints[0])
    monkeypatch.chdir(tmp_path)
    (tmp_path / "graph.csv").write_text(format_path_graph(3))
    for arguments in [
        "import graph.csv",
        "export",
        "verify graph.csv",
        "plan --sites 10 --links 10",
        "generate metro --sites 1000 --output -",
        "security init --dir security",
    ]:
        with open("/dev/full", "w") as full_device:
            result = subprocess.run(
                [BINARY, *arguments.split()], stdout=full_device, stderr=subprocess.PIPE
            )
        assert result.returncode == 1 and b"No space left on device" in result.stderr, arguments


def test_cluster_on_a_full_disk_reports_why_it_is_not_ready(tmp_path):
    script = 'ip link set lo up && mount -t tmpfs -o size=2m tmpfs "$1" && exec "$0" cluster up'
    command = ["timeout", str(TIMEOUT_S), "unshare", "--map-root-user", "--mount", "--net"]
    command += ["sh", "-c", script + ' --nodes 1 --data-dir "$1"', BINARY, tmp_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        line = next((line for line in process.stderr if "the disk is full" in line), "")
        process.terminate()
    assert line.startswith("waiting for node 0; ")


@pytest.mark.parametrize(
    "arguments, expected",
    [
        ("imprt graph.csv", 'verify, but found "imprt"'),
        ("nodes", "list, drain, remove, set-role, but found none"),
        ("total --timeout nan", '--timeout "nan" is not a number'),
        ("node --session-timeout NaN", '--session-timeout "NaN" is not a number'),
        ("node --max-epoch-updates 0x10", '"0x10" is not an unsigned'),
        ("watch --from-version -1", '--from-version "-1" is not an unsigned'),
        ("total --min-version 18446744073709551616", "is not an unsigned"),
    ],
)
def test_usage_error_names_the_argument(arguments, expected):
    result = run_command(*arguments.split())
    assert result.returncode != 0 and expected in result.stderr


def test_query_names_an_absent_link_or_site(start_cluster, tmp_path):
    cluster = start_cluster(2, "--roles", "log+forest,shard")
    (tmp_path / "graph.csv").write_text(HEADER + "1,10,20,1\n2,10,20,2\n3,30,40,1\n")
    cluster.run_json_command("import", tmp_path / "graph.csv")
    for arguments, expected in [
        ("in-tree 999", ["link 999"]),
        ("link 999", ["link 999"]),
        ("in-tree 2", []),
        ("link 2", []),
        ("path-max 10 99", ["site 99"]),
        ("path-max 99 99", ["site 99"]),
        ("path 98 99", ["site 98", "site 99"]),
        ("path 10 30", []),
    ]:
        result = cluster.run_client_command(*arguments.split())
        assert result.returncode == 0 and ": false" in result.stdout
        assert re.findall("note: (.*) does not exist at version 3", result.stderr) == expected
    cluster.kill_node(1)
    result = cluster.run_client_command("in-tree", 999)
    assert result.returncode == 0 and "in_tree: false" in result.stdout
    assert "cannot determine whether 999 exists" in result.stderr


@pytest.mark.parametrize(
    "arguments", ["total --min-version", "export --min-version", "watch --from-version"]
)
def test_future_version_is_named_as_the_cause(start_cluster, arguments):
    cluster = start_cluster(1)
    cluster.write_random_updates(3)
    cluster.verify_state()
    result = cluster.run_client_command(*arguments.split(), 999, "--timeout", 0.5)
    assert result.returncode == 1
    assert re.search("version 999 did not become visible .* is at version 3", result.stderr)


def test_watch_starts_once_its_future_version_is_visible(start_cluster):
    cluster = start_cluster(1)
    process = start_command(cluster, "watch", "--from-version", 5, "--until-version", 10)
    assert process.stderr.readline().startswith("waiting for --from-version 5")
    cluster.write_random_updates(10)
    assert process.communicate(timeout=TIMEOUT_S)[0].startswith("version 0 to 10")


def test_watch_distinguishes_swaps_from_reprices(start_cluster):
    cluster = start_cluster(1)
    path = cluster.directory / "graph.csv"
    for rows in ("1,A,B,1\n2,A,B,2\n3,B,C,3\n", "1,A,B,5\n3,B,C,6\n"):
        path.write_text("link_id,site_a,site_b,cost\n" + rows)
        cluster.run_json_command("import", path)
    result = cluster.run_client_command("watch", "--from-version", 3, "--until-version", 5)
    assert result.stdout.splitlines() == [
        "version 3 to 5: total_cost 8 (1 entered, 1 left, 1 repriced)",
        "- 1,A,B,1",
        "+ 2,A,B,2",
        "~ 3,B,C,6 (was 3)",
    ]


def test_integer_with_a_leading_zero_is_decimal():
    result = run_command("plan", "--sites", 10, "--links", 10, "--nodes", "010", "--json")
    assert json.loads(result.stdout)["nodes"] == 10


def test_watch_is_gapless_while_each_node_fails(start_cluster):
    cluster = start_cluster(3)
    flags = ["--json", "--from-version", 0, "--until-version", 60]
    process = start_command(cluster, "watch", *flags)
    changes = []

    def write_and_await_change():
        cluster.write_random_updates(10)
        changes.append(json.loads(process.stdout.readline()))

    for node_id in range(3):
        write_and_await_change()
        cluster.kill_node(node_id)
        write_and_await_change()
        cluster.restart_node(node_id)
        wait_until(lambda: cluster.run_json_command("status")["healthy"], "all nodes are serving")
    assert process.communicate(timeout=TIMEOUT_S)[0] == "" and process.returncode == 0
    actual = [(change["from_version"], change["version"]) for change in changes]
    assert actual == [(version, version + 10) for version in range(0, 60, 10)]
