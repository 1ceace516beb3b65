"""The tree table of `spantree sync postgres` always matches its version, with the user's keys."""

import shutil

from synced_table import INTEGER_TABLE, format_insert

TEXT_TABLE = INTEGER_TABLE.replace("bigint", "text")


def test_connector_that_is_set_up_again_finds_the_keys_of_its_links(sync):
    sync.has_mapped_keys = True
    sync.execute_sql(TEXT_TABLE + format_insert(1, 2000))
    sync.start_connector(tree_table="").wait_for_log("following")
    sync.remove_connector()
    sync.start_connector()
    sync.verify_state()
    assert len(sync.export_links()) == 2000


def test_sites_of_another_source_get_keys_once_the_table_has_them(sync):
    """There are more such links than one lookup takes."""
    sync.execute_sql(
        f"""{TEXT_TABLE} CREATE TABLE other (LIKE links INCLUDING ALL);
        INSERT INTO other SELECT n, n, n + 1, 1 FROM generate_series(1, 4500) AS n"""
    )
    sync.start_connector(source="other", table="other", tree_table="").wait_for_log("following")
    sync.start_connector().wait_for_log("wrote the tree")
    query = "SELECT count(*) FROM tree JOIN other USING (site_a, site_b)"
    assert sync.server.query_value(query) == "0"
    # These links are not in the tree.
    sync.execute_sql("INSERT INTO links SELECT link_id, site_a, site_b, 2 FROM other")
    sync.wait_until(lambda: sync.server.query_value(query) == "4500", "all sites have keys")


def test_tree_table_keeps_its_rows_when_a_key_changes_its_type(sync):
    """The trigger records the state that each transaction with a DELETE commits."""
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    sync.start_connector()
    sync.verify_state()
    sync.execute_sql(
        """CREATE TABLE commits (row_count bigint, link_count bigint);
        CREATE TABLE deletions (n int);
        CREATE FUNCTION record_deletion() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO public.deletions VALUES (1); RETURN NULL; END $$;
        CREATE FUNCTION record_commit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO public.commits
                SELECT (SELECT count(*) FROM public.tree), link_count FROM public.tree_version;
            RETURN NULL; END $$;
        CREATE TRIGGER record_deletion AFTER DELETE ON tree EXECUTE FUNCTION record_deletion();
        CREATE CONSTRAINT TRIGGER record_commit AFTER INSERT ON deletions INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION record_commit();
        ALTER TABLE links ALTER link_id TYPE numeric"""
    )
    sync.verify_state()
    assert sync.server.query_value("SELECT pg_typeof(link_id) FROM tree LIMIT 1") == "numeric"
    assert sync.server.query_value("SELECT bool_and(row_count = link_count) FROM commits") == "t"


def test_empty_cluster_at_the_same_address_gets_no_links_and_keeps_the_tree_table(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    connector = sync.start_connector()
    sync.verify_state()
    rows = sync.execute_sql("TABLE tree")
    sync.cluster.stop()
    shutil.rmtree(sync.cluster.directory)
    sync.cluster.start()
    assert "has no offset in this cluster" in connector.wait_for_error()
    assert sync.read_version() == 0 and sync.execute_sql("TABLE tree") == rows
