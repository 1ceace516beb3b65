"""`spantree sync postgres` follows each kind of key, table and change."""

import pytest
from api_client import iterate_changes
from synced_table import INTEGER_TABLE, format_insert

KEY_EXPRESSIONS = {
    "integer": "({})",
    "numeric(22, 2)": "({})",
    "uuid": "md5(({})::text)::uuid",
    "text": r"""E'Zürich "\\\n,{{''NULL ' || ({})""",
    "character(9)": "'s' || ({})",
}


def list_visible_versions(sync, from_version):
    versions = [from_version]
    last_version = sync.read_version()
    changes = iterate_changes(sync.cluster.endpoints[0], from_version)
    while versions[-1] < last_version:
        versions.append(next(changes)["version"])
    return [version - from_version for version in versions[1:]]


@pytest.mark.parametrize("key_type", KEY_EXPRESSIONS)
def test_copy_and_row_changes(sync, key_type):
    key = KEY_EXPRESSIONS[key_type]
    sync.has_mapped_keys = key != "({})"
    sync.rows_query = "SELECT link_id::text, site_a::text, site_b::text, cost FROM links"
    sync.execute_sql(INTEGER_TABLE.replace("bigint", key_type) + format_insert(1, 500, key))
    sync.execute_sql("UPDATE links SET cost = NULL WHERE cost < 2")
    sync.start_connector()
    sync.verify_state()
    sync.execute_sql(
        f"""{format_insert(501, 600, key)}
        UPDATE links SET cost = -1234567890.1234567 WHERE cost IS NULL;
        UPDATE links SET cost = NULL, site_a = NULL WHERE cost BETWEEN 2 AND 3;
        UPDATE links SET site_b = {key.format(1000)} WHERE cost BETWEEN 4 AND 5;
        UPDATE links SET link_id = {key.format(700)} WHERE link_id = {key.format(1)};
        DELETE FROM links WHERE cost BETWEEN 6 AND 7;
        BEGIN; DELETE FROM links; ROLLBACK;"""
    )
    sync.verify_state()
    joined_count = sync.server.query_value("SELECT count(*) FROM tree NATURAL JOIN links")
    assert int(joined_count) == sync.cluster.client.fetch_json("/v1/tree")["link_count"] > 90
    sync.execute_sql(
        f"""BEGIN; {format_insert(800, 810, key)} TRUNCATE links;
        {format_insert(450, 550, key)} COMMIT;"""
    )
    sync.verify_state()


def test_truncate_and_recopy_keep_the_links_of_other_writers(sync):
    built_link = {"link_id": "2999", "site_a": "1", "site_b": str(2**64 - 1), "cost": "0"}
    sync.cluster.client.write_updates([{"op": "put", **built_link}])
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 100))
    sync.start_connector().wait_for_log("following")
    sync.start_connector("--recopy").wait_for_log("following")
    sync.execute_sql("TRUNCATE links; TRUNCATE links")
    sync.wait_for_slot()
    assert sync.read_service_links() == {"2999": built_link}
    expected_rows = [{**built_link, "site_b": "", "spantree_id": "2999"}]
    sync.wait_until(lambda: sync.execute_sql("TABLE tree") == expected_rows, "the tree has one row")


