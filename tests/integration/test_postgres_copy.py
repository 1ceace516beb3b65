"""A copy by `spantree sync postgres` may take any time, and its slot retains little log."""

import signal
import time

import pytest
from cluster_processes import wait_until
from synced_table import INTEGER_TABLE, format_insert

UUID_KEY = "md5(({})::text)::uuid"


def start_blocked_recopy(sync):
    """Returns a session and a connector. The slot's creation waits for the session's end."""
    session = sync.server.open_session("BEGIN; CREATE TABLE unrelated ();")
    query = (
        "SELECT pid FROM pg_stat_activity WHERE state ^@ 'idle in' AND query ^@ 'CREATE TABLE un'"
    )
    wait_until(lambda: sync.execute_sql(query), "the transaction is open")
    connector = sync.start_connector("--recopy")
    query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'transactionid'"
    wait_until(lambda: sync.execute_sql(query), "the slot's creation waits")
    return session, connector


def count_copies(connector):
    return connector.read_log().count("copying public.links")


@pytest.mark.parametrize("sync", [(1, "--session-timeout", "2")], indirect=True)
@pytest.mark.parametrize("pauses_connector", [False, True], ids=["running", "paused"])
def test_recopy_outlasts_the_session_timeout(sync, pauses_connector):
    """A paused connector loses its session, and then sends the copy from the outbox."""
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    sync.start_connector().wait_for_log("following")
    sync.connectors[-1].kill()
    session, connector = start_blocked_recopy(sync)
    with session:
        if pauses_connector:
            connector.process.send_signal(signal.SIGSTOP)
        time.sleep(5)
        connector.process.send_signal(signal.SIGCONT)
    connector.wait_for_log("following")
    sync.verify_state()
    assert count_copies(connector) == 1


def test_copies_write_little_log_after_their_slots_start(sync):
    row_count = 50_000
    sync.execute_sql(
        INTEGER_TABLE.replace("bigint", "uuid") + format_insert(1, row_count, UUID_KEY)
    )
    sync.execute_sql("VACUUM ANALYZE links")
    for arguments in ([], ["--recopy"]):
        connector = sync.start_connector(*arguments, tree_table="")
        connector.wait_for_log("following")
        slot_lsn = connector.read_log().split("copying public.links at LSN ")[1].split()[0]
        assert int(sync.server.query_value(f"pg_current_wal_lsn() - '{slot_lsn}'")) < 20 * row_count
    assert len(sync.export_links()) == row_count


def test_slot_that_every_copy_loses_ends_the_connector(sync):
    """The constraint stands for other sessions that write much log during a copy."""
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    sync.start_connector().wait_for_log("following")
    sync.connectors[-1].kill()
    sync.execute_sql(
        """ALTER SYSTEM SET max_slot_wal_keep_size = 0; SELECT pg_reload_conf();
        CREATE FUNCTION invalidate_slot() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
            FOR n IN 1..3 LOOP PERFORM pg_switch_wal(); EXECUTE 'CHECKPOINT'; END LOOP;
            RETURN true; END $$;
        ALTER TABLE spantree_postgres.copied_ids ADD CHECK (invalidate_slot()) NOT VALID"""
    )
    connector = sync.start_connector("--recopy")
    assert "max_slot_wal_keep_size" in connector.wait_for_error()
    assert sync.read_version() == 50
    sync.execute_sql("ALTER SYSTEM RESET ALL; SELECT pg_reload_conf()")
    sync.execute_sql("DROP FUNCTION invalidate_slot CASCADE")
    sync.start_connector()
    sync.verify_state()


def test_copy_that_a_crash_has_removed_from_the_outbox_is_repeated(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 2900))
    connector = sync.start_connector("--batch-rows", 1)
    sync.wait_until(lambda: sync.read_version() > 0, "a request is stored")
    connector.kill()
    assert sync.read_version() < 2900
    sync.server.kill()
    sync.server.start()
    sync.execute_sql("DELETE FROM links WHERE link_id = 1")
    sync.start_connector()
    sync.verify_state()


