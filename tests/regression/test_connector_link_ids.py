"""Keys of two sources whose hashes are equal get different ids."""

from contextlib import ExitStack

import pytest
from cluster_processes import BINARY, PREVIOUS_RELEASE_BINARY, wait_until
from known_issues import check_promise, mark_known_issue
from postgres_processes import PostgresServer
from synced_table import SyncedTable
from verified_cluster import VerifiedCluster

# With these source names, the 61 highest bits of the keys' hashes are equal.
COLLIDING_LINK_KEYS = {
    "north": "68fb9056-0000-4000-8000-00004ebe74b1",
    "south": "db4bf249-0000-4000-8000-00002273e281",
}
COLLIDING_SITE_KEYS = {"north": "eidmmopkfigddhea", "south": "oofjghnklniiiedb"}
SAME_DATABASE = {"north": "postgres", "south": "postgres"}
KNOWN_ISSUE = mark_known_issue("no source sees the keys of another database")
with_each_database_layout = pytest.mark.parametrize(
    "databases",
    [SAME_DATABASE, pytest.param({"north": "postgres", "south": "other"}, marks=KNOWN_ISSUE)],
    ids=["same_database", "two_databases"],
)


@pytest.fixture
def sync(tmp_path):
    with ExitStack() as stack:
        cluster = VerifiedCluster(tmp_path / "cluster", 1)
        cluster.start()
        stack.callback(cluster.stop)
        sync = SyncedTable(tmp_path, PostgresServer(tmp_path / "postgres"), cluster)
        stack.callback(sync.server.stop)
        stack.callback(lambda: [connector.kill() for connector in sync.connectors])
        sync.execute_sql("CREATE DATABASE other")
        yield sync


def start_source(sync, name, database, *arguments):
    flags = {"source": name, "table": name, "tree_table": ""}
    connector = sync.start_connector(*arguments, database=sync.server.get_uri(database), **flags)
    connector.wait_for_log("following")
    return connector


def start_site_sources(sync, databases):
    for name, database in databases.items():
        columns = "link_id int PRIMARY KEY, site_a text, site_b text, cost int"
        sync.execute_sql(f"CREATE TABLE {name} ({columns})", database)
        start_source(sync, name, database)


def wait_for_links(sync, update_count):
    sync.wait_until(lambda: sync.read_version() == update_count, "the links are stored")
    return sync.export_links()


@pytest.mark.skipif(not PREVIOUS_RELEASE_BINARY.exists(), reason="release 0.2.0 is not built")
@with_each_database_layout
def test_link_keys_of_two_earlier_sources_get_different_ids(sync, databases):
    for name, database in databases.items():
        columns = "link_id uuid PRIMARY KEY, site_a int, site_b int, cost int"
        sync.execute_sql(f"CREATE TABLE {name} ({columns})", database)
        for sync.binary in (PREVIOUS_RELEASE_BINARY, BINARY):
            start_source(sync, name, database)
        key = COLLIDING_LINK_KEYS[name]
        sync.execute_sql(f"INSERT INTO {name} VALUES ('{key}', 1, 2, 3)", database)
    links = wait_for_links(sync, 2)
    check_promise(len(links) == 2, links)
    for sync.binary in (BINARY, PREVIOUS_RELEASE_BINARY):
        for name, database in databases.items():
            start_source(sync, name, database, "--recopy")
        assert sync.export_links() == links


@with_each_database_layout
def test_site_keys_of_two_sources_get_different_ids(sync, databases):
    start_site_sources(sync, databases)
    for link_id, (name, key) in enumerate(COLLIDING_SITE_KEYS.items()):
        sql = f"INSERT INTO {name} VALUES ({link_id}, '{key}', 'hub', 1)"
        sync.execute_sql(sql, databases[name])
    links = wait_for_links(sync, 2)
    check_promise(links["0"]["site_a"] != links["1"]["site_a"], links)
    assert links["0"]["site_b"] == links["1"]["site_b"]


