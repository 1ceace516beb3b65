"""`spantree sync postgres` under failures of the connector, the database and the nodes."""

import random
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest
from api_client import open_connection
from cluster_processes import TIMEOUT_S, wait_until
from synced_table import INTEGER_TABLE, format_insert
from tcp_proxy import run_tcp_proxy


@contextmanager
def run_load(sync, key):
    """Each transaction adds the number of updates that it causes to the table `counter`."""
    sync.execute_sql(
        """CREATE TABLE counter AS SELECT 0 AS update_count;
        CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            UPDATE counter SET update_count = update_count
                + CASE WHEN OLD.link_id <> NEW.link_id THEN 2 ELSE 1 END;
            RETURN NULL; END $$;
        CREATE TRIGGER count_update AFTER INSERT OR UPDATE OR DELETE ON links
            FOR EACH ROW EXECUTE FUNCTION count_update();"""
    )
    generator = random.Random(1)
    is_stopped = threading.Event()

    def generate_transaction():
        first = generator.randrange(1000)
        keys = [key.format(generator.randrange(1000)) for _ in range(6)]
        return f"""BEGIN; {format_insert(first, first + 1, key)[:-1]} ON CONFLICT DO NOTHING;
            UPDATE links SET cost = nullif({generator.randrange(9)}, 0) WHERE link_id = {keys[0]};
            DELETE FROM links WHERE link_id IN ({keys[1]}, {keys[2]});
            UPDATE links SET link_id = {keys[3]}, site_a = {keys[4]} WHERE link_id = {keys[5]}
                AND NOT EXISTS (SELECT FROM links WHERE link_id = {keys[3]}); COMMIT;"""

    def write_transactions():
        while not is_stopped.wait(0.02):
            sql = "".join(generate_transaction() for _ in range(30))
            subprocess.run(
                sync.server.build_psql_command(), input=sql.encode(), capture_output=True
            )

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_transactions)
        try:
            yield
        finally:
            is_stopped.set()
        writer.result()


@pytest.mark.parametrize("sync", [(3,)], indirect=True)
@pytest.mark.parametrize("key_type, key", [("bigint", "({})"), ("text", "md5(({})::text)")])
def test_each_change_is_stored_once_despite_kills_under_load(sync, key_type, key):
    sync.has_mapped_keys = key_type == "text"
    sync.execute_sql(INTEGER_TABLE.replace("bigint", key_type) + format_insert(1, 500, key))
    sync.start_connector()
    sync.verify_state()
    with run_load(sync, key):
        for node_id in range(3):
            for _ in range(3):
                sync.wait_for_slot()
                sync.connectors[-1].kill()
                sync.start_connector()
            sync.wait_for_slot()
            sync.cluster.kill_node(node_id)
            sync.wait_for_slot()
            sync.server.kill()
            sync.cluster.restart_node(node_id)
            sync.server.start()
            sync.cluster.client.wait_until_healthy()
            query = "SELECT total_cost = (SELECT sum(cost) FROM tree) FROM tree_version"
            assert sync.server.query_value(query) == "t"
    sync.verify_state()
    update_count = int(sync.server.query_value("TABLE counter"))
    assert update_count > 500 and sync.read_version() == 500 + update_count


@pytest.mark.parametrize("truncate_count", [0, 5], ids=["queue-has-capacity", "queue-is-full"])
def test_database_shuts_down_while_the_cluster_is_down(sync, truncate_count):
    """`server.stop` fails after TIMEOUT_S, before the connector's write times out."""
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 10))
    connector = sync.start_connector("--timeout", 2 * TIMEOUT_S)
    sync.verify_state()
    sync.cluster.kill_node(0)
    lsn = sync.server.query_value("SELECT pg_current_wal_lsn()")
    sync.execute_sql(f"TRUNCATE links; {format_insert(1, 10)}" * truncate_count)
    sync.execute_sql("UPDATE links SET cost = 1")
    # Unless it waits for a write, the session with the connector's lock runs a query each second.
    blocked_query = """SELECT pid FROM pg_stat_activity JOIN pg_locks USING (pid)
        WHERE locktype = 'advisory' AND state_change < now() - interval '2 s'"""
    sync.wait_until(lambda: sync.execute_sql(blocked_query), "the connector waits for the cluster")
    sync.server.stop()
    sync.server.start()
    query = f"SELECT confirmed_flush_lsn <= '{lsn}' FROM pg_replication_slots"
    assert sync.server.query_value(query) == "t"
    sync.cluster.restart_node(0)
    sync.verify_state()
    assert "copying the table again" not in connector.read_log()