@pytest.mark.parametrize("identity", ["DEFAULT", "FULL"])
def test_unchanged_toast_values(sync, identity):
    """The connector reads these transactions after the table has changed again."""
    key = "repeat(md5(({})::text), 3)"
    sync.has_mapped_keys = True
    # Like a geometry, `shape` stays in the row, and moves even short keys out of it.
    sync.execute_sql(
        f"""{INTEGER_TABLE.replace("bigint", "text")}
        ALTER TABLE links ADD shape text DEFAULT repeat('x', 4000), ALTER shape SET STORAGE PLAIN,
            ADD photo text DEFAULT repeat('y', 100000), ALTER photo SET STORAGE EXTERNAL,
            REPLICA IDENTITY {identity};
        {format_insert(1, 50, key)}
        UPDATE links SET cost = NULL WHERE cost < 10;"""
    )
    connector = sync.start_connector()
    sync.verify_state()
    connector.kill()
    sync.execute_sql(
        f"""UPDATE links SET cost = coalesce(cost, 0) + 1;
        UPDATE links SET link_id = link_id || 'new' WHERE cost < 15;
        UPDATE links SET site_b = {key.format(500)} WHERE cost > 20;
        CREATE TABLE expected AS SELECT link_id, site_a, site_b, cost FROM links;
        UPDATE links SET site_a = {key.format(501)}, cost = 'NaN';"""
    )
    sync.start_connector().wait_for_error()
    assert sync.read_service_links() == sync.read_table_links("TABLE expected")


def test_quoted_identifiers_domains_and_floats(sync):
    table = '"My ""GIS"""."Link\'s; --"'
    sync.flags["--table"] = table
    sync.flags["--columns"] = 'link_id=Id,site_a=from,site_b=to "b",cost=Cost {€}'
    sync.flags["--tree-table"] = '"My ""GIS"""."The {0} Tree\'s"'
    sync.version_table = '"My ""GIS"""."The {0} Tree\'s_version"'
    sync.rows_query = f"""SET extra_float_digits = 1;
        SELECT * FROM {table} AS links(cost, site_b, site_a, link_id)"""
    sync.execute_sql(
        f'''CREATE SCHEMA "My ""GIS"""; CREATE DOMAIN site AS numeric(20);
        ALTER DATABASE postgres SET extra_float_digits = -10;
        CREATE TABLE {table} (
            "Cost {{€}}" float8, "to ""b""" site, "from" site, "Id" serial PRIMARY KEY);
        INSERT INTO {table} VALUES (0.30000000000000004, {2**64 - 1}, 1);'''
    )
    sync.start_connector()
    sync.verify_state()
    sync.execute_sql(f"INSERT INTO {table} VALUES (1.2345678901234567e-7, {2**63}, 1)")
    sync.verify_state()
    assert sync.read_service_links()["1"]["cost"] == "0.30000000000000004"


def test_transactions_are_atomic_up_to_the_request_limit(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 300))
    connector = sync.start_connector()
    sync.verify_state()
    connector.kill()
    sync.execute_sql("UPDATE links SET cost = 30 - cost;" * 20)
    connector = sync.start_connector("--batch-rows", 1300)
    sync.verify_state()
    versions = list_visible_versions(sync, 300)
    assert versions[-1] == 6000 and all(version % 300 == 0 for version in versions)
    # 300 deletes and 1,200 puts, which change 1,200 links.
    sync.execute_sql(f"BEGIN; TRUNCATE links; {format_insert(1, 1200)} COMMIT;")
    sync.verify_state()
    assert list_visible_versions(sync, 6300) == [1200]
    assert "requests" not in connector.read_log()


def test_transaction_of_several_batches_is_one_request(sync):
    sync.execute_sql(INTEGER_TABLE)
    sync.start_connector()
    sync.verify_state()
    sync.execute_sql(format_insert(1, 250_000))
    sync.wait_for_slot()
    assert list_visible_versions(sync, 0) == [250_000]


def test_partitioned_table(sync):
    sync.execute_sql(
        f"""CREATE TABLE links (link_id int, site_a int, site_b int, cost numeric,
            PRIMARY KEY (link_id, site_a)) PARTITION BY RANGE (site_a);
        CREATE TABLE west PARTITION OF links FOR VALUES FROM (0) TO (30);
        CREATE TABLE center PARTITION OF links FOR VALUES FROM (30) TO (60);
        CREATE TABLE east (cost numeric, site_b int, site_a int NOT NULL, link_id int NOT NULL);
        ALTER TABLE links ATTACH PARTITION east DEFAULT; {format_insert(1, 500)}"""
    )
    connector = sync.start_connector()
    sync.verify_state()
    for statement in (
        "UPDATE links SET site_a = site_a + 10; TRUNCATE center",
        "ALTER TABLE links DETACH PARTITION east",
        "UPDATE east SET cost = 1; ALTER TABLE links ATTACH PARTITION east DEFAULT",
        "DROP TABLE west; UPDATE links SET cost = link_id",
    ):
        sync.execute_sql(statement)
        sync.verify_state()
    sync.execute_sql("INSERT INTO links VALUES (90, 31, 1, 1)")
    assert 'link_id = "90" is not a valid link: another row has' in connector.wait_for_error()