def test_colliding_site_keys_of_one_transaction_have_the_same_ids_in_both_sources(sync):
    start_site_sources(sync, SAME_DATABASE)
    north_key, south_key = COLLIDING_SITE_KEYS.values()
    # The trigger delays each commit, so the two insertions would overlap without their lock.
    sync.execute_sql(
        f"""CREATE FUNCTION delay() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep(0.3); RETURN NULL; END';
        CREATE TRIGGER delay AFTER INSERT ON spantree_north.site_keys EXECUTE FUNCTION delay();
        CREATE TRIGGER delay AFTER INSERT ON spantree_south.site_keys EXECUTE FUNCTION delay();
        BEGIN; INSERT INTO north VALUES (0, '{north_key}', 'hub', 1);
        INSERT INTO south VALUES (1, '{south_key}', 'hub', 1); COMMIT;"""
    )
    wait_for_links(sync, 2)
    sync.execute_sql(
        f"""INSERT INTO north VALUES (2, '{south_key}', 'hub', 1);
        INSERT INTO south VALUES (3, '{north_key}', 'hub', 1)"""
    )
    sites = [link["site_a"] for _, link in sorted(wait_for_links(sync, 4).items())]
    assert sites[0] == sites[3] != sites[1] == sites[2]


def test_rehashed_site_key_keeps_its_id_after_the_colliding_source_is_removed(sync):
    start_site_sources(sync, SAME_DATABASE)
    for link_id, (name, key) in enumerate(COLLIDING_SITE_KEYS.items()):
        sync.execute_sql(f"INSERT INTO {name} VALUES ({link_id}, '{key}', 'hub', 1)")
        wait_for_links(sync, link_id + 1)
    sync.connectors.pop(0).kill()
    sync.execute_sql("DROP SCHEMA spantree_north CASCADE")
    start_site_sources(sync, {"west": "postgres"})
    sync.execute_sql(f"INSERT INTO west VALUES (2, '{COLLIDING_SITE_KEYS['south']}', 'Ayr', 1)")
    links = wait_for_links(sync, 3)
    assert links["1"]["site_a"] == links["2"]["site_a"]


def test_connector_continues_if_another_schema_is_dropped_during_its_lookup(sync):
    start_site_sources(sync, SAME_DATABASE)
    sync.connectors[-1].kill()

    def wait_for_lock(condition):
        query = "SELECT pid FROM pg_locks WHERE relation = 'spantree_south.site_keys'::regclass"
        wait_until(lambda: sync.execute_sql(f"{query} AND {condition}"), f"a lock is {condition}")

    with sync.server.open_session("BEGIN; DROP SCHEMA spantree_south CASCADE;") as session:
        wait_for_lock("granted AND mode = 'AccessExclusiveLock'")
        sync.execute_sql("INSERT INTO north VALUES (0, 'Ayr', 'Troon', 1)")
        wait_for_lock("NOT granted")
        print("COMMIT;", file=session.stdin, flush=True)
    assert len(wait_for_links(sync, 1)) == 1


@pytest.mark.skipif(not PREVIOUS_RELEASE_BINARY.exists(), reason="release 0.2.0 is not built")
def test_link_that_a_removed_connector_has_left_keeps_its_id_beside_an_earlier_source(sync):
    """The cluster has that id, but it is no collision."""
    columns = "link_id text PRIMARY KEY, site_a int, site_b int, cost int"
    for sync.binary, name in (PREVIOUS_RELEASE_BINARY, "north"), (BINARY, "postgres"):
        sync.execute_sql(
            f"CREATE TABLE {name} ({columns}); INSERT INTO {name} VALUES ('A1', 1, 2, 3)"
        )
        start_source(sync, name, "postgres")
    link_ids = wait_for_links(sync, 2).keys()
    sync.remove_connector()
    sync.execute_sql("TRUNCATE postgres")
    start_source(sync, "postgres", "postgres")
    sync.execute_sql("INSERT INTO postgres VALUES ('A1', 1, 4, 5)")
    assert wait_for_links(sync, 3).keys() == link_ids
