"""Keys of two sources whose hashes are equal get different ids."""

import itertools
import re
from contextlib import ExitStack, contextmanager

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
TWO_DATABASES = {"north": "postgres", "south": "other"}
SITE_COLUMNS = "link_id int PRIMARY KEY, site_a text, site_b text, cost int"
LINK_COLUMNS = "link_id uuid PRIMARY KEY, site_a int, site_b int, cost int"
needs_previous_release = pytest.mark.skipif(
    not PREVIOUS_RELEASE_BINARY.exists(), reason="release 0.2.0 is not built"
)
with_each_database_layout = pytest.mark.parametrize(
    "databases", [SAME_DATABASE, TWO_DATABASES], ids=["same_database", "two_databases"]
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


def start_connector(sync, name, uri, *arguments):
    return sync.start_connector(*arguments, database=uri, source=name, table=name, tree_table="")


def start_source(sync, name, database, *arguments):
    connector = start_connector(sync, name, sync.server.get_uri(database), *arguments)
    connector.wait_for_log("following")
    return connector


def start_site_sources(sync, databases):
    for name, database in databases.items():
        sync.execute_sql(f"CREATE TABLE {name} ({SITE_COLUMNS})", database)
        start_source(sync, name, database)


def wait_for_links(sync, update_count):
    sync.wait_until(lambda: sync.read_version() == update_count, "the links are stored")
    return sync.export_links()


def format_site_insert(name, link_id, key_owner):
    return f"INSERT INTO {name} VALUES ({link_id}, '{COLLIDING_SITE_KEYS[key_owner]}', 'hub', 1)"


def check_site_ids(sync, execute_sql):
    """Inserts both keys into both tables. `execute_sql` takes a statement and a source's name."""
    insertions = [("north", "north"), ("south", "south"), ("north", "south"), ("south", "north")]
    for link_id, (name, key_owner) in enumerate(insertions):
        execute_sql(format_site_insert(name, link_id, key_owner), name)
        links = wait_for_links(sync, link_id + 1)
    sites = [link["site_a"] for _, link in sorted(links.items())]
    check_promise(sites[0] != sites[1], links)
    assert sites[0] == sites[3] and sites[1] == sites[2]
    assert len({link["site_b"] for link in links.values()}) == 1


def apply_remedy(sync, error, name, databases):
    """Follows the steps in the error of the source `name`."""
    (sql,) = re.findall('run "(DELETE .*?)"', error)
    sync.execute_sql(sql, databases[name])
    for other_name in sorted(databases, key=lambda other_name: other_name != name):
        start_source(sync, other_name, databases[other_name], "--recopy")


@needs_previous_release
@with_each_database_layout
def test_link_keys_of_two_earlier_sources_get_different_ids(sync, databases):
    for link_count, (name, database) in enumerate(databases.items(), start=1):
        sync.execute_sql(f"CREATE TABLE {name} ({LINK_COLUMNS})", database)
        for sync.binary in (PREVIOUS_RELEASE_BINARY, BINARY):
            start_source(sync, name, database)
        key = COLLIDING_LINK_KEYS[name]
        sync.execute_sql(f"INSERT INTO {name} VALUES ('{key}', 1, 2, 3)", database)
        links = wait_for_links(sync, link_count)
    assert len(links) == 2
    for sync.binary in (BINARY, PREVIOUS_RELEASE_BINARY):
        for name, database in databases.items():
            start_source(sync, name, database, "--recopy")
        assert sync.export_links() == links


@needs_previous_release
@with_each_database_layout
def test_link_id_that_an_earlier_release_has_given_to_two_keys_is_refused(sync, databases):
    sync.binary = PREVIOUS_RELEASE_BINARY
    for cost, (name, database) in enumerate(databases.items()):
        sync.execute_sql(
            f"""CREATE TABLE {name} ({LINK_COLUMNS});
            INSERT INTO {name} VALUES ('{COLLIDING_LINK_KEYS[name]}', 1, 2, {cost})""",
            database,
        )
        start_source(sync, name, database)
    sync.binary = BINARY
    uri = sync.server.get_uri(databases["south"])
    error = start_connector(sync, "south", uri, "--recopy").wait_for_error()
    assert all(key in error for key in COLLIDING_LINK_KEYS.values())
    apply_remedy(sync, error, "south", databases)
    start_source(sync, "south", databases["south"], "--recopy")
    assert sorted(link["cost"] for link in sync.export_links().values()) == ["0", "1"]


@with_each_database_layout
def test_site_keys_of_two_sources_get_different_ids(sync, databases):
    start_site_sources(sync, databases)
    check_site_ids(sync, lambda sql, name: sync.execute_sql(sql, databases[name]))


@pytest.mark.parametrize(
    "layout",
    [
        "two_roles",
        "two_servers",
        pytest.param("unnamed_server", marks=mark_known_issue("the cluster stores no keys")),
    ],
)
def test_site_keys_of_a_peer_database_get_different_ids(sync, tmp_path, layout):
    with ExitStack() as stack:
        servers = {"north": sync.server, "south": sync.server}
        if layout != "two_roles":
            servers["south"] = PostgresServer(tmp_path / "south")
            stack.callback(servers["south"].stop)
        uris = {name: server.get_uri(user=name) for name, server in servers.items()}
        for name, server in servers.items():
            server.execute_sql(
                f"""CREATE ROLE {name} LOGIN REPLICATION;
                GRANT CREATE ON DATABASE postgres TO {name};
                CREATE TABLE {name} ({SITE_COLUMNS}); ALTER TABLE {name} OWNER TO {name}"""
            )
        for name, peer_name in itertools.permutations(servers):
            arguments = [] if layout == "unnamed_server" else ["--peer-database", uris[peer_name]]
            start_connector(sync, name, uris[name], *arguments).wait_for_log("following")
        check_site_ids(sync, lambda sql, name: servers[name].execute_sql(sql))


def test_site_key_of_a_stopped_source_without_a_slot_is_found(sync):
    sync.execute_sql(f"CREATE TABLE south ({SITE_COLUMNS})", "other")
    sync.execute_sql(format_site_insert("south", 0, "south"), "other")
    start_source(sync, "south", "other").kill()
    query = (
        "SELECT 0, pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active"
    )
    wait_until(lambda: sync.execute_sql(query, "other"), "the slot is dropped")
    start_site_sources(sync, {"north": "postgres"})
    sync.execute_sql(format_site_insert("north", 1, "north"))
    links = wait_for_links(sync, 2)
    assert links["0"]["site_a"] != links["1"]["site_a"]


@contextmanager
def lock_table(sync, table, mode):
    """Yields a function that waits until another session awaits this lock in the database other."""
    query = f"SELECT pid FROM pg_locks WHERE relation = '{table}'::regclass AND "

    def wait_for_lock(condition):
        wait_until(lambda: sync.execute_sql(query + condition, "other"), f"a lock has {condition}")

    with sync.server.open_session(f"\\connect other\nBEGIN; LOCK {table} IN {mode} MODE;"):
        wait_for_lock(f"mode = '{mode.title().replace(' ', '')}Lock'")
        yield lambda: wait_for_lock("NOT granted")


def check_site_key_is_refused(sync):
    error = sync.connectors[-1].wait_for_error()
    assert all(key in error for key in COLLIDING_SITE_KEYS.values())
    assert start_connector(sync, "south", sync.server.get_uri("other")).wait_for_error() == error
    assert sync.read_version() == 1
    apply_remedy(sync, error, "south", TWO_DATABASES)
    links = sync.export_links()
    assert links["0"]["site_a"] != links["1"]["site_a"]


def test_site_key_that_another_database_records_concurrently_is_refused(sync):
    """The lock delays the insertion, which follows the first lookup."""
    start_site_sources(sync, TWO_DATABASES)
    with lock_table(sync, "spantree_south.site_keys", "SHARE") as wait_for_insertion:
        sync.execute_sql(format_site_insert("south", 1, "south"), "other")
        wait_for_insertion()
        sync.execute_sql(format_site_insert("north", 0, "north"))
        wait_for_links(sync, 1)
    check_site_key_is_refused(sync)


def test_site_key_that_is_recorded_before_its_source_has_a_slot_is_compared_again(sync):
    """The lock delays the VACUUM that precedes the slot. The first start creates its table."""
    start_site_sources(sync, {"north": "postgres"})
    uri = sync.server.get_uri("other")
    sync.execute_sql(
        f"CREATE TABLE south ({SITE_COLUMNS}); INSERT INTO south VALUES (1, NULL, 'hub', 1)",
        "other",
    )
    start_connector(sync, "south", uri).wait_for_error()
    sync.execute_sql(f"UPDATE south SET site_a = '{COLLIDING_SITE_KEYS['south']}'", "other")
    with lock_table(sync, "spantree_south.links", "SHARE UPDATE EXCLUSIVE") as wait_for_vacuum:
        start_connector(sync, "south", uri)
        wait_for_vacuum()
        sync.execute_sql(format_site_insert("north", 0, "north"))
        wait_for_links(sync, 1)
    check_site_key_is_refused(sync)


def start_source_of_own_role(sync):
    sync.execute_sql(
        f"""CREATE ROLE north LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO north;
        CREATE TABLE north ({SITE_COLUMNS}); ALTER TABLE north OWNER TO north;
        {format_site_insert("north", 0, "north")}"""
    )
    connector = start_connector(sync, "north", sync.server.get_uri(user="north"))
    connector.wait_for_log("following")
    return connector


@pytest.mark.parametrize("privilege", ["CONNECT ON DATABASE other", "SELECT ON pg_class"])
def test_connector_continues_without_access_to_another_sources_database(sync, privilege):
    start_site_sources(sync, {"south": "other"})
    sync.execute_sql(f"REVOKE {privilege} FROM PUBLIC", "other")
    connector = start_source_of_own_role(sync)
    assert connector.read_log().count("--peer-database") == 1
    assert len(sync.export_links()) == 1


@pytest.mark.parametrize("limited_object", ["ROLE sync", "DATABASE other"])
def test_new_key_waits_for_a_free_connection_to_another_database(sync, limited_object):
    sync.execute_sql("CREATE ROLE sync LOGIN REPLICATION")
    for name, database in TWO_DATABASES.items():
        sync.execute_sql(
            f"""GRANT CREATE ON DATABASE {database} TO sync;
            CREATE TABLE {name} ({SITE_COLUMNS}); ALTER TABLE {name} OWNER TO sync""",
            database,
        )
    sync.execute_sql(format_site_insert("south", 0, "south"), "other")
    for name in ("south", "north"):
        uri = sync.server.get_uri(TWO_DATABASES[name], user="sync")
        start_connector(sync, name, uri).wait_for_log("following")
    sync.execute_sql(f"ALTER {limited_object} CONNECTION LIMIT 0")
    sync.execute_sql(format_site_insert("north", 1, "north"))
    sync.connectors[-1].wait_for_log("too many connections")
    sync.execute_sql(f"ALTER {limited_object} CONNECTION LIMIT -1")
    links = wait_for_links(sync, 2)
    assert links["0"]["site_a"] != links["1"]["site_a"]
    assert sync.connectors[-1].read_log().count("following") == 1, "a copy would have restarted"


def test_busy_connector_keeps_no_connection_to_another_database(sync):
    """It also finds the keys of that database under its new name."""
    start_site_sources(sync, TWO_DATABASES)
    sync.execute_sql(format_site_insert("south", 1000, "south"), "other")
    wait_for_links(sync, 1)
    sync.connectors.pop().kill()
    sync.execute_sql(
        """CREATE PROCEDURE insert_links() AS $$ BEGIN FOR id IN 1..600 LOOP
        EXIT WHEN EXISTS (SELECT FROM north WHERE link_id = 0);
        INSERT INTO north VALUES (id, id, 'hub', 1); COMMIT; PERFORM pg_sleep(0.1);
        END LOOP; END $$ LANGUAGE plpgsql"""
    )
    with sync.server.open_session("CALL insert_links();"):
        wait_until(lambda: sync.read_version() > 2, "the connector stores new keys")
        sync.execute_sql("ALTER DATABASE other RENAME TO renamed")
        version = sync.read_version()
        wait_until(lambda: sync.read_version() > version, "the connector continues")
        sync.execute_sql(format_site_insert("north", 0, "north"))
    wait_until(lambda: "0" in sync.export_links(), "the colliding key is stored")
    links = sync.export_links()
    assert links["0"]["site_a"] != links["1000"]["site_a"]


def test_database_of_a_removed_source_can_be_dropped(sync):
    """Its encoding lacks the characters of the other source's keys."""
    sync.execute_sql("CREATE DATABASE latin TEMPLATE template0 ENCODING 'LATIN1'")
    start_site_sources(sync, {"north": "postgres", "south": "latin"})
    sync.execute_sql("INSERT INTO north VALUES (0, '東京', '大阪', 1)")
    wait_for_links(sync, 1)
    sync.connectors.pop().kill()
    query = "SELECT pid FROM pg_stat_activity WHERE datname = 'latin'"
    wait_until(lambda: not sync.execute_sql(query), "the database has no session")
    sync.execute_sql("DROP DATABASE latin; INSERT INTO north VALUES (1, 'Ayr', 'Troon', 1)")
    assert len(wait_for_links(sync, 2)) == 2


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


@needs_previous_release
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
