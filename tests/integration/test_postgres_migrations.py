"""`spantree sync postgres` follows migrations, whose intermediate states need not be valid."""

import shutil
import subprocess

import pytest
from synced_table import INTEGER_TABLE, format_insert

PARTITIONED_TABLE = f"""{INTEGER_TABLE[:-1]} PARTITION BY RANGE (link_id);
    CREATE TABLE west PARTITION OF links FOR VALUES FROM (0) TO (100);"""


def test_partition_that_is_created_and_dropped_leaves_no_links(sync):
    sync.execute_sql(PARTITIONED_TABLE + format_insert(1, 50))
    connector = sync.start_connector()
    sync.verify_state()
    connector.kill()
    sync.execute_sql(
        f"""CREATE TABLE east PARTITION OF links DEFAULT; {format_insert(90, 110)}
        UPDATE links SET link_id = 200 WHERE link_id = 1;
        UPDATE links SET link_id = 60 WHERE link_id = 100; DROP TABLE east"""
    )
    sync.start_connector()
    sync.verify_state()
    sync.execute_sql("DROP TABLE west")
    sync.verify_state()


def test_partition_cannot_be_loaded_while_unlogged(sync):
    sync.execute_sql(PARTITIONED_TABLE + format_insert(1, 50))
    sync.start_connector()
    sync.verify_state()
    sql = f"""BEGIN; ALTER TABLE west SET UNLOGGED; {format_insert(51, 60)}
        ALTER TABLE west SET LOGGED; COMMIT"""
    command = sync.server.build_psql_command()
    result = subprocess.run(command, input=sql, capture_output=True, text=True)
    sync.verify_state()
    assert "part of a publication" in result.stderr