def test_schema_changes(sync):
    sync.execute_sql(INTEGER_TABLE.replace("(", "(note text, ") + format_insert(1, 300))
    connector = sync.start_connector()
    sync.verify_state()
    sync.execute_sql(
        """ALTER TABLE links DROP note, ADD owner text DEFAULT 'city'; CREATE INDEX ON links (cost);
        VACUUM FULL links; UPDATE links SET cost = cost + 1 WHERE site_a < 50;"""
    )
    sync.verify_state()
    assert "copying the table again" not in connector.read_log()
    for statement in (
        "ALTER TABLE links ALTER cost TYPE numeric USING 100 - cost",
        """BEGIN; ALTER PUBLICATION spantree_postgres SET (publish = 'insert');
        DELETE FROM links WHERE link_id < 50;
        ALTER PUBLICATION spantree_postgres SET (publish = 'insert, update, delete, truncate');
        COMMIT""",
        f"BEGIN; ALTER TABLE links RENAME TO old; {INTEGER_TABLE} {format_insert(200, 400)} COMMIT",
    ):
        sync.execute_sql(statement)
        sync.verify_state()
    connector.kill()
    sync.execute_sql(
        "ALTER TABLE links ALTER link_id TYPE text, ALTER site_a TYPE text, ALTER site_b TYPE text"
    )
    sync.has_mapped_keys = True
    connector = sync.start_connector()
    sync.verify_state()
    sync.execute_sql("ALTER TABLE links RENAME cost TO price; UPDATE links SET price = -price")
    assert 'has no column "cost"' in connector.wait_for_error()
    sync.rows_query = sync.rows_query.replace("cost", "price AS cost")
    sync.start_connector("--recopy", columns="cost=price")
    sync.verify_state()


def test_colliding_keys_get_different_ids(sync):
    """Renaming the recorded keys makes each real key collide with one of them."""
    insert = format_insert(1, 100, "'key ' || ({})")
    sync.has_mapped_keys = True
    sync.execute_sql(INTEGER_TABLE.replace("bigint", "text") + insert)
    sync.start_connector()
    sync.verify_state()
    for statement in (
        f"""TRUNCATE links; {insert} UPDATE spantree_postgres.link_keys SET key = 'other ' || key;
        UPDATE spantree_postgres.site_keys SET key = 'other ' || key""",
        "UPDATE links SET cost = -cost; DELETE FROM links WHERE cost < -20",
    ):
        sync.connectors[-1].kill()
        sync.execute_sql(statement)
        sync.start_connector()
        sync.verify_state()
    assert len(sync.read_ids("link_keys")) == 200


def test_idle_slot_releases_the_log_without_new_versions(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 10))
    connector = sync.start_connector()
    sync.verify_state()
    sync.execute_sql("CREATE TABLE unrelated AS SELECT generate_series(1, 100000)")
    lsn = sync.server.query_value("SELECT pg_current_wal_lsn()")
    query = f"CHECKPOINT; SELECT slot_name FROM pg_replication_slots WHERE restart_lsn >= '{lsn}'"
    sync.wait_until(lambda: sync.execute_sql(query), "the slot releases the log")
    connector.process.terminate()
    assert connector.process.wait() == 0
    sync.start_connector().wait_for_log("following")
    assert sync.read_version() == 10
