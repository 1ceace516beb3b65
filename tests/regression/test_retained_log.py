"""A failed slot replica without a substitute retains the log, but stops nothing."""

from fault_cluster import wait_for_result


def start_without_third_shard(make_cluster, flags=(), log_flags=()):
    cluster = make_cluster(6, ["--replacement-timeout", 2, *flags], uses_proxy=False)
    cluster.node_flags = {
        node: ["--role", "log", *log_flags] if node < 3 else ["--role", "forest+shard"]
        for node in range(6)
    }
    cluster.start_and_wait(range(6))
    cluster.kill_nodes([5])
    return cluster


def test_import_of_several_bulk_runs_completes(make_cluster, tmp_path):
    link_count = 250_000
    path = tmp_path / "graph.csv"
    rows = (f"{index},{index},{index + 1},1\n" for index in range(link_count))
    path.write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    cluster = start_without_third_shard(make_cluster, ["--max-bulk-run-updates", 100_000])
    result = cluster.run_command("import", path, "--bulk", "--timeout", 60, nodes=range(5))
    assert result.returncode == 0, result.stderr
    assert cluster.fetch_json(0)["link_count"] == link_count


def test_log_is_truncated_before_its_entries_fill_the_memory(make_cluster):
    # The limit allows about 250 entries.
    cluster = start_without_third_shard(
        make_cluster, ["--checkpoint-interval", 0.5], ["--memory-limit", "1MiB"]
    )
    versions = [cluster.put_link(0, link_id) for link_id in range(200)]
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] >= versions[-1],
        "the log is truncated",
    )
    assert cluster.fetch_json(0)["link_count"] == len(versions)