def test_copy_under_load_joins_the_stream_without_a_gap(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 500))
    with run_load(sync, "({})"):
        for _ in range(3):
            sync.start_connector("--recopy").wait_for_log("following")
    sync.verify_state()


def test_oversized_transactions_resume_after_kills(sync):
    def kill_connector_during_requests(last_version):
        for _ in range(2):
            version = sync.read_version()
            connector = sync.start_connector("--batch-rows", 5)
            sync.wait_until(lambda: sync.read_version() > version + 5, "a request is stored")
            connector.kill()
        assert sync.read_version() < last_version

    def verify_version(expected_version):
        connector = sync.start_connector()
        sync.verify_state()
        assert sync.read_version() == expected_version
        connector.kill()

    sync.execute_sql(INTEGER_TABLE + format_insert(1, 2900))
    kill_connector_during_requests(2900)
    sync.execute_sql("DELETE FROM links WHERE link_id <= 100")
    verify_version(3000)
    for statement, version in (("UPDATE links SET cost = -cost", 5800), ("TRUNCATE links", 8600)):
        sync.execute_sql(statement)
        kill_connector_during_requests(version)
        verify_version(version)


def test_copy_that_is_killed_after_creating_its_slot_is_repeated(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 100))
    connector = sync.start_connector()
    sync.verify_state()
    connector.kill()
    sync.execute_sql(
        """DELETE FROM links WHERE link_id < 50;
        ALTER TABLE spantree_postgres.outbox
            ADD CONSTRAINT delay CHECK (pg_sleep(1000) IS NOT NULL) NOT VALID"""
    )
    connector = sync.start_connector("--recopy")
    connector.wait_for_log("copying public.links")
    connector.kill()
    sync.server.kill()
    sync.server.start()
    sync.execute_sql("ALTER TABLE spantree_postgres.outbox DROP CONSTRAINT delay")
    sync.start_connector().wait_for_log("the last copy was interrupted")
    sync.verify_state()


def test_lost_invalidated_or_advanced_slot_causes_a_new_copy(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 300))
    connector = sync.start_connector()
    invalidation = "ALTER SYSTEM SET max_slot_wal_keep_size = 0; SELECT pg_reload_conf();"
    invalidation += "SELECT pg_switch_wal(); CHECKPOINT;" * 4
    invalidation += "ALTER SYSTEM RESET ALL; SELECT pg_reload_conf();"
    for statement, expected_message in (
        ("SELECT pg_drop_replication_slot('spantree_postgres')", "missing or invalidated"),
        ("SELECT pg_replication_slot_advance('spantree_postgres', pg_current_wal_lsn())", "behind"),
        (invalidation, "missing or invalidated"),
    ):
        sync.verify_state()
        connector.kill()
        sync.server.stop()
        sync.server.start()
        sync.execute_sql(
            f"DELETE FROM links WHERE cost = (SELECT min(cost) FROM links); {statement}"
        )
        connector = sync.start_connector()
        connector.wait_for_log(expected_message)
    sync.verify_state()


def test_restored_service_is_copied_again(sync, tmp_path):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 300))
    connector = sync.start_connector()
    sync.verify_state()
    sync.cluster.run_json_command("backup", tmp_path / "backup")
    for statement in ("DELETE FROM links WHERE link_id < 100", format_insert(400, 500)):
        sync.execute_sql(statement)
        sync.verify_state()
    connector.process.send_signal(signal.SIGSTOP)
    sync.cluster.stop()
    shutil.rmtree(sync.cluster.directory)
    sync.cluster.start()
    sync.cluster.run_json_command("restore", tmp_path / "backup")
    connector.process.send_signal(signal.SIGCONT)
    connector.wait_for_log("behind the replication slot")
    sync.verify_state()


