"""`spantree sync postgres` through switchovers, failovers and failbacks of the database."""

import itertools
import os
import random
import re
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from cluster_processes import REPOSITORY, TIMEOUT_S, wait_until
from known_issues import check_promise, mark_known_issue
from postgres_processes import PostgresServer
from replicated_table import ReplicatedTable
from synced_table import INTEGER_TABLE, format_insert

SEEDS = [int(seed) for seed in os.environ.get("SPANTREE_FAILOVER_SEEDS", "1 2").split()]
TEXT_KEY = "md5(({})::text)"
TEXT_TABLE = INTEGER_TABLE.replace("bigint", "text")
# The connector needs far less than this to store a change that it should not store.
OBSERVATION_TIME_S = 2.5


@pytest.fixture
def replicated(sync):
    table = ReplicatedTable(sync)
    yield table
    table.remove_standby()


def start_following(replicated, sql=INTEGER_TABLE + format_insert(1, 50)):
    replicated.sync.execute_sql(sql)
    connector = replicated.sync.start_connector()
    replicated.verify_state()
    replicated.wait_for_standby()
    return connector


def wait_for_blocked_commit(sync):
    query = """SELECT pid FROM pg_stat_activity
        WHERE wait_event = 'SyncRep' AND application_name = 'psql'"""
    wait_until(lambda: sync.execute_sql(query), "the commit waits for the standby")


def lose_transactions(replicated, sql, kills_connector=False):
    with replicated.pause_replication():
        replicated.sync.execute_sql(sql)
        replicated.sync.wait_for_slot()
        if kills_connector:
            replicated.sync.connectors[-1].kill()
        replicated.fail_over()


@contextmanager
def run_load(replicated, generator, key, new_numbers):
    """Writes to the current primary. Yields a function that waits for two further transactions."""
    is_stopped = threading.Event()
    commit_count = 0

    def write_transactions():
        nonlocal commit_count
        command = [*replicated.sync.server.build_psql_command()[:-1], replicated.uri]
        while not is_stopped.wait(0.03):
            number = next(new_numbers)
            keys = [key.format(generator.randrange(number)) for _ in range(3)]
            sql = f"""BEGIN; {format_insert(number, number, key)}
                UPDATE links SET cost = nullif({generator.randrange(9)}, 0)
                    WHERE link_id IN ({keys[0]}, {keys[1]});
                DELETE FROM links WHERE link_id = {keys[2]}; COMMIT;"""
            result = subprocess.run(command, input=sql.encode(), capture_output=True)
            commit_count += result.returncode == 0

    def wait_for_commits():
        expected_count = commit_count + 2
        wait_until(lambda: commit_count >= expected_count, "the primary commits transactions")

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_transactions)
        try:
            wait_for_commits()
            yield wait_for_commits
            wait_for_commits()
        except BaseException:
            replicated.sync.server.kill()  # A commit may be waiting for the standby.
            raise
        finally:
            is_stopped.set()
        writer.result()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("standby_names", ["", "standby", "*"], ids=["async", "sync", "sync-any"])
def test_cluster_equals_the_table_after_each_change_of_the_primary(replicated, standby_names, seed):
    """Every second change is a failback."""
    sync, generator = replicated.sync, random.Random(f"{standby_names} {seed}")
    sync.has_mapped_keys = seed % 2 == 0
    table, key = (TEXT_TABLE, TEXT_KEY) if sync.has_mapped_keys else (INTEGER_TABLE, "({})")
    if standby_names:
        replicated.set_synchronous_standby_names(standby_names)
    connector = start_following(replicated, table + format_insert(1, 200, key))
    new_numbers = itertools.count(201)
    for change in generator.sample(["switchover", "failover", "lagging failover"], 3):
        kills_connector = generator.random() < 0.3
        print(f"{change}, {kills_connector=}")
        load_generator = random.Random(generator.random())
        with run_load(replicated, load_generator, key, new_numbers) as wait_for_commits:
            if change == "switchover":
                replicated.switch_over()
            elif change == "failover":
                replicated.fail_over()
            else:
                with replicated.pause_replication():
                    if standby_names:
                        wait_for_blocked_commit(sync)
                    else:
                        wait_for_commits()
                        sync.wait_for_slot()
                    replicated.fail_over()
            if kills_connector:
                connector.kill()
            if change != "switchover":
                replicated.rebuild_standby()
            if kills_connector:
                connector = sync.start_connector()
                wait_until(
                    lambda: connector.process.poll() or "following" in connector.read_log(),
                    "the connector follows the table or exits",
                )
                if connector.process.poll() and not standby_names and change != "switchover":
                    error = connector.wait_for_error()
                    assert "lost transactions" in error and "--recopy" in error
                    connector = sync.start_connector("--recopy")
        replicated.verify_state()
        replicated.wait_for_standby()
    if standby_names:
        assert not any("lost transactions" in other.read_log() for other in sync.connectors)


