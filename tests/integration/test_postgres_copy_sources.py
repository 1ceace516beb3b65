"""A copy reads the right relations and columns, and release 0.2.0 can repeat an abandoned one."""

import pytest
from cluster_processes import BINARY, PREVIOUS_RELEASE_BINARY, wait_until
from synced_table import INTEGER_TABLE, format_insert

PARTITIONED_TABLE = (
    INTEGER_TABLE.replace(";", " PARTITION BY RANGE (link_id);")
    + """CREATE TABLE links_old PARTITION OF links FOR VALUES FROM (0) TO (26);
    CREATE TABLE links_current PARTITION OF links FOR VALUES FROM (26) TO (100);"""
)
ROW_COUNT = 120_000
RENAME = "ALTER TABLE links_current RENAME TO links_2026;"
STAGING_TABLE = "CREATE TABLE links_current (LIKE links INCLUDING ALL);"


def wait_for_copy(connector):
    wait_until(
        lambda: connector.process.poll() is not None or "following" in connector.read_log(),
        "the copy has ended",
    )
    assert connector.process.poll() is None, connector.read_log()


@pytest.mark.parametrize(
    "statements", ["SELECT", RENAME, RENAME + STAGING_TABLE], ids=["control", "rename", "reuse"]
)
def test_partition_that_is_renamed_during_a_copy_keeps_its_links(sync, statements):
    sync.execute_sql(PARTITIONED_TABLE + format_insert(1, 50))
    sync.start_connector().wait_for_log("following")
    sync.connectors[-1].kill()
    # The open transaction delays the copy, as a large first partition does.
    with sync.server.open_session("BEGIN; CREATE TABLE unrelated ();"):
        query = "SELECT pid FROM pg_stat_activity WHERE query ^@ 'CREATE TABLE unrelated'"
        wait_until(lambda: sync.execute_sql(query), "the transaction is open")
        connector = sync.start_connector("--recopy")
        query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'transactionid'"
        wait_until(lambda: sync.execute_sql(query), "the slot's creation waits")
        sync.execute_sql(statements)
    wait_for_copy(connector)
    sync.wait_for_slot()
    assert len(sync.export_links()) == 50
    sync.verify_state()


@pytest.mark.parametrize("reuses_name", [False, True], ids=["rename", "reuse"])
def test_unread_partition_is_locked_and_its_schema_may_be_renamed(sync, reuses_name):
    """The first partition exceeds two batches, and their storage waits for an advisory lock."""
    sync.flags["--tree-table"] = ""
    sync.execute_sql(
        INTEGER_TABLE.replace(";", " PARTITION BY RANGE (link_id);")
        + """CREATE TABLE links_old PARTITION OF links FOR VALUES FROM (26) TO (MAXVALUE);
        CREATE SCHEMA live;
        CREATE TABLE live.links PARTITION OF links FOR VALUES FROM (0) TO (26);"""
        + format_insert(1, 25)
    )
    sync.start_connector().wait_for_log("following")
    sync.connectors[-1].kill()
    sync.execute_sql(
        format_insert(26, ROW_COUNT)
        + """CREATE FUNCTION await_lock() RETURNS boolean LANGUAGE sql
            AS 'SELECT true FROM pg_advisory_xact_lock(7)';
        ALTER TABLE spantree_postgres.copied_ids ADD CHECK (await_lock()) NOT VALID"""
    )
    with sync.server.open_session("DO 'BEGIN PERFORM pg_advisory_lock(7); END';"):
        query = "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND "
        wait_until(lambda: sync.execute_sql(query + "granted"), "the session has the lock")
        connector = sync.start_connector("--recopy")
        wait_until(lambda: sync.execute_sql(query + "NOT granted"), "the copy waits")
        assert sync.execute_sql("SELECT pid FROM pg_locks WHERE relation = 'live.links'::regclass")
        sync.execute_sql("ALTER SCHEMA live RENAME TO archive")
        if reuses_name:
            sync.execute_sql("CREATE SCHEMA live; CREATE TABLE live.links (LIKE links)")
    wait_for_copy(connector)
    assert len(sync.export_links()) == ROW_COUNT