def test_successor_ends_the_sessions_of_a_paused_copy(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    sync.start_connector().wait_for_log("following")
    sync.connectors[-1].kill()
    session, connector = start_blocked_recopy(sync)
    with session:
        connector.process.send_signal(signal.SIGSTOP)
        pids = sync.server.query_value(
            "SELECT array_agg(pid) FROM pg_stat_activity WHERE application_name = 'spantree'"
        )
        sync.start_connector().wait_for_log("creating the replication slot")
        query = f"SELECT pid FROM pg_stat_activity WHERE pid = ANY ('{pids}')"
        sync.wait_until(lambda: not sync.execute_sql(query), "the sessions have ended")
    connector.process.send_signal(signal.SIGCONT)
    assert "has replaced this one" in connector.wait_for_error()
    sync.verify_state()


@pytest.mark.parametrize("key_type, key", [("bigint", "({})"), ("text", "'key ' || ({})")])
def test_copy_names_a_repeated_key(sync, key_type, key):
    table = INTEGER_TABLE.replace("PRIMARY KEY", "").replace("bigint", key_type)
    sync.execute_sql(table + format_insert(1, 50, key) + format_insert(7, 7, key))
    sync.execute_sql("ALTER TABLE links REPLICA IDENTITY FULL")
    assert '7" is not a valid link: another row has' in sync.start_connector().wait_for_error()
    assert sync.read_version() == 0


@pytest.mark.parametrize("sync", [(1, "--memory-limit", "1GiB")], indirect=True)
def test_request_that_is_too_large_for_the_node_ends_the_connector(sync):
    """The stored chunks have 100,000 updates, so a lower limit needs a new copy."""
    sync.flags["--tree-table"] = ""
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 900_000))
    assert "--batch-rows" in sync.start_connector().wait_for_error()
    connector = sync.start_connector("--batch-rows", 50_000)
    connector.wait_for_log("following")
    assert "in 18 requests" in connector.read_log() and sync.read_version() == 900_000


@pytest.mark.parametrize("has_copied", [False, True], ids=["first-copy", "recopy"])
def test_keys_of_an_abandoned_copy_are_not_deleted(sync, has_copied):
    """The copy of the wrong table ends at its repeated key, after it has recorded all keys."""
    other_link = {"link_id": "100", "site_a": "1", "site_b": "2", "cost": "7"}
    sync.cluster.client.write_updates([{"op": "put", **other_link}])
    sync.execute_sql(
        f"""{INTEGER_TABLE} {format_insert(1, 50)} CREATE TABLE draft (LIKE links);
        ALTER TABLE draft REPLICA IDENTITY FULL; INSERT INTO draft VALUES (100), (100)"""
    )
    if has_copied:
        sync.start_connector().wait_for_log("following")
    assert "same key" in sync.start_connector("--recopy", table="draft").wait_for_error()
    for arguments in ([], ["--recopy"]):
        sync.start_connector(*arguments).wait_for_log("following")
        assert sync.export_links() == {"100": other_link, **sync.read_table_links(sync.rows_query)}


def test_copy_evaluates_no_index_expression_and_keeps_control_characters(sync):
    sync.has_mapped_keys = True
    sync.cluster.client.write_updates([{"op": "delete", "link_id": "1"}])
    sync.execute_sql(
        INTEGER_TABLE.replace("bigint", "text")
        + format_insert(1, 50, r"E'\\N\b\f\n\t\013' || ({})")
        + """CREATE FUNCTION keep(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT $1';
        CREATE FUNCTION wrap(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT public.keep($1)';
        CREATE INDEX ON links (wrap(site_a));
        CREATE OR REPLACE FUNCTION wrap(text) RETURNS text LANGUAGE sql IMMUTABLE
            AS 'SELECT keep($1)'"""
    )
    sync.start_connector()
    sync.verify_state()
