"""A table in PostgreSQL, a cluster, and the connectors between them."""

import csv
import io
import subprocess
from decimal import Decimal
from pathlib import Path
from typing import Callable

from cluster_processes import BINARY, wait_until
from graph_model import ExpectedTree, GraphModel, Link, format_cost
from postgres_processes import Connector, PostgresServer
from verified_cluster import VerifiedCluster

INTEGER_TABLE = """
    CREATE TABLE links (link_id bigint PRIMARY KEY, site_a bigint, site_b bigint, cost numeric);"""
# Tests use only integer link keys below this, so that a comparison also finds stale links.
LINK_ID_LIMIT = 3000


def format_insert(first: int, last: int, key: str = "({})") -> str:
    """Inserts the links numbered `first` to `last`. `key` converts a number to a key."""
    link_id, site_a, site_b = map(key.format, ("n", "n % 97", "n * 31 % 89"))
    return f"""
        INSERT INTO links (link_id, site_a, site_b, cost)
        SELECT {link_id}, {site_a}, {site_b}, n * 37 % 101 * 0.25
        FROM generate_series({first}, {last}) AS n;"""


class SyncedTable:
    def __init__(self, directory: Path, server: PostgresServer, cluster: VerifiedCluster) -> None:
        self.directory = directory
        self.server = server
        self.cluster = cluster
        self.connectors: list[Connector] = []
        self.flags = {"--database": server.get_uri(), "--table": "links", "--tree-table": "tree"}
        self.rows_query = "SELECT link_id, site_a, site_b, cost FROM links"
        self.version_table = "tree_version"
        self.has_mapped_keys = False
        self.binary = BINARY

    def execute_sql(self, sql: str, database: str = "postgres") -> list[dict[str, str]]:
        return self.server.execute_sql(sql, database)

    def start_connector(self, *arguments: object, **flags: str) -> Connector:
        flags = {f"--{name.replace('_', '-')}": value for name, value in flags.items()}
        flags = {"--endpoints": ",".join(self.cluster.endpoints), **self.flags, **flags}
        log_path = self.directory / f"connector-{len(self.connectors)}.log"
        self.connectors.append(
            Connector(log_path, [*sum(flags.items(), ()), *arguments], self.binary)
        )
        return self.connectors[-1]

    def start_connector_during_alter_table(self, actions: str) -> Connector:
        """Commits ALTER TABLE links `actions` once the new connector waits for its lock."""

        def wait_for_lock(condition: str) -> None:
            query = f"SELECT pid FROM pg_locks WHERE relation = 'links'::regclass AND {condition}"
            wait_until(lambda: bool(self.execute_sql(query)), f"a lock has {condition}")

        command = self.server.build_psql_command()
        with subprocess.Popen(command, stdin=subprocess.PIPE, text=True, bufsize=1) as session:
            print(f"BEGIN; ALTER TABLE links {actions};", file=session.stdin)
            wait_for_lock("mode = 'AccessExclusiveLock'")
            connector = self.start_connector()
            wait_for_lock("granted = false")
            print("COMMIT;", file=session.stdin)
        return connector

    def remove_connector(self) -> None:
        """Follows the steps in docs/postgres.md."""
        self.connectors[-1].kill()
        query = """SELECT slot_name, pg_drop_replication_slot(slot_name) FROM pg_replication_slots
            WHERE NOT active"""
        wait_until(lambda: self.execute_sql(query), "the slot is dropped")
        self.execute_sql(
            "DROP PUBLICATION spantree_postgres; DROP SCHEMA spantree_postgres CASCADE"
        )
        self.cluster.run_json_command("sources", "delete", "postgres")

    def wait_until(self, condition: Callable[[], bool], description: str) -> None:
        def check_condition() -> bool:
            assert any(connector.process.poll() is None for connector in self.connectors)
            return condition()

        wait_until(check_condition, description)

    def wait_for_slot(self) -> None:
        """Waits until the connector has confirmed all earlier transactions."""
        lsn = self.server.query_value("SELECT pg_current_wal_lsn()")
        query = f"""
            SELECT count(*) FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid
            WHERE confirmed_flush_lsn >= '{lsn}' AND write_lsn >= '{lsn}'"""
        self.wait_until(lambda: self.server.query_value(query) == "1", f"the slot confirms {lsn}")

    def read_version(self) -> int:
        return int(self.cluster.client.fetch_json("/v1/tree")["version"])

    def read_ids(self, table: str) -> dict[str, str]:
        rows = self.execute_sql(f"SELECT key, id FROM spantree_postgres.{table}")
        return {row["key"]: row["id"] for row in rows}

    def read_service_links(self) -> dict[str, Link]:
        link_ids = [*range(LINK_ID_LIMIT), *self.read_ids("link_keys").values()]
        request = {"links": [{"link_id": link_id} for link_id in link_ids]}
        results = self.cluster.client.fetch_json("/v1/link-queries", request)["results"]
        return {result["link"]["link_id"]: result["link"] for result in results if result["link"]}

    def export_links(self) -> dict[str, Link]:
        """Unlike read_service_links, it also finds the links whose keys the database has lost."""
        result = self.cluster.run_client_command("export", "--graph")
        assert result.returncode == 0, result.stderr
        return {link["link_id"]: link for link in csv.DictReader(io.StringIO(result.stdout))}

    def read_table_links(self, query: str) -> dict[str, Link]:
        """Returns the rows that have a cost, with the service's ids instead of their keys."""
        rows = [row for row in self.execute_sql(query) if row["cost"]]
        link_ids, site_ids = self.read_ids("link_keys"), self.read_ids("site_keys")
        for row in rows:
            row["cost"] = format_cost(Decimal(row["cost"]))
            for name, ids in (("link_id", link_ids), ("site_a", site_ids), ("site_b", site_ids)):
                key = row[name]
                row[name] = ids[key] if self.has_mapped_keys else str(int(Decimal(key)))
        links = {row["link_id"]: row for row in rows}
        assert len(links) == len(rows)
        return links

    def read_version_row(self) -> dict[str, str]:
        if not self.server.query_value(f"SELECT to_regclass($${self.version_table}$$)"):
            return {}
        return self.execute_sql(f"SELECT version, total_cost FROM {self.version_table}")[0]

    def verify_state(self) -> None:
        """The service must equal the table, and the tree table must equal NetworkX's tree."""
        self.wait_for_slot()
        model = GraphModel()
        model.links = self.read_table_links(self.rows_query)
        assert self.read_service_links() == model.links
        version = str(self.read_version())
        self.wait_until(
            lambda: self.read_version_row().get("version") == version,
            f"the tree table is at version {version}",
        )
        tree = ExpectedTree(model)
        tree_query = f"SELECT link_id, site_a, site_b, cost FROM {self.flags['--tree-table']}"
        assert self.read_table_links(tree_query) == tree.links
        expected_total_cost = tree.answer_query({"type": "total"})["total_cost"]
        assert self.read_version_row()["total_cost"] == expected_total_cost