def test_slot_that_is_created_after_a_failover_is_not_used(replicated):
    """The connector's idle offset lies beyond the end of the old timeline, and beyond that slot."""
    sync, unrelated_write = replicated.sync, "CREATE TABLE t AS SELECT generate_series(1, {});"
    start_following(replicated)
    lose_transactions(replicated, unrelated_write.format(20_000), kills_connector=True)
    sync.execute_sql("DELETE FROM links WHERE link_id <= 5;" + format_insert(60, 64))
    sync.execute_sql("SELECT pg_create_logical_replication_slot('spantree_postgres', 'pgoutput')")
    sync.execute_sql(unrelated_write.format(40_000))
    sync.start_connector()
    replicated.verify_state()


def test_slot_of_a_former_primary_is_not_used_after_a_failback(replicated):
    """That slot has not protected the catalog rows that its decoding needs."""
    sync = replicated.sync
    connector = start_following(replicated)
    for link_id in (51, 52):
        replicated.switch_over()
        sync.execute_sql(format_insert(link_id, link_id))
        replicated.verify_state()
    assert connector.read_log().count("copying public.links") == 3


def test_transaction_that_the_synchronous_standby_lacks_is_not_stored(replicated):
    sync = replicated.sync
    replicated.set_synchronous_standby_names("standby")
    connector = start_following(replicated)
    with replicated.pause_replication():
        # The first transaction is visible, and the second is not.
        sync.execute_sql("SET synchronous_commit = local;" + format_insert(998, 998))
        with sync.server.open_session(format_insert(999, 999)):
            wait_for_blocked_commit(sync)
            time.sleep(OBSERVATION_TIME_S)
            version = sync.read_version()
            replicated.fail_over()
    replicated.rebuild_standby()
    assert version == 50
    replicated.verify_state()
    assert "lost transactions" not in connector.read_log()


def test_transaction_is_used_only_once_its_schema_change_is_visible(replicated):
    """With remote_apply, the connector's own commit does not wait as long as the transaction."""
    sync = replicated.sync
    replicated.set_synchronous_standby_names("standby")
    start_following(
        replicated,
        f"""{INTEGER_TABLE[:-1]} PARTITION BY RANGE (link_id);
        CREATE TABLE rest PARTITION OF links DEFAULT; {format_insert(1, 50)}""",
    )
    replicated.standby.execute_sql("SELECT pg_wal_replay_pause()")
    with sync.server.open_session(
        """SET synchronous_commit = remote_apply; BEGIN; CREATE TABLE north (LIKE links);
        WITH moved AS (DELETE FROM rest WHERE link_id < 40 RETURNING *)
            INSERT INTO north TABLE moved;
        ALTER TABLE links ATTACH PARTITION north FOR VALUES FROM (0) TO (40); COMMIT;"""
    ):
        wait_for_blocked_commit(sync)
        time.sleep(OBSERVATION_TIME_S)
        link_count = len(sync.export_links())
        replicated.standby.execute_sql("SELECT pg_wal_replay_resume()")
    assert link_count == 50
    replicated.verify_state()


