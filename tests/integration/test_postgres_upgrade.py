"""A connector that release 0.2.0 has set up continues with the same ids."""

import json
import tarfile
from pathlib import Path

import pytest
from cluster_processes import BINARY, PREVIOUS_RELEASE_BINARY
from connector_archive import KEY, TABLE, fill_table
from file_origins import mark_as_originals
from format_archive import ArchivedCluster
from synced_table import INTEGER_TABLE, format_insert

needs_previous_release = pytest.mark.skipif(
    not PREVIOUS_RELEASE_BINARY.exists(), reason="release 0.2.0 is not built"
)


def test_archived_state_keeps_its_ids(sync, tmp_path):
    directory = tmp_path / "archive"
    with tarfile.open(Path(__file__).parent / "archives/release-4-connector.tar.xz") as archive:
        archive.extractall(directory)
    mark_as_originals(directory)
    expected_links = json.loads((directory / "expected.json").read_text())
    sync.has_mapped_keys = True
    sync.execute_sql((directory / "dump.sql").read_text())
    sync.cluster = ArchivedCluster(directory)
    sync.cluster.restart_node(0)
    try:
        assert "of which this one is a copy" in sync.start_connector().wait_for_error()
        del expected_links[sync.read_ids("link_keys")["Zürich 4"]]
        sync.execute_sql("DELETE FROM links WHERE link_id = 'Zürich 4'")
        sync.start_connector("--recopy")
        sync.verify_state()
        assert sync.export_links() == expected_links
    finally:
        sync.cluster.stop()


@needs_previous_release
def test_running_connector_is_upgraded_and_rolled_back_without_a_copy(sync):
    sync.binary = PREVIOUS_RELEASE_BINARY
    fill_table(sync)
    link_ids = sync.read_ids("link_keys")
    for number, sync.binary in enumerate((BINARY, PREVIOUS_RELEASE_BINARY, BINARY), start=61):
        version = sync.read_version()
        connector = sync.start_connector()
        connector.wait_for_log("following")
        assert "has replaced this one" in sync.connectors[-2].wait_for_error()
        sync.execute_sql(
            f"""UPDATE links SET cost = {number}
                WHERE link_id IN ({KEY.format(1)}, {KEY.format(5)});
            {format_insert(number, number, KEY)}"""
        )
        sync.verify_state()
        assert sync.read_version() == version + 3 and "copying" not in connector.read_log()
    assert link_ids.items() <= sync.read_ids("link_keys").items()
    assert sync.export_links() == sync.read_table_links(sync.rows_query)


@needs_previous_release
def test_state_without_a_timeline_is_copied_only_after_a_later_promotion(sync):
    def promote_server():
        sync.server.stop()
        (sync.server.directory / "standby.signal").touch()
        sync.server.start()
        sync.server.promote()

    sync.execute_sql(INTEGER_TABLE + format_insert(1, 50))
    promote_server()
    for source, expects_copy in (("first", False), ("second", True)):
        sync.binary = PREVIOUS_RELEASE_BINARY
        connector = sync.start_connector(source=source, tree_table="")
        connector.wait_for_log("following")
        connector.kill()
        if expects_copy:
            promote_server()
        sync.binary = BINARY
        connector = sync.start_connector(source=source, tree_table="")
        connector.wait_for_log("following")
        connector.kill()
        assert ("failed over to timeline" in connector.read_log()) == expects_copy


@needs_previous_release
def test_connector_that_is_removed_and_set_up_again_keeps_the_ids_of_its_links(sync):
    sync.binary, sync.has_mapped_keys = PREVIOUS_RELEASE_BINARY, True
    sync.execute_sql(TABLE + format_insert(1, 50, KEY))
    sync.start_connector()
    sync.verify_state()
    expected_links = sync.export_links()
    sync.remove_connector()
    sync.binary = BINARY
    sync.start_connector()
    sync.verify_state()
    assert sync.export_links() == expected_links