def test_recovery_that_loses_writes_causes_a_new_copy(sync, tmp_path):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 300))
    connector = sync.start_connector()
    sync.verify_state()
    data_directory = sync.cluster.nodes[0]["data_dir"]
    sync.cluster.kill_node(0)
    shutil.copytree(data_directory, tmp_path / "image")
    sync.cluster.restart_node(0)
    for statement in ("DELETE FROM links WHERE link_id < 100", format_insert(400, 500)):
        sync.execute_sql(statement)
        sync.verify_state()
    sync.cluster.kill_node(0)
    shutil.rmtree(data_directory)
    (tmp_path / "image").rename(data_directory)
    sync.cluster.recover_nodes([0])
    connector.wait_for_log("behind the replication slot")
    sync.verify_state()


def test_restored_database_stops_the_connector(sync, tmp_path):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 100))
    connector = sync.start_connector()
    sync.verify_state()
    sync.server.stop()
    shutil.copytree(sync.server.directory, tmp_path / "image")
    sync.server.start()
    sync.execute_sql("UPDATE links SET cost = 1")
    sync.verify_state()
    sync.server.stop()
    shutil.rmtree(sync.server.directory)
    (tmp_path / "image").rename(sync.server.directory)
    sync.server.start()
    assert "the database has lost transactions" in connector.wait_for_error()
    sync.start_connector("--recopy")
    sync.verify_state()


def test_second_connector_replaces_a_paused_one(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 500))
    first = sync.start_connector()
    sync.verify_state()
    with run_load(sync, "({})"):
        sync.wait_for_slot()
        first.process.send_signal(signal.SIGSTOP)
        sync.start_connector().wait_for_log("following")
        sync.wait_for_slot()
        first.process.send_signal(signal.SIGCONT)
        assert "has replaced this one" in first.wait_for_error()
    sync.verify_state()
    assert sync.read_version() == 500 + int(sync.server.query_value("TABLE counter"))


@contextmanager
def partition_connector(sync, stop_marker):
    """Starts a connector, and cuts it off from the server once it sends `stop_marker`."""
    is_open = threading.Event()
    with run_tcp_proxy(sync.server.port, is_open, stop_marker.encode()) as port:
        sync.start_connector(database=f"host=127.0.0.1 port={port} user=postgres")
        sync.wait_until(lambda: not is_open.is_set(), f"the connector sends {stop_marker!r}")
        yield


@pytest.mark.parametrize(
    "stop_marker",
    [
        "CREATE TABLE spantree_postgres.state",
        "Irvine",
        "UPDATE public.tree_version SET version = 1",
    ],
    ids=["schema-creation", "site-key-insertion", "tree-transaction"],
)
def test_partitioned_connector_blocks_neither_its_successor_nor_another_source(sync, stop_marker):
    sync.execute_sql(
        """CREATE TABLE links (link_id int PRIMARY KEY, site_a text, site_b text, cost int);
        CREATE TABLE other (LIKE links INCLUDING ALL);
        INSERT INTO links VALUES (1, 'Ayr', 'Irvine', 1)"""
    )
    sync.start_connector(source="other", table="other", tree_table="").wait_for_log("following")
    with partition_connector(sync, stop_marker):
        sync.execute_sql("INSERT INTO other VALUES (2, 'Ayr', 'Troon', 1)")
        sync.start_connector("--recopy").wait_for_log("following")
        sync.wait_until(lambda: sync.export_links().keys() == {"1", "2"}, "both links are stored")


@pytest.mark.parametrize("sync", [(1, "--history-size", "1KiB")], indirect=True)
def test_tree_table_is_exported_again_after_a_410_or_an_edit(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 300))
    connector = sync.start_connector()
    sync.verify_state()
    connector.kill()
    watch_path = f"/v1/watch?from_version={sync.read_version()}"

    def truncate_history():
        for cost in ("-1", "9.25"):
            sync.cluster.client.write_updates([{"op": "reprice", "link_id": "1", "cost": cost}])
        with closing(open_connection(sync.cluster.endpoints[0])) as connection:
            connection.request("GET", watch_path)
            return connection.getresponse().status == 410

    wait_until(truncate_history, "a watch gets 410")
    connector = sync.start_connector()
    connector.wait_for_log("exporting the tree again")
    sync.verify_state()
    for statement in ("DELETE FROM tree WHERE link_id < 100", "DROP TABLE tree"):
        connector.kill()
        sync.execute_sql(statement)
        connector = sync.start_connector()
        connector.wait_for_log("wrote the tree")
        sync.verify_state()