def test_connector_is_no_synchronous_standby(replicated):
    sync = replicated.sync
    start_following(replicated)
    replicated.set_synchronous_standby_names("*")
    replicated.standby.stop()
    with sync.server.open_session("CREATE TABLE unrelated ();") as session:
        session.stdin.close()
        time.sleep(OBSERVATION_TIME_S)
        is_commit_waiting = session.poll() is None
        replicated.standby.start()
    assert is_commit_waiting
    # The connector's walsender is now the older one, which PostgreSQL would prefer.
    sync.cluster.kill_node(0)
    with sync.server.open_session(format_insert(51, 51)) as session:
        session.stdin.close()
        assert session.wait(TIMEOUT_S) == 0
    sync.cluster.restart_node(0)
    replicated.verify_state()


def test_links_of_lost_transactions_are_deleted_beside_another_connector(replicated):
    sync = replicated.sync
    sync.has_mapped_keys = True
    sync.execute_sql(TEXT_TABLE + format_insert(1, 30, TEXT_KEY))
    sync.execute_sql("CREATE TABLE other (LIKE links INCLUDING ALL); INSERT INTO other TABLE links")
    other_connector = sync.start_connector(source="other", table="other", tree_table="other_tree")
    other_connector.wait_for_log("following")
    other_connector.kill()
    other_links = sync.export_links()
    connector = sync.start_connector()
    connector.wait_for_log("following")
    replicated.wait_for_standby()
    lose_transactions(replicated, format_insert(31, 40, TEXT_KEY))
    connector.wait_for_log("lost transactions")
    sync.wait_for_slot()
    assert sync.export_links() == {**other_links, **sync.read_table_links(sync.rows_query)}


def test_operator_decides_about_links_that_another_writer_may_have_put(replicated):
    sync = replicated.sync
    connector = start_following(replicated)
    other_links = {
        link_id: {"link_id": link_id, "site_a": "1", "site_b": "2", "cost": "7"}
        for link_id in ("55", "2000")
    }
    sync.cluster.client.write_updates([{"op": "put", **link} for link in other_links.values()])
    lose_transactions(replicated, format_insert(60, 62))
    # The table has this key again, so it needs no decision.
    sync.execute_sql(format_insert(62, 62))
    assert "spantree_postgres.unknown_links" in connector.wait_for_error()
    assert "is_lost" in sync.start_connector("--recopy").wait_for_error()
    rows = sync.execute_sql(
        "UPDATE spantree_postgres.unknown_links SET is_lost = id <> 55 RETURNING id"
    )
    assert sorted(row["id"] for row in rows) == ["55", "60", "61"]
    sync.start_connector("--recopy").wait_for_log("following")
    assert sync.export_links() == {**other_links, **sync.read_table_links(sync.rows_query)}


def test_manuals_statement_keeps_an_earlier_decision(sync):
    manual = (REPOSITORY / "docs/postgres.md").read_text()
    (statement,) = re.findall("^UPDATE spantree_postgres.unknown_links .*", manual, re.MULTILINE)
    sync.execute_sql(INTEGER_TABLE)
    sync.start_connector().wait_for_log("following")
    sync.execute_sql("INSERT INTO spantree_postgres.unknown_links VALUES (55, false), (60, NULL)")
    sync.execute_sql(statement)
    query = "SELECT id FROM spantree_postgres.unknown_links WHERE is_lost"
    assert sync.execute_sql(query) == [{"id": "60"}]


def restore_cluster(sync, backup_directory):
    sync.cluster.stop()
    shutil.rmtree(sync.cluster.directory)
    sync.cluster.start()
    sync.cluster.run_json_command("restore", backup_directory)


def check_link_is_listed_and_deleted(sync, link_id):
    assert "spantree_postgres.unknown_links" in sync.start_connector("--recopy").wait_for_error()
    sql = "UPDATE spantree_postgres.unknown_links SET is_lost = true RETURNING id"
    assert sync.execute_sql(sql) == [{"id": str(link_id)}]
    sync.start_connector("--recopy").wait_for_log("following")
    assert sync.export_links() == sync.read_table_links(sync.rows_query)


