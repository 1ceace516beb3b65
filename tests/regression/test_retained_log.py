"""A failed slot replica without a substitute retains the log. Only a full log stops writes."""

import itertools

from fault_cluster import NO_RESPONSE, make_put, wait_for_result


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


def test_writes_wait_for_the_replica_before_the_entries_fill_the_memory(make_cluster):
    # The limit allows about 250 entries.
    cluster = start_without_third_shard(
        make_cluster, ["--checkpoint-interval", 0.5], ["--memory-limit", "1MiB"]
    )
    link_ids = itertools.count()

    def is_write_refused():
        for link_id in itertools.islice(link_ids, 50):
            status, body = cluster.send_updates(0, make_put(link_id, link_id, link_id + 1, 1))
            if status == 503 and "memory limit" in str(body):
                return True
            versions.extend([body["version"]] if status == 200 else [])
            if status in (504, NO_RESPONSE):
                unknown_link_ids.append(link_id)
        return False

    versions = []
    unknown_link_ids = []
    wait_for_result(is_write_refused, "a write is refused")
    cluster.start_nodes([5])
    versions.append(cluster.put_link(0, next(link_ids)))
    wait_for_result(
        lambda: cluster.fetch_json(0, "/v1/status")["truncated_version"] >= versions[-1],
        "the log is truncated",
    )
    # A write whose outcome is unknown may have been applied too.
    applied_count = sum(
        cluster.fetch_json(0, f"/v1/links/{link_id}")["link"] is not None
        for link_id in unknown_link_ids
    )
    assert cluster.fetch_json(0)["link_count"] == len(versions) + applied_count
