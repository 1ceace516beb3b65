"""Run with a path to write an archive of a connector's database, its cluster and their links."""

import json
import sys
import tarfile
import tempfile
from contextlib import ExitStack
from pathlib import Path

from format_archive import ArchivedCluster
from postgres_processes import PostgresServer
from synced_table import SyncedTable, format_insert

KEY = "'Zürich ' || ({})"
TABLE = "CREATE TABLE links (link_id text PRIMARY KEY, site_a text, site_b text, cost numeric);"


def fill_table(sync: SyncedTable) -> None:
    """Leaves deleted links, a row without a cost, and a key whose first hash has collided."""
    sync.has_mapped_keys = True
    sync.execute_sql(TABLE + format_insert(1, 60, KEY))
    sync.start_connector()
    sync.verify_state()
    sync.execute_sql(f"DELETE FROM links WHERE link_id IN ({KEY.format(1)}, {KEY.format(2)})")
    sync.execute_sql(f"UPDATE links SET cost = NULL WHERE link_id = {KEY.format(3)}")
    sync.verify_state()
    sync.execute_sql(
        f"""UPDATE spantree_postgres.link_keys SET key = 'collision' WHERE key = {KEY.format(1)};
        {format_insert(1, 1, KEY)}"""
    )
    sync.verify_state()


def write_archive(archive_path: str) -> None:
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        with ExitStack() as stack:
            cluster = ArchivedCluster(directory)
            cluster.restart_node(0)
            stack.callback(cluster.stop)
            cluster.run_json_command("cluster", "init")
            sync = SyncedTable(directory, PostgresServer(directory / "postgres"), cluster)
            stack.callback(sync.server.stop)
            fill_table(sync)
            sync.connectors[-1].kill()
            (directory / "dump.sql").write_text(sync.server.dump_database())
            (directory / "expected.json").write_text(json.dumps(sync.export_links()))
        with tarfile.open(archive_path, "w:xz") as archive:
            for name in ("data", "dump.sql", "expected.json"):
                archive.add(directory / name, name)


if __name__ == "__main__":
    write_archive(sys.argv[1])
