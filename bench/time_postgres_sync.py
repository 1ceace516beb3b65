"""Measures `spantree sync postgres` and pg_recvlogical on the same backlogs of changed rows."""

import argparse
import re
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from decimal import Decimal
from pathlib import Path

import networkx

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/integration"))
from cluster_processes import Cluster, wait_until  # noqa: E402
from postgres_processes import Connector, PostgresServer, find_program  # noqa: E402

KEY_EXPRESSIONS = {
    "bigint": "({})",
    "uuid": "md5(({})::text)::uuid",
    "text": "'cabinet-' || ({})",
}
LINKS_PER_SITE = 10


def format_insert(key: str, first: int, row_count: int, site_count: int) -> str:
    site_a = key.format(f"n % {site_count}")
    site_b = key.format(f"(n + 1 + (random() * 50)::int) % {site_count}")
    return f"""
        INSERT INTO links SELECT {key.format("n")}, {site_a}, {site_b}, random() * 10000
        FROM generate_series({first}, {first + row_count - 1}) AS n;"""


def build_workloads(key: str, link_count: int, change_count: int) -> dict[str, tuple[int, str]]:
    """Maps each name to its number of changed rows and its SQL."""
    # A prime factor scatters consecutive numbers over the table without repeating a link.
    link_id = key.format(f"n::bigint * 1000003 % {link_count}")

    def format_reprices(row_count: int, transaction_size: int) -> tuple[int, str]:
        sql = f"""DO $$ BEGIN FOR start IN 0..{row_count - 1} BY {transaction_size} LOOP
            UPDATE links SET cost = random() * 10000 WHERE link_id = ANY (ARRAY(
                SELECT {link_id} FROM generate_series(start, start + {transaction_size - 1}) AS n));
            COMMIT; END LOOP; END $$;"""
        return row_count, sql

    inserts = "".join(
        format_insert(key, first, 1000, link_count // LINKS_PER_SITE)
        for first in range(link_count, link_count + change_count, 1000)
    )
    return {
        "reprices, 1,000 per transaction": format_reprices(change_count, 1000),
        "reprices, one per transaction": format_reprices(change_count // 2, 1),
        "reprices, one transaction": format_reprices(change_count, change_count),
        "inserts, 1,000 per transaction": (change_count, inserts),
    }


def time_decoder(server: PostgresServer, end_lsn: str) -> float:
    command = [find_program("pg_recvlogical"), "--dbname", server.get_uri(), "--slot=baseline"]
    command += ["--start", f"--endpos={end_lsn}", "--file=/dev/null", "--fsync-interval=0"]
    command += ["--option=proto_version=1", "--option=publication_names=spantree_postgres"]
    start_time = time.monotonic()
    subprocess.run(command, check=True)
    return time.monotonic() - start_time


def wait_for_restart_lsn(server: PostgresServer) -> None:
    """Otherwise the next measurement would also decode the log of this one."""
    lsn = server.query_value("SELECT pg_current_wal_lsn()")
    query = f"CHECKPOINT; SELECT slot_name FROM pg_replication_slots WHERE restart_lsn >= '{lsn}'"
    wait_until(lambda: server.execute_sql(query), f"the slot has released the log before {lsn}")


def time_connector(server: PostgresServer, flags: list[str], row_count: int, end_lsn: str) -> str:
    """The time includes the start of the process, and ends when the service has stored all rows."""
    start_time = time.monotonic()
    connector = Connector(server.directory.with_name("connector.log"), flags)
    try:
        query = f"SELECT count(*) FROM pg_stat_replication WHERE flush_lsn >= '{end_lsn}'"
        while server.query_value(f"{query} AND application_name = 'spantree'") != "1":
            assert connector.process.poll() is None, connector.read_log()
            time.sleep(0.05)
        rate = row_count / (time.monotonic() - start_time)
        status = Path(f"/proc/{connector.process.pid}/status").read_text()
        peak_mib = int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024
        wait_for_restart_lsn(server)
        return f"connector {rate:,.0f} rows/s, {peak_mib} MiB"
    finally:
        connector.kill()


def measure_key_type(key_type: str, arguments: argparse.Namespace, stack: ExitStack) -> None:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    server = PostgresServer(directory / "postgres", ["shared_buffers=2GB", "max_wal_size=8GB"])
    stack.callback(server.kill)
    cluster = Cluster(directory / "cluster", 3)
    cluster.start()
    stack.callback(cluster.stop)
    flags = [server.get_uri(), "--table=links", "--endpoints", ",".join(cluster.endpoints)]
    flags += ["--tree-table=tree"] if arguments.tree_table else []
    key = KEY_EXPRESSIONS[key_type]
    server.execute_sql(
        f"""CREATE TABLE links (
            link_id {key_type}, site_a {key_type}, site_b {key_type}, cost numeric(12, 2));
        {format_insert(key, 0, arguments.links, arguments.links // LINKS_PER_SITE)}
        ALTER TABLE links ADD PRIMARY KEY (link_id); VACUUM ANALYZE links;"""
    )
    print(f"{key_type}, copy: {time_connector(server, flags, arguments.links, '0/1')}", flush=True)
    for name, (row_count, sql) in build_workloads(key, arguments.links, arguments.changes).items():
        server.execute_sql("SELECT pg_create_logical_replication_slot('baseline', 'pgoutput')")
        server.execute_sql(f"SET synchronous_commit = off; {sql}")
        # An LSN inside a last transaction is confirmed with it, instead of after an idle interval.
        (row,) = server.execute_sql(
            f"UPDATE links SET cost = 1 WHERE link_id = {key.format(0)} "
            "RETURNING pg_current_wal_insert_lsn() AS lsn"
        )
        decoder_rate = row_count / time_decoder(server, row["lsn"])
        result = time_connector(server, flags, row_count, row["lsn"])
        print(f"{key_type}, {name}: {result}; decoder {decoder_rate:,.0f} rows/s", flush=True)
        server.execute_sql("SELECT pg_drop_replication_slot('baseline')")
    verify_total_cost(server, cluster)


def verify_total_cost(server: PostgresServer, cluster: Cluster) -> None:
    """Runs Kruskal's algorithm on the table."""
    path = server.directory.with_name("links.txt")
    server.execute_sql(rf"\copy (SELECT site_a, site_b, cost FROM links ORDER BY cost) TO '{path}'")
    components = networkx.utils.UnionFind()
    total_cost = Decimal(0)
    with open(path) as lines:
        for site_a, site_b, cost in map(str.split, lines):
            if components[site_a] != components[site_b]:
                components.union(site_a, site_b)
                total_cost += Decimal(cost)
    assert Decimal(cluster.run_json_command("total")["total_cost"]) == total_cost
    print(f"verified the total cost {total_cost}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--links", type=int, default=3_000_000)
    parser.add_argument("--changes", type=int, default=1_000_000, help="a multiple of 1,000")
    parser.add_argument("--key-types", nargs="+", choices=KEY_EXPRESSIONS, default=KEY_EXPRESSIONS)
    parser.add_argument("--tree-table", action="store_true")
    arguments = parser.parse_args()
    for key_type in arguments.key_types:
        with ExitStack() as stack:
            measure_key_type(key_type, arguments, stack)


if __name__ == "__main__":
    main()
