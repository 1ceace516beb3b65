"""Measures the first copy and a --recopy of a table that changes meanwhile, and verifies both.

PostgreSQL, the node and the connector have their default settings.
"""

import argparse
import random
import re
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Iterator

from time_postgres_sync import KEY_EXPRESSIONS, LINKS_PER_SITE, format_insert

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/integration"))
from cluster_processes import BINARY, Cluster  # noqa: E402
from postgres_processes import Connector, PostgresServer  # noqa: E402

MIB = 1 << 20


@contextmanager
def change_table(server: PostgresServer, key: str, link_count: int) -> Iterator[None]:
    """Reprices 800 links a second, deletes 100, and inserts up to 100."""
    is_stopped = threading.Event()

    def format_keys(count: int) -> str:
        return ", ".join(key.format(random.randrange(link_count)) for _ in range(count))

    def write_transactions() -> None:
        while not is_stopped.wait(1):
            first = random.randrange(link_count, 2 * link_count)
            server.execute_sql(
                f"""UPDATE links SET cost = random() * 10000 WHERE link_id IN ({format_keys(800)});
                DELETE FROM links WHERE link_id IN ({format_keys(100)});
                {format_insert(key, first, 100, link_count // LINKS_PER_SITE)[:-1]}
                ON CONFLICT DO NOTHING;"""
            )

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_transactions)
        try:
            yield
        finally:
            is_stopped.set()
        writer.result()


def read_peak_mib(pid: int) -> int:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) // 1024


def wait_for_backlog(server: PostgresServer, connector: Connector) -> int:
    """Waits until the connector has copied the table, and has stored the changes since. Returns the
    largest number of bytes of log that the slot has retained meanwhile."""
    max_retained_bytes = 0
    end_lsn = None
    while True:
        time.sleep(1)
        assert connector.process.poll() is None, connector.read_log()
        if end_lsn is None and "following" in connector.read_log():
            end_lsn = server.query_value("pg_current_wal_lsn()")
        for slot in server.execute_sql(
            f"""SELECT coalesce(pg_current_wal_lsn() - restart_lsn, 0) AS retained_bytes,
                confirmed_flush_lsn >= '{end_lsn or "0/0"}' AS is_confirmed
            FROM pg_replication_slots"""
        ):
            max_retained_bytes = max(max_retained_bytes, int(slot["retained_bytes"]))
            if end_lsn and slot["is_confirmed"] == "t":
                return max_retained_bytes


def hash_lines(command: list[str]) -> tuple[int, int]:
    """Returns the number of lines after the header, and a hash that ignores their order."""
    line_count = checksum = 0
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        process.stdout.readline()
        while lines := process.stdout.readlines(MIB):
            line_count += len(lines)
            checksum += sum(map(hash, lines))
    assert process.returncode == 0, command
    return line_count, checksum


def verify_links(server: PostgresServer, cluster: Cluster, has_mapped_keys: bool) -> int:
    query = "SELECT link_id, site_a, site_b, trim_scale(cost) FROM links"
    if has_mapped_keys:
        query = """SELECT link.id, a.id, b.id, trim_scale(cost) FROM links
            JOIN spantree_postgres.link_keys link ON link.key = link_id::text
            JOIN spantree_postgres.site_keys a ON a.key = site_a::text
            JOIN spantree_postgres.site_keys b ON b.key = site_b::text"""
    commands = (
        [
            *server.build_psql_command(),
            "--command",
            f"COPY ({query}) TO STDOUT (FORMAT csv, HEADER)",
        ],
        [str(BINARY), "export", "--graph", "--endpoints", cluster.endpoints[0]],
    )
    with ThreadPoolExecutor() as executor:
        table_hash, cluster_hash = executor.map(hash_lines, commands)
    assert table_hash == cluster_hash, (table_hash, cluster_hash)
    return table_hash[0]


def measure_copy(
    server: PostgresServer, cluster: Cluster, arguments: argparse.Namespace, flags: list[str]
) -> None:
    flags = [server.get_uri(), "--table=links", "--endpoints", cluster.endpoints[0], *flags]
    start_lsn = server.query_value("pg_current_wal_lsn()")
    start_time = time.monotonic()
    connector = Connector(server.directory.with_name("connector.log"), flags)
    try:
        with change_table(server, KEY_EXPRESSIONS[arguments.key_type], arguments.links):
            retained_bytes = wait_for_backlog(server, connector)
        duration_s = time.monotonic() - start_time
        wal_bytes = int(server.query_value(f"pg_current_wal_lsn() - '{start_lsn}'"))
        print(connector.read_log(), end="")
        print(
            f"{duration_s:,.0f} s; connector {read_peak_mib(connector.process.pid):,} MiB, "
            f"node {read_peak_mib(cluster.nodes[0]['pid']):,} MiB; WAL including the table's own "
            f"changes: {wal_bytes // MIB:,} MiB written, {retained_bytes // MIB:,} MiB retained",
            flush=True,
        )
        wait_for_backlog(server, connector)
        link_count = verify_links(server, cluster, arguments.key_type != "bigint")
        print(f"verified {link_count:,} links", flush=True)
    finally:
        connector.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--links", type=int, default=3_000_000)
    parser.add_argument("--key-type", choices=KEY_EXPRESSIONS, default="bigint")
    arguments = parser.parse_args()
    key_type, link_count = arguments.key_type, arguments.links
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        server = PostgresServer(directory / "postgres", settings=[])
        stack.callback(server.kill)
        cluster = Cluster(directory / "cluster", 1)
        cluster.start()
        stack.callback(cluster.stop)
        server.execute_sql(
            f"""CREATE TABLE links (
                link_id {key_type}, site_a {key_type}, site_b {key_type}, cost numeric(12, 2));
            {format_insert(KEY_EXPRESSIONS[key_type], 0, link_count, link_count // LINKS_PER_SITE)}
            ALTER TABLE links ADD PRIMARY KEY (link_id); VACUUM ANALYZE links;"""
        )
        print(f"first copy of {link_count:,} rows with {key_type} keys", flush=True)
        measure_copy(server, cluster, arguments, [])
        print("--recopy", flush=True)
        measure_copy(server, cluster, arguments, ["--recopy"])


if __name__ == "__main__":
    main()