def test_other_tables_in_the_publication_are_ignored(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    sync.start_connector()
    sync.verify_state()
    sync.execute_sql(
        f"""CREATE SCHEMA draft; ALTER PUBLICATION spantree_postgres ADD TABLES IN SCHEMA draft;
        SET search_path = draft; {INTEGER_TABLE} {format_insert(51, 60)}"""
    )
    sync.verify_state()


def test_keys_are_renumbered_while_the_primary_key_is_dropped(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    sync.start_connector()
    sync.verify_state()
    sync.execute_sql(
        """BEGIN; ALTER TABLE links DROP CONSTRAINT links_pkey, REPLICA IDENTITY FULL;
        UPDATE links SET link_id = link_id + 1;
        ALTER TABLE links ADD PRIMARY KEY (link_id), REPLICA IDENTITY DEFAULT; COMMIT"""
    )
    sync.verify_state()


def test_key_type_changes_while_the_connector_starts(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    sync.has_mapped_keys = True
    sync.start_connector_during_alter_table(
        "ALTER link_id TYPE text, ALTER site_a TYPE text, ALTER site_b TYPE text"
    )
    sync.verify_state()


def test_database_is_restored_behind_the_offset_of_an_idle_table(sync, tmp_path):
    unrelated_write = "CREATE TABLE unrelated AS SELECT generate_series(1, {});"
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    connector = sync.start_connector()
    sync.verify_state()
    sync.server.stop()
    shutil.copytree(sync.server.directory, tmp_path / "image")
    sync.server.start()
    sync.execute_sql(unrelated_write.format(10_000))
    sync.wait_for_slot()
    connector.kill()
    sync.server.stop()
    shutil.rmtree(sync.server.directory)
    (tmp_path / "image").rename(sync.server.directory)
    sync.server.start()
    sync.execute_sql("DELETE FROM links WHERE link_id < 10;" + unrelated_write.format(50_000))
    sync.start_connector()
    sync.verify_state()


@pytest.mark.parametrize(
    "constraint",
    ["PRIMARY KEY (link_id) INITIALLY DEFERRED, REPLICA IDENTITY FULL", "PRIMARY KEY (link_id, n)"],
)
def test_keys_are_repeated_within_a_transaction(sync, constraint):
    sync.execute_sql(
        f"""{INTEGER_TABLE.replace("PRIMARY KEY", "")} {format_insert(1, 50)}
        ALTER TABLE links ADD n serial, ADD {constraint}"""
    )
    connector = sync.start_connector()
    sync.verify_state()
    for statements in (
        "UPDATE links SET link_id = 51 - link_id",
        "UPDATE links SET link_id = link_id + 1",
        """INSERT INTO links VALUES (5, 1, 2, 100), (5, 1, 3, 200), (6, 1, 4, 300);
        UPDATE links SET cost = cost + 1;
        DELETE FROM links WHERE link_id = 5 AND cost <> 201 OR cost = 301""",
    ):
        sync.execute_sql(f"BEGIN; {statements}; COMMIT")
        sync.verify_state()
    assert "copying the table again" not in connector.read_log()


def test_rows_are_invalid_within_a_transaction(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    connector = sync.start_connector()
    sync.verify_state()
    sync.execute_sql(
        f"""BEGIN; UPDATE links SET cost = 'NaN'; TRUNCATE links; {format_insert(2, 50)}
        UPDATE links SET link_id = -link_id; UPDATE links SET link_id = 51 + link_id;
        UPDATE links SET cost = cost / 3.0; UPDATE links SET cost = round(cost, 2);
        INSERT INTO links VALUES (60, NULL, NULL, 1), (61, 1, 2, 'NaN');
        UPDATE links SET site_a = 1, site_b = 2 WHERE link_id = 60;
        DELETE FROM links WHERE link_id = 61; COMMIT"""
    )
    sync.verify_state()
    version = sync.read_version()
    sync.execute_sql(
        """BEGIN; UPDATE links SET cost = 'NaN'; UPDATE links SET site_a = 1;
        UPDATE links SET cost = 1 WHERE link_id <> 7; COMMIT"""
    )
    assert 'link_id = "7"' in connector.wait_for_error()
    assert sync.read_version() == version


def test_table_is_dropped_and_created_in_separate_transactions(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    connector = sync.start_connector()
    sync.verify_state()
    for statement, expected_warning in (
        ("DROP TABLE links", "does not exist"),
        ("CREATE TABLE links (link_id int)", "has no column"),
        ("ALTER TABLE links ADD site_a int, ADD site_b int, ADD cost real", "replica identity"),
    ):
        sync.execute_sql(statement)
        connector.wait_for_log(expected_warning)
    assert sync.read_version() == 50
    sync.execute_sql(format_insert(30, 80) + "ALTER TABLE links ADD PRIMARY KEY (link_id)")
    sync.verify_state()


@pytest.mark.parametrize("encoding", ["SQL_ASCII", "LATIN1"])
def test_database_with_text_that_is_not_utf8(sync, encoding):
    insert = r"INSERT INTO links VALUES (E'\xe4{0}', E'Z\xfcrich', '{0}', 1, E'Stra\xdfe');"
    sync.execute_sql(f"CREATE DATABASE legacy TEMPLATE template0 ENCODING {encoding}")
    table = INTEGER_TABLE.replace("bigint", "text").replace(")", ", note text)")
    sync.execute_sql(table + insert.format(1), "legacy")
    connector = sync.start_connector(database=sync.server.get_uri("legacy"))
    connector.wait_for_log("following")
    connector.wait_for_log("wrote the tree")
    sync.execute_sql(insert.format(2), "legacy")
    query = "SELECT count(*) FROM tree NATURAL JOIN links"
    sync.wait_until(lambda: sync.server.query_value(query, "legacy") == "2", "the tree has 2 rows")


def test_refused_copy_leaves_no_slot_that_retains_the_log(sync):
    sync.execute_sql(INTEGER_TABLE + "INSERT INTO links VALUES (1, 1, 2, 'NaN')")
    assert '"NaN"' in sync.start_connector().wait_for_error()
    assert sync.execute_sql("SELECT slot_name FROM pg_replication_slots") == []
