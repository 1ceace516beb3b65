"""`spantree sync postgres` refuses invalid rows and wrong configurations, and changes nothing."""

import os
import subprocess

from cluster_processes import BINARY
from postgres_processes import PostgresServer
from synced_table import INTEGER_TABLE, format_insert


def test_invalid_row_stops_the_connector_until_it_is_corrected(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 100))
    connector = sync.start_connector("--batch-rows", 1000)
    for row_count, values, expected_error in (
        (10, "2000, 1, 2, 1 / 3.0", "17 significant digits"),
        (10, "2000, NULL, 2, 1", "site_a is NULL"),
        (10, "-5, 1, 2, 1", 'link_id "-5"'),
        (60_000, "2000, 1, 2, 'NaN'", '"NaN"'),
    ):
        sync.verify_state()
        version = sync.read_version()
        sync.execute_sql(
            f"""UPDATE links SET cost = cost + 1 WHERE link_id = 1;
            BEGIN; {format_insert(2001, 2000 + row_count)} INSERT INTO links VALUES ({values});
            COMMIT; UPDATE links SET cost = cost + 1;"""
        )
        for error in (connector.wait_for_error(), sync.start_connector().wait_for_error()):
            assert f'link_id = "{values.split(",")[0]}"' in error and expected_error in error
        assert expected_error in sync.start_connector("--recopy").wait_for_error()
        assert sync.read_version() == version + 1
        sync.execute_sql("DELETE FROM links WHERE link_id NOT BETWEEN 1 AND 90")
        connector = sync.start_connector("--recopy", "--batch-rows", 1000)
    sync.verify_state()


def test_unsuitable_table_is_refused_before_anything_is_created(sync):
    sync.execute_sql(
        f"""{INTEGER_TABLE} CREATE TABLE no_key (LIKE links); CREATE VIEW a_view AS TABLE links;
        CREATE UNLOGGED TABLE unlogged (LIKE links INCLUDING ALL);
        ALTER TABLE links ADD day date, ADD name text,
            ADD doubled numeric GENERATED ALWAYS AS (2 * cost) STORED;"""
    )
    for flags, expected_error in (
        ({"table": "absent"}, "does not exist"),
        ({"table": "no_key"}, "REPLICA IDENTITY FULL"),
        ({"table": "a_view"}, "does not replicate"),
        ({"table": "unlogged"}, "does not replicate"),
        ({"columns": "cost=Cost"}, 'no column "Cost"'),
        ({"columns": "price=cost"}, "FIELD=COLUMN"),
        ({"columns": "cost=doubled"}, "is generated"),
        ({"columns": "cost=name"}, "has type text"),
        ({"columns": "site_a=day"}, "has type date"),
        ({"columns": "site_a=name"}, "only one of the site columns"),
        ({"tree_table": "links"}, "has not created it"),
        ({"tree_table": "t" * 56}, "at most 55 bytes"),
        ({"source": "a;b"}, "characters a-z"),
    ):
        assert expected_error in sync.start_connector(**flags).wait_for_error()
    assert sync.execute_sql("TABLE pg_publication") == []
    sync.server.stop()
    sync.server.settings.append("wal_level=replica")
    sync.server.start()
    assert "wal_level = logical" in sync.start_connector().wait_for_error()


def test_source_name_belongs_to_one_table_of_one_database(sync, tmp_path, start_cluster):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 100))
    sync.execute_sql("CREATE TABLE other (LIKE links INCLUDING ALL); CREATE DATABASE other")
    sync.execute_sql(INTEGER_TABLE, "other")
    connector = sync.start_connector()
    sync.verify_state()
    sync.execute_sql("DELETE FROM links WHERE link_id = 1")
    sync.wait_for_slot()
    assert "follows public.links" in sync.start_connector(table="other").wait_for_error()
    error = sync.start_connector(database=sync.server.get_uri("other")).wait_for_error()
    assert "belongs to another database" in error
    error = sync.start_connector(endpoints=start_cluster(1).endpoints[0]).wait_for_error()
    assert "has no offset in this cluster" in error
    assert "has not created it" in sync.start_connector(source="second").wait_for_error()

    other_server = PostgresServer(tmp_path / "other")
    try:
        other_server.execute_sql(INTEGER_TABLE + "CREATE DATABASE restored")
        error = sync.start_connector(database=other_server.get_uri()).wait_for_error()
        assert "from another database" in error
        other_server.execute_sql(sync.server.dump_database(), "restored")
        error = sync.start_connector(database=other_server.get_uri("restored")).wait_for_error()
        assert "of which this one is a copy" in error
    finally:
        other_server.stop()
    sync.verify_state()
    assert sync.read_version() == 101 and "reconnecting" not in connector.read_log()


def test_documented_privileges_suffice_and_no_password_is_printed(sync):
    sync.execute_sql(
        f"""{INTEGER_TABLE} {format_insert(1, 100)}
        CREATE ROLE planner LOGIN REPLICATION PASSWORD 'a@secret';
        GRANT CREATE ON DATABASE postgres TO planner; GRANT CREATE ON SCHEMA public TO planner;
        ALTER TABLE links OWNER TO planner;"""
    )
    sync.server.stop()
    rules_path = sync.server.directory / "pg_hba.conf"
    rules_path.write_text("host all planner 127.0.0.1/32 scram-sha-256\n" + rules_path.read_text())
    sync.server.start()
    for database, expected_error in (
        (sync.server.get_uri(user="planner:wrong_secret"), "password authentication failed"),
        (sync.server.get_uri(user="planner:a@secret"), "percent-encoded"),
        (sync.server.get_uri(user="planner:secret/secret"), "percent-encoded"),
        (sync.server.get_uri(user="planner:%secret"), "percent-encoded"),
        ("password=a secret", "not a connection string"),
    ):
        assert expected_error in sync.start_connector(database=database).wait_for_error()
    for _ in range(2):
        uri = sync.server.get_uri(user="planner:a%40secret")
        sync.start_connector(database=uri).wait_for_log("following")
        sync.verify_state()
    assert not any("secret" in connector.read_log() for connector in sync.connectors)


def test_unusual_role_settings_work_or_are_named(sync):
    sync.execute_sql(
        f"""{INTEGER_TABLE} {format_insert(1, 50)} CREATE ROLE planner LOGIN IN ROLE postgres;
        ALTER ROLE planner SET search_path = ''; ALTER ROLE planner SET array_nulls = off"""
    )
    sync.flags.update(
        {"--database": sync.server.get_uri(user="planner"), "--table": "public.links"}
    )
    assert "search_path" in sync.start_connector().wait_for_error()
    sync.flags["--tree-table"] = "public.tree"
    assert "replication" in sync.start_connector().wait_for_error().lower()
    sync.execute_sql("ALTER ROLE planner REPLICATION")
    sync.start_connector()
    sync.verify_state()


def test_only_the_connector_needs_libpq(tmp_path):
    (tmp_path / "libpq.so.5").write_text("not a library")
    environment = {**os.environ, "LD_LIBRARY_PATH": str(tmp_path)}
    subprocess.run([BINARY, "plan", "--sites", "10", "--links", "10"], env=environment, check=True)
    command = [BINARY, "sync", "postgres", "--table", "links", "--database", f"host={tmp_path}"]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.returncode == 1 and "install the package libpq5" in result.stderr
