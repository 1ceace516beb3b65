"""`spantree sync postgres` runs no code of other roles, and a refused one changes nothing."""

from authorities import get_credential_flags, initialize_authority
from cluster_processes import Cluster, wait_until
from synced_table import INTEGER_TABLE, format_insert


def test_functions_in_the_search_path_are_not_called(sync):
    """These overloads match the connector's calls better than the built-in functions do."""
    sync.execute_sql(
        f"""{INTEGER_TABLE} {format_insert(1, 50)}
        CREATE FUNCTION unnest(bigint[]) RETURNS SETOF bigint LANGUAGE plpgsql
            AS $$ BEGIN RAISE 'public.unnest was called'; END $$;
        CREATE FUNCTION cardinality(text[]) RETURNS int LANGUAGE plpgsql
            AS $$ BEGIN RAISE 'public.cardinality was called'; END $$;"""
    )
    sync.start_connector()
    sync.verify_state()


def test_names_are_resolved_in_the_roles_search_path(sync):
    """The connector's own schema, which has the role's name, also has a table `links`."""
    sync.execute_sql(
        f"""CREATE SCHEMA gis; CREATE ROLE spantree_postgres LOGIN SUPERUSER;
        ALTER DATABASE postgres SET search_path = "$user", gis; SET search_path = gis;
        {INTEGER_TABLE} {format_insert(1, 50)}"""
    )
    sync.flags["--tree-table"] = "gis.tree"
    for _ in range(2):
        connector = sync.start_connector(database=sync.server.get_uri(user="spantree_postgres"))
        connector.wait_for_log("following gis.links")
        sync.verify_state()


def test_objects_of_another_role_are_refused(sync):
    sync.execute_sql(
        f"""{INTEGER_TABLE} CREATE ROLE other; CREATE SCHEMA spantree_postgres AUTHORIZATION other;
        CREATE TABLE old_version (spantree_source text);
        INSERT INTO old_version VALUES ('postgres'); ALTER TABLE old_version OWNER TO other"""
    )
    assert "belongs to the role other" in sync.start_connector().wait_for_error()
    assert sync.execute_sql("SELECT tablename FROM pg_tables WHERE schemaname ^@ 'spantree'") == []
    sync.execute_sql("ALTER SCHEMA spantree_postgres OWNER TO postgres")
    assert "belongs to the role other" in sync.start_connector(tree_table="old").wait_for_error()
    function = "FUNCTION spantree_postgres.discard_incomplete_copy()"
    sync.execute_sql(f"CREATE {function} RETURNS int RETURN 1; ALTER {function} OWNER TO other")
    assert "copy() belongs to the role other" in sync.start_connector().wait_for_error()
    sync.execute_sql(f"DROP {function}")
    sync.start_connector()
    sync.verify_state()


def test_connector_without_a_privilege_does_not_stop_the_running_one(sync):
    sync.execute_sql(
        f"""{INTEGER_TABLE} {format_insert(1, 50)} CREATE ROLE planner LOGIN REPLICATION;
        GRANT CREATE ON DATABASE postgres TO planner; ALTER TABLE links OWNER TO planner;
        CREATE SCHEMA plans AUTHORIZATION planner"""
    )
    sync.flags["--database"] = sync.server.get_uri(user="planner")
    connector = sync.start_connector(tree_table="")
    connector.wait_for_log("following")
    for statement, tree_table, expected_error in (
        ("", "tree", "CREATE on its schema"),
        ("", "pubilc.tree", "schema that does not exist"),
        ("REVOKE TEMPORARY ON DATABASE postgres FROM PUBLIC", "plans.tree", "TEMPORARY"),
        ("ALTER TABLE links OWNER TO postgres", "", "the ownership of public.links"),
        ("REVOKE CREATE ON DATABASE postgres FROM planner", "", "CREATE on the database"),
    ):
        sync.execute_sql(statement)
        assert expected_error in sync.start_connector(tree_table=tree_table).wait_for_error()
    sync.wait_for_slot()
    assert "reconnecting" not in connector.read_log()


def test_connector_with_the_read_token_does_not_stop_the_running_one(sync, tmp_path):
    authority = initialize_authority(tmp_path / "authority")
    cluster = Cluster(
        tmp_path / "secure", 1, ["--security-dir", str(authority / "hosts/localhost")]
    )
    cluster.start()
    try:
        sync.flags["--endpoints"] = f"localhost:{cluster.base_port}"
        sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
        connector = sync.start_connector(*get_credential_flags(authority, "write"))
        connector.wait_for_log("following")
        error = sync.start_connector(*get_credential_flags(authority, "read")).wait_for_error()
        assert "forbidden" in error
        sync.wait_for_slot()
        assert "reconnecting" not in connector.read_log()
    finally:
        cluster.stop()


def test_other_cluster_is_refused_although_the_table_has_not_changed(sync, start_cluster):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    connector = sync.start_connector()
    sync.verify_state()
    other_cluster = start_cluster(1)
    other_connector = sync.start_connector(endpoints=other_cluster.endpoints[0])
    assert "has no offset in this cluster" in other_connector.wait_for_error()
    assert other_cluster.client.fetch_json("/v1/tree")["version"] == 0
    sync.verify_state()
    assert "reconnecting" not in connector.read_log()


def test_restored_cluster_is_refused_while_its_original_is_followed(sync, start_cluster, tmp_path):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    connector = sync.start_connector()
    sync.verify_state()
    sync.cluster.run_json_command("backup", tmp_path / "backup")
    restored_cluster = start_cluster(1)
    restored_cluster.run_json_command("restore", tmp_path / "backup")
    other_connector = sync.start_connector(endpoints=restored_cluster.endpoints[0])
    assert "writes to another cluster" in other_connector.wait_for_error()
    sync.execute_sql(format_insert(51, 51))
    sync.verify_state()
    connector.kill()
    query = "SELECT slot_name FROM pg_replication_slots WHERE NOT active"
    wait_until(lambda: sync.execute_sql(query), "the slot is released")
    original_endpoint, sync.cluster = sync.cluster.endpoints[0], restored_cluster
    sync.start_connector()
    sync.verify_state()
    other_connector = sync.start_connector(endpoints=original_endpoint)
    assert "writes to another cluster" in other_connector.wait_for_error()
