"""`spantree sync postgres` follows the right relations, and accepts all their valid rows."""

import subprocess

import pytest
from cluster_processes import wait_until
from synced_table import INTEGER_TABLE, format_insert

SWAP_TABLES = """BEGIN; ALTER TABLE links RENAME TO t; ALTER TABLE other RENAME TO links;
    ALTER TABLE t RENAME TO other; COMMIT"""
# The sites are stored out of line, so an update omits them.
TOASTED_TABLE = """
    CREATE TABLE links (
        link_id int PRIMARY KEY, site_a text, site_b text, cost numeric, shape text);
    ALTER TABLE links ALTER shape SET STORAGE PLAIN;
    INSERT INTO links SELECT n, repeat(md5(n::text), 2), repeat(md5((n + 1)::text), 2), n,
        repeat('x', 4000) FROM generate_series(1, 20) AS n;"""


def start_following(sync, sql, *arguments):
    sync.execute_sql(sql)
    connector = sync.start_connector(*arguments)
    connector.wait_for_log("following")
    return connector


def test_table_that_is_swapped_back_while_the_connector_starts_is_followed(sync):
    start_following(
        sync, INTEGER_TABLE + format_insert(1, 50) + "CREATE TABLE other (LIKE links INCLUDING ALL)"
    ).kill()
    sync.execute_sql(SWAP_TABLES)
    with sync.server.open_session("BEGIN; LOCK spantree_postgres.state;"):
        query = "SELECT pid FROM pg_locks WHERE relation = 'spantree_postgres.state'::regclass AND "
        wait_until(lambda: sync.execute_sql(query + "mode ^@ 'AccessEx'"), "the state is locked")
        connector = sync.start_connector()
        wait_until(lambda: sync.execute_sql(query + "NOT granted"), "the table is described")
        sync.execute_sql(SWAP_TABLES)
    connector.wait_for_log("following")
    sync.execute_sql("DELETE FROM links WHERE link_id <= 10;" + format_insert(60, 69))
    sync.verify_state()


def test_partition_with_a_pending_detach_has_no_links(sync):
    start_following(
        sync,
        f"""{INTEGER_TABLE[:-1]} PARTITION BY RANGE (link_id);
        CREATE TABLE west PARTITION OF links FOR VALUES FROM (0) TO (50);
        CREATE TABLE east PARTITION OF links FOR VALUES FROM (50) TO (100);
        {format_insert(1, 99)}""",
    )
    with sync.server.open_session("BEGIN; LOCK ONLY links IN ACCESS SHARE MODE;"):
        query = "SELECT pid FROM pg_stat_activity WHERE state ^@ 'idle in' AND query ^@ 'LOCK'"
        wait_until(lambda: sync.execute_sql(query), "the table is locked")
        with sync.server.open_session("ALTER TABLE links DETACH PARTITION east CONCURRENTLY;"):
            query = """SELECT pg_cancel_backend(pid) FROM pg_stat_activity
                WHERE wait_event = 'virtualxid' AND query ^@ 'ALTER TABLE links DETACH'"""
            wait_until(lambda: sync.execute_sql(query), "the detach waits")
    assert sync.server.query_value("SELECT count(*) FROM pg_inherits WHERE inhdetachpending") == "1"
    sync.verify_state()
    sync.execute_sql("UPDATE east SET cost = 0")
    sync.verify_state()


def test_generated_column_of_a_child_table_is_refused(sync):
    if int(sync.server.query_value("current_setting('server_version_num')")) >= 16_00_00:
        pytest.skip("from PostgreSQL 16 on, a child's column is generated only if its parent's is")
    sync.execute_sql(
        f"""{INTEGER_TABLE} CREATE TABLE child (link_id bigint PRIMARY KEY,
            cost numeric GENERATED ALWAYS AS (2 * link_id) STORED) INHERITS (links)"""
    )
    assert "of public.child is generated" in sync.start_connector().wait_for_error()
    assert sync.execute_sql("TABLE pg_publication") == []


def test_keys_of_rows_with_omitted_sites_are_renumbered_through_invalid_values(sync):
    connector = start_following(sync, TOASTED_TABLE)
    expected_links = {
        str(int(link_id) + 1): {**link, "link_id": str(int(link_id) + 1)}
        for link_id, link in sync.export_links().items()
    }
    sync.execute_sql(
        """BEGIN; UPDATE links SET link_id = -link_id; UPDATE links SET cost = cost;
        UPDATE links SET link_id = 1 - link_id; COMMIT"""
    )
    sync.wait_for_slot()
    assert sync.export_links() == expected_links
    assert "copying the table again" not in connector.read_log()
    # Between these transactions the row is valid, but has neither a link nor an id.
    sync.execute_sql("UPDATE links SET link_id = -2, cost = NULL WHERE link_id = 2")
    sync.wait_for_slot()
    sync.execute_sql("UPDATE links SET link_id = 2, cost = 1 WHERE link_id = -2")
    sync.wait_for_slot()
    assert sync.export_links() == expected_links