def test_restored_link_of_a_lost_transaction_is_found(replicated, tmp_path):
    """The lost transactions also delete the link, so the copy after the failover cannot see it."""
    sync = replicated.sync
    connector = start_following(replicated)
    with replicated.pause_replication():
        sync.execute_sql(format_insert(60, 60))
        sync.wait_for_slot()
        sync.cluster.run_json_command("backup", tmp_path / "backup")
        sync.execute_sql("DELETE FROM links WHERE link_id = 60")
        sync.wait_for_slot()
        replicated.fail_over()
    replicated.verify_state()
    connector.kill()
    restore_cluster(sync, tmp_path / "backup")
    check_link_is_listed_and_deleted(sync, 60)


def test_restore_after_a_lossless_failover_needs_no_decision_about_another_connector(
    replicated, tmp_path
):
    sync = replicated.sync
    sync.execute_sql(
        INTEGER_TABLE.replace("links", "other") + "INSERT INTO other VALUES (70, 1, 2, 3)"
    )
    other_connector = sync.start_connector(source="other", table="other", tree_table="")
    other_connector.wait_for_log("following")
    other_connector.kill()
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    connector = sync.start_connector()
    connector.wait_for_log("following")
    sync.cluster.run_json_command("backup", tmp_path / "backup")
    sync.execute_sql("DELETE FROM links WHERE link_id = 1")
    replicated.wait_for_standby()
    connector.kill()
    replicated.switch_over()
    restore_cluster(sync, tmp_path / "backup")
    sync.start_connector().wait_for_log("following")
    assert sync.export_links() == sync.read_table_links("TABLE links UNION ALL TABLE other")


def stop_node_after_checkpoint(sync):
    version = str(sync.read_version())
    wait_until(
        lambda: str(sync.cluster.client.fetch_json("/v1/status")["truncated_version"]) == version
        and Path(sync.cluster.nodes[0]["data_dir"], "log", "snapshot").exists(),
        f"the log is truncated at version {version}",
    )
    sync.cluster.kill_node(0)


@pytest.mark.parametrize("sync", [(1, "--checkpoint-interval", "0.5")], indirect=True)
@pytest.mark.parametrize("catalog", ["outdated", "outdated-and-restored", "unreadable"])
def test_lost_link_that_is_newer_than_the_recovered_offset_is_found(replicated, tmp_path, catalog):
    sync = replicated.sync
    log_directory = Path(sync.cluster.nodes[0]["data_dir"], "log")
    connector = start_following(replicated)
    stop_node_after_checkpoint(sync)
    shutil.copytree(log_directory, tmp_path / "outdated_log")
    sync.cluster.restart_node(0)
    with replicated.pause_replication():
        sync.execute_sql(format_insert(60, 60))
        sync.wait_for_slot()
        connector.kill()
        stop_node_after_checkpoint(sync)
        replicated.fail_over()
    if catalog == "unreadable":
        (log_directory / "snapshot").write_bytes(b"damaged")
    else:
        shutil.rmtree(log_directory)
        (tmp_path / "outdated_log").rename(log_directory)
    sync.cluster.recover_nodes([0])
    if catalog == "outdated-and-restored":
        sync.cluster.run_json_command("backup", tmp_path / "backup")
        restore_cluster(sync, tmp_path / "backup")
    check_link_is_listed_and_deleted(sync, 60)


@pytest.mark.parametrize("sync", [(1, "--checkpoint-interval", "0.5")], indirect=True)
@pytest.mark.parametrize("reset", ["image", "dump"])
def test_lost_link_is_found_after_a_reset_of_the_database_and_a_recovery(sync, tmp_path, reset):
    """The database keeps its timeline and its id, and has not lost the recovered offset."""
    log_directory = Path(sync.cluster.nodes[0]["data_dir"], "log")
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    connector = sync.start_connector(tree_table="")
    connector.wait_for_log("following")
    stop_node_after_checkpoint(sync)
    shutil.copytree(log_directory, tmp_path / "outdated_log")
    sync.cluster.restart_node(0)
    if reset == "image":
        sync.server.stop()
        shutil.copytree(sync.server.directory, tmp_path / "image")
        sync.server.start()
    dump = sync.server.dump_database()
    sync.execute_sql(format_insert(60, 60))
    sync.wait_for_slot()
    connector.kill()
    stop_node_after_checkpoint(sync)

    if reset == "image":
        sync.server.stop()
        shutil.rmtree(sync.server.directory)
        shutil.move(tmp_path / "image", sync.server.directory)
        sync.server.start()
    else:
        sync.execute_sql(
            f"""DROP PUBLICATION spantree_postgres; DROP SCHEMA spantree_postgres CASCADE;
            DROP TABLE links; {dump}"""
        )
    shutil.rmtree(log_directory)
    shutil.move(tmp_path / "outdated_log", log_directory)
    sync.cluster.recover_nodes([0])
    check_link_is_listed_and_deleted(sync, 60)