@pytest.mark.parametrize("key_column", ["gid", "site"])
def test_site_column_is_also_the_link_key(sync, key_column):
    sync.execute_sql(
        f"""CREATE TABLE links (gid int, site int, parent int, cost int,
            PRIMARY KEY ({key_column}));
        INSERT INTO links SELECT n, n, n / 2, n FROM generate_series(1, 50) AS n"""
    )
    sync.rows_query = "SELECT site AS link_id, site AS site_a, parent AS site_b, cost FROM links"
    wait_for_copy(sync.start_connector(columns=f"link_id={key_column},site_a=site,site_b=parent"))
    sync.execute_sql("UPDATE links SET parent = 1 WHERE site > 40")
    sync.execute_sql("DELETE FROM links WHERE site = 7")
    sync.verify_state()


@pytest.mark.skipif(not PREVIOUS_RELEASE_BINARY.exists(), reason="release 0.2.0 is not built")
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_previous_release_takes_over_after_a_copy(sync, is_interrupted):
    sync.binary = PREVIOUS_RELEASE_BINARY
    sync.execute_sql(INTEGER_TABLE.replace("PRIMARY KEY", "") + format_insert(1, 50))
    sync.execute_sql("ALTER TABLE links REPLICA IDENTITY FULL")
    sync.start_connector().wait_for_log("following")
    sync.connectors[-1].kill()
    sync.execute_sql(format_insert(51, 60))
    sync.binary = BINARY
    if is_interrupted:
        # The repeated key ends the copy after it has recorded the new keys, as a kill can.
        sync.execute_sql(format_insert(61, 61) + format_insert(61, 61))
        assert "same key" in sync.start_connector("--recopy").wait_for_error()
        sync.execute_sql("DELETE FROM links WHERE link_id = 61")
    else:
        sync.start_connector("--recopy").wait_for_log("following")
        sync.connectors[-1].kill()
    sync.execute_sql("DELETE FROM links WHERE link_id IN (5, 55)")
    sync.binary = PREVIOUS_RELEASE_BINARY
    wait_for_copy(sync.start_connector("--recopy"))
    assert sync.export_links() == sync.read_table_links(sync.rows_query)


@pytest.mark.skipif(not PREVIOUS_RELEASE_BINARY.exists(), reason="release 0.2.0 is not built")
@pytest.mark.parametrize("replication_role", ["origin", "replica"])
def test_previous_release_ignores_the_keys_and_chunks_of_an_abandoned_copy(sync, replication_role):
    sync.flags["--tree-table"] = ""
    sync.execute_sql(
        f"""{INTEGER_TABLE} {format_insert(1, 50)} CREATE TABLE draft (LIKE links);
        ALTER TABLE draft REPLICA IDENTITY FULL;
        INSERT INTO draft SELECT generate_series(100, 200) UNION ALL SELECT 100;
        ALTER ROLE ALL SET session_replication_role = {replication_role}"""
    )
    sync.binary = PREVIOUS_RELEASE_BINARY
    sync.start_connector().wait_for_log("following")
    other_link = {"link_id": "100", "site_a": "1", "site_b": "2", "cost": "7"}
    sync.cluster.client.write_updates([{"op": "put", **other_link}])
    sync.binary = BINARY
    abandoned = sync.start_connector("--recopy", "--batch-rows", "10", table="draft")
    assert "same key" in abandoned.wait_for_error()
    sync.binary = PREVIOUS_RELEASE_BINARY
    connector = sync.start_connector()
    wait_for_copy(connector)
    assert sync.export_links().keys() == {"100", *sync.read_table_links(sync.rows_query)}
    assert connector.read_log().count("copying the table again") == 1, connector.read_log()
