"""Release 0.2.0 takes over a source after this release has abandoned a copy."""

from contextlib import ExitStack

import pytest
from cluster_processes import BINARY, PREVIOUS_RELEASE_BINARY
from known_issues import check_promise, mark_known_issue
from postgres_processes import PostgresServer
from synced_table import INTEGER_TABLE, SyncedTable, format_insert
from verified_cluster import VerifiedCluster


@pytest.mark.skipif(not PREVIOUS_RELEASE_BINARY.exists(), reason="release 0.2.0 is not built")
@mark_known_issue("a copy of release 0.2.0 deletes every registered id that its table lacks")
def test_previous_release_does_not_delete_the_keys_of_an_abandoned_copy(tmp_path):
    with ExitStack() as stack:
        cluster = VerifiedCluster(tmp_path / "cluster", 1)
        cluster.start()
        stack.callback(cluster.stop)
        sync = SyncedTable(tmp_path, PostgresServer(tmp_path / "postgres"), cluster)
        stack.callback(sync.server.stop)

        def start_connector(binary, table):
            sync.binary = binary
            connector = sync.start_connector("--recopy", table=table, tree_table="")
            stack.callback(connector.kill)
            return connector

        sync.execute_sql(
            f"""{INTEGER_TABLE} {format_insert(1, 50)} CREATE TABLE draft (LIKE links);
            ALTER TABLE draft REPLICA IDENTITY FULL; INSERT INTO draft VALUES (100), (100)"""
        )
        start_connector(PREVIOUS_RELEASE_BINARY, "links").wait_for_log("following")
        other_link = {"link_id": "100", "site_a": "1", "site_b": "2", "cost": "7"}
        cluster.client.write_updates([{"op": "put", **other_link}])
        assert "same key" in start_connector(BINARY, "draft").wait_for_error()
        start_connector(PREVIOUS_RELEASE_BINARY, "links").wait_for_log("following")
        check_promise("100" in sync.export_links(), "another writer's link_id=100 was deleted")
