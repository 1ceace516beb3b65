"""The connector's publication never makes the application's UPDATE or DELETE statements fail.

`make test-postgres-18` runs this file with PostgreSQL 18, which has rules for generated columns.
"""

import pytest
from synced_table import INTEGER_TABLE, format_insert

ADD_GENERATED_COLUMN = "ALTER TABLE links ADD doubled numeric GENERATED ALWAYS AS (2 * link_id)"
UPDATE_AND_DELETE = "UPDATE links SET cost = cost + 1; DELETE FROM links WHERE link_id = 1"


@pytest.mark.parametrize(
    "identity_action",
    ["REPLICA IDENTITY FULL", "DROP CONSTRAINT links_pkey, ADD PRIMARY KEY (link_id, doubled)"],
    ids=["full", "primary-key"],
)
@pytest.mark.parametrize("is_added_later", [False, True], ids=["existing", "added-later"])
def test_replica_identity_has_a_stored_generated_column(sync, identity_action, is_added_later):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 10))
    if is_added_later:
        sync.start_connector()
        sync.verify_state()
    sync.execute_sql(f"{ADD_GENERATED_COLUMN} STORED, {identity_action}")
    if not is_added_later:
        sync.start_connector()
    sync.verify_state()
    sync.execute_sql(UPDATE_AND_DELETE)
    sync.verify_state()


def test_virtual_column_is_refused_only_in_the_replica_identity(sync):
    if int(sync.server.query_value("current_setting('server_version_num')")) < 18_00_00:
        pytest.skip("virtual generated columns need PostgreSQL 18")
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 10))
    sync.execute_sql(f"{ADD_GENERATED_COLUMN} VIRTUAL, REPLICA IDENTITY FULL")
    assert 'virtual generated column "doubled"' in sync.start_connector().wait_for_error()
    assert not sync.server.query_value("to_regnamespace('spantree_postgres')")
    sync.execute_sql(UPDATE_AND_DELETE)

    sync.execute_sql("ALTER TABLE links REPLICA IDENTITY DEFAULT")
    sync.start_connector()
    sync.verify_state()
    sync.execute_sql(UPDATE_AND_DELETE)
    sync.verify_state()


def test_table_that_loses_its_replica_identity_during_the_start_is_not_published(sync):
    sync.execute_sql(INTEGER_TABLE + format_insert(1, 10))
    connector = sync.start_connector_during_alter_table("REPLICA IDENTITY NOTHING")
    assert "replica identity" in connector.wait_for_error()
    sync.execute_sql(UPDATE_AND_DELETE)
