"""Sources that release 0.2.0 has set up keep their shared range of link ids."""

from contextlib import ExitStack

import pytest
from cluster_processes import BINARY, PREVIOUS_RELEASE_BINARY
from known_issues import check_promise, mark_known_issue
from postgres_processes import PostgresServer
from synced_table import SyncedTable
from verified_cluster import VerifiedCluster

# With these source names, the 61 highest bits of the keys' hashes are equal.
COLLIDING_KEYS = {
    "north": "68fb9056-0000-4000-8000-00004ebe74b1",
    "south": "db4bf249-0000-4000-8000-00002273e281",
}


@pytest.mark.skipif(not PREVIOUS_RELEASE_BINARY.exists(), reason="release 0.2.0 is not built")
@mark_known_issue("the ids of format 1 must not change, and no source sees the keys of another")
def test_link_keys_of_two_earlier_sources_get_different_ids(tmp_path):
    with ExitStack() as stack:
        cluster = VerifiedCluster(tmp_path / "cluster", 1)
        cluster.start()
        stack.callback(cluster.stop)
        sync = SyncedTable(tmp_path, PostgresServer(tmp_path / "postgres"), cluster)
        stack.callback(sync.server.stop)
        for name, key in COLLIDING_KEYS.items():
            sync.execute_sql(
                f"CREATE TABLE {name} (link_id uuid PRIMARY KEY, site_a int, site_b int, cost int)"
            )
            for sync.binary in (PREVIOUS_RELEASE_BINARY, BINARY):
                connector = sync.start_connector(source=name, table=name, tree_table="")
                stack.callback(connector.kill)
                connector.wait_for_log("following")
            sync.execute_sql(f"INSERT INTO {name} VALUES ('{key}', 1, 2, 3)")
        sync.wait_until(lambda: sync.read_version() == 2, "both links are stored")
        links = sync.export_links()
        check_promise(len(links) == 2, links)