@pytest.mark.parametrize(
    "statement, correction",
    [
        ("UPDATE links SET cost = 'NaN'", "UPDATE links SET cost = 1"),
        ("INSERT INTO links VALUES (1, 2, 3, 99)", "DELETE FROM links WHERE cost = 99"),
    ],
    ids=["invalid", "repeated"],
)
def test_column_is_added_before_a_row_is_corrected(sync, statement, correction):
    table = INTEGER_TABLE.replace("PRIMARY KEY", "") + "ALTER TABLE links REPLICA IDENTITY FULL;"
    start_following(sync, table + format_insert(1, 20))
    sync.execute_sql(f"BEGIN; {statement}; ALTER TABLE links ADD note text; {correction}; COMMIT")
    sync.verify_state()


def test_only_keys_must_have_an_equivalent_in_utf8(sync):
    """The byte 0x9d has no character in WIN1252."""

    def execute_sql(sql):
        command = sync.server.build_psql_command("legacy")
        subprocess.run(command, input=f"\\encoding UTF8\n{sql}".encode(), check=True)

    sync.execute_sql("CREATE DATABASE legacy TEMPLATE template0 ENCODING WIN1252")
    execute_sql(
        r"""CREATE TABLE links (link_id text PRIMARY KEY, site_a text, site_b text, "coût" numeric,
            note text DEFAULT E'\x9d');
        INSERT INTO links VALUES ('ä', 'Zürich', 'Köln', 1)"""
    )
    connector = sync.start_connector(database=sync.server.get_uri("legacy"), columns="cost=coût")
    connector.wait_for_log("following")
    execute_sql("""UPDATE links SET "coût" = 2; INSERT INTO links VALUES ('ö', 'Köln', '€', 3)""")
    sync.wait_until(lambda: sync.read_version() == 3, "the changes are stored")
    # A database in UTF-8 has the same site ids.
    sync.execute_sql(
        INTEGER_TABLE.replace("bigint", "text") + "INSERT INTO links VALUES ('x', 'Zürich', '€', 9)"
    )
    sync.start_connector(source="other").wait_for_log("following")
    assert sync.cluster.client.fetch_json("/v1/tree")["total_cost"] == "5"
    execute_sql(r"INSERT INTO links VALUES ('é', 'Köln', 'Ayr', 1), (E'bad\x9d', 'Ayr', 'Köln', 1)")
    assert 'link key "bad' in connector.wait_for_error()
    assert sync.read_version() == 4


def test_link_keys_of_two_sources_get_different_ids(sync):
    """For these source names, the 61 highest bits of the keys' hashes are equal."""
    for source, key in (
        ("north", "68fb9056-0000-4000-8000-00004ebe74b1"),
        ("south", "db4bf249-0000-4000-8000-00002273e281"),
    ):
        sync.execute_sql(
            f"""CREATE TABLE {source} (link_id uuid PRIMARY KEY, site_a int, site_b int, cost int);
            INSERT INTO {source} VALUES ('{key}', 1, 2, 3)"""
        )
        sync.start_connector(source=source, table=source, tree_table="").wait_for_log("following")
    link_ids = [int(link_id) for link_id in sync.export_links()]
    assert len(link_ids) == 2 and all(3 << 61 <= link_id < 1 << 63 for link_id in link_ids)


def test_source_name_with_the_id_range_of_another_source_is_refused(sync):
    sync.flags["--tree-table"] = ""
    sync.execute_sql(INTEGER_TABLE.replace("bigint", "text") + format_insert(1, 5))
    sync.start_connector(source="area_157").wait_for_log("following")
    assert "as the source area_157" in sync.start_connector(source="area_206").wait_for_error()
    assert sync.read_version() == 5


def test_connector_waits_while_the_primary_key_is_dropped(sync):
    connector = start_following(sync, INTEGER_TABLE + format_insert(1, 20))
    sync.execute_sql("ALTER TABLE links DROP CONSTRAINT links_pkey")
    connector.wait_for_log("the replica identity of public.links")
    sync.execute_sql(format_insert(21, 30) + "ALTER TABLE links ADD PRIMARY KEY (link_id)")
    sync.verify_state()