@pytest.mark.parametrize("sync", [(1, "--checkpoint-interval", "0.5")], indirect=True)
def test_lost_link_is_found_after_a_restore_without_an_offset(replicated, tmp_path):
    sync = replicated.sync
    start_following(replicated)
    lose_transactions(replicated, format_insert(60, 60), kills_connector=True)
    stop_node_after_checkpoint(sync)
    Path(sync.cluster.nodes[0]["data_dir"], "log", "snapshot").write_bytes(b"damaged")
    sync.cluster.recover_nodes([0])
    sync.cluster.run_json_command("backup", tmp_path / "backup")
    restore_cluster(sync, tmp_path / "backup")
    check_link_is_listed_and_deleted(sync, 60)


def test_lost_link_is_found_after_the_source_is_deleted(replicated):
    sync = replicated.sync
    start_following(replicated)
    lose_transactions(replicated, format_insert(60, 60), kills_connector=True)
    sync.cluster.run_json_command("sources", "delete", "postgres")
    check_link_is_listed_and_deleted(sync, 60)


def test_lost_link_is_deleted_after_a_return_from_a_spare_cluster(replicated, start_cluster):
    """The copy into the spare cluster reuses the chunk number of the lost transaction."""
    sync, spare_endpoint = replicated.sync, start_cluster(1).endpoints[0]
    start_following(replicated)
    lose_transactions(replicated, format_insert(60, 60), kills_connector=True)
    connector = sync.start_connector("--recopy", endpoints=spare_endpoint)
    connector.wait_for_log("following")
    connector.kill()
    query = "SELECT slot_name FROM pg_replication_slots WHERE active"
    wait_until(lambda: not sync.execute_sql(query), "the slot is released")
    sync.start_connector().wait_for_log("following")
    assert sync.export_links() == sync.read_table_links(sync.rows_query)


def test_link_of_another_writer_needs_a_decision_only_after_a_restore_and_a_restart(sync, tmp_path):
    other_link = {"link_id": "70", "site_a": "1", "site_b": "2", "cost": "7"}

    def follow_table(*arguments):
        connector = sync.start_connector(*arguments)
        connector.wait_for_log("following")
        sync.wait_for_slot()
        connector.kill()
        assert sync.export_links() == {"70": other_link, **sync.read_table_links(sync.rows_query)}

    def restart_server():
        sync.server.stop()
        sync.server.start()

    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    (tmp_path / "other.csv").write_text("link_id,site_a,site_b,cost\n70,1,2,7\n")
    for arguments in ([], ["--recopy"]):
        sync.cluster.stop()
        shutil.rmtree(sync.cluster.directory)
        sync.cluster.start()
        sync.cluster.run_json_command("import", tmp_path / "other.csv")
        restart_server()
        follow_table(*arguments)
    sync.cluster.run_json_command("backup", tmp_path / "backup")
    restore_cluster(sync, tmp_path / "backup")
    follow_table()
    restart_server()
    follow_table("--recopy")

    restore_cluster(sync, tmp_path / "backup")
    assert "spantree_postgres.unknown_links" in sync.start_connector().wait_for_error()
    sync.execute_sql("UPDATE spantree_postgres.unknown_links SET is_lost = false")
    follow_table("--recopy")


def test_connector_continues_if_a_failover_loses_its_start(replicated):
    sync = replicated.sync
    start_following(replicated).kill()
    with replicated.pause_replication():
        sync.start_connector().wait_for_log("following")
        replicated.fail_over()
    sync.execute_sql(format_insert(51, 51))
    replicated.verify_state()


def test_connector_leaves_a_primary_that_has_stopped_responding(replicated):
    sync = replicated.sync
    sync.flags["--database"] += " connect_timeout=2"
    start_following(replicated)
    sync.server.pause()
    replicated.promote_standby()
    sync.execute_sql(format_insert(51, 60))
    replicated.verify_state()


def test_connector_waits_while_the_server_is_read_only(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    connector = sync.start_connector()
    sync.verify_state()
    sync.server.stop()
    (sync.server.directory / "standby.signal").touch()
    sync.server.settings.append("default_transaction_read_only=on")
    sync.server.start()
    # This change of the tree makes the mirror write.
    sync.cluster.client.write_updates([{"op": "reprice", "link_id": "1", "cost": "-1"}])
    connector.wait_for_log("is a standby")
    sync.server.promote()
    connector.wait_for_log("read-only transaction")
    sync.server.stop()
    sync.server.settings.pop()
    sync.server.start()
    sync.verify_state()


def test_connector_of_a_clone_does_not_replace_a_running_one(sync, tmp_path):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    connector = sync.start_connector()
    sync.verify_state()
    clone = PostgresServer(tmp_path / "clone", original=sync.server)
    try:
        clone.execute_sql("DELETE FROM links")
        for arguments in ([], ["--recopy"]):
            clone_connector = sync.start_connector(*arguments, database=clone.get_uri())
            assert "follows another server" in clone_connector.wait_for_error()
    finally:
        clone.stop()
    sync.verify_state()
    assert sync.read_version() == 50 and "reconnecting" not in connector.read_log()


def test_clone_at_another_address_needs_recopy_while_the_connector_is_stopped(sync, tmp_path):
    sync.flags["--tree-table"] = ""
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    sync.start_connector().wait_for_log("following")
    # The same server is accepted at another address.
    other_uri = sync.server.get_uri().replace("127.0.0.1", "localhost")
    connector = sync.start_connector(database=other_uri)
    connector.wait_for_log("following")
    connector.kill()
    clone = PostgresServer(tmp_path / "clone", original=sync.server)
    try:
        clone.execute_sql("DELETE FROM links WHERE link_id > 1")
        error = sync.start_connector(database=clone.get_uri()).wait_for_error()
        assert "at another host or port" in error
        assert len(sync.export_links()) == 50
        sync.start_connector("--recopy", database=clone.get_uri()).wait_for_log("following")
        assert sync.export_links().keys() == {"1"}
    finally:
        clone.stop()


@mark_known_issue("such a clone has the same inputs as a promoted standby")
def test_clone_at_the_same_address_does_not_replace_the_links(sync, tmp_path):
    sync.flags["--tree-table"] = ""
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    connector = sync.start_connector()
    connector.wait_for_log("following")
    connector.kill()
    clone = PostgresServer(tmp_path / "clone", original=sync.server)
    clone.execute_sql("DELETE FROM links WHERE link_id > 1")
    clone.stop()
    sync.server.stop()
    # This stands for `localhost` on a cloned machine.
    sync.server.directory = clone.directory
    sync.server.start()
    connector = sync.start_connector()
    wait_until(
        lambda: connector.process.poll() is not None or "following" in connector.read_log(),
        "the connector follows the clone or has exited",
    )
    check_promise(len(sync.export_links()) == 50, connector.read_log())


def test_cancelled_wait_for_the_standby_is_no_confirmation(replicated):
    sync = replicated.sync
    replicated.set_synchronous_standby_names("standby")
    start_following(replicated)
    query = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    with replicated.pause_replication():
        sync.execute_sql("SET synchronous_commit = local;" + format_insert(51, 51))
        for _ in range(3):
            wait_until(lambda: sync.execute_sql(query), "the connector waits for the standby")
        assert sync.read_version() == 50
    replicated.verify_state()
