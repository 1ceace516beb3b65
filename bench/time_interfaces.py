"""Times every interface on a small and a large input, and verifies the generated graphs' tree.

It needs an empty cluster, or starts a local one. HTTP requests are sent one at a time on one
connection, and their bodies are built and checked outside the timed part.
"""

import argparse
import contextlib
import csv
import gzip
import http.client
import itertools
import json
import random
import subprocess
import sys
import tempfile
import time
import timeit
from collections.abc import Callable, Iterator
from pathlib import Path

import networkx
import pandas
from request_timing import print_timing, send_request

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients/python"))
import spantree  # noqa: E402

Row = dict[str, str]
# The rows of an HTTP request and the number of requests.
SMALL_REQUESTS = (10, 200)
LARGE_REQUESTS = (100_000, 5)
SINGLE_QUERY_COUNT = 1000


def time_calls(label: str, row_count: int, call: Callable[[], object], call_count: int = 3) -> None:
    print_timing(label, row_count, timeit.repeat(call, "gc.enable()", number=1, repeat=call_count))


class InterfaceTimer:
    """Holds the connections to one node for updates and to one forest node for queries."""

    def __init__(self, binary: str, endpoints: str) -> None:
        self.binary = binary
        self.endpoints = endpoints
        self.version = 0
        connections = {}
        for endpoint in endpoints.split(","):
            connection = http.client.HTTPConnection(endpoint.removeprefix("http://"), timeout=600)
            status = send_request(connection, "/v1/status")[1]
            connection.close()
            connections[status["node"]] = connection
        if status["version"] != 0:
            raise SystemExit(f"error: the cluster is at version {status['version']}, not 0")
        forest_nodes = [entry["node"] for entry in status["services"] if entry["role"] == "forest"]
        self.write_connection = connections.get(status["leader"], connection)
        self.read_connection = connections.get(forest_nodes[-1], connection)

    def run_command(self, *arguments: object) -> tuple[float, bytes]:
        """Returns the duration in seconds and the standard output of a client command."""
        command = [self.binary, *map(str, arguments), "--endpoints", self.endpoints]
        start_time = time.perf_counter()
        result = subprocess.run([*command, "--timeout", "600"], capture_output=True)
        if result.returncode != 0:
            raise SystemExit(f"error: {command} failed: {result.stderr[-1000:].decode()}")
        return time.perf_counter() - start_time, result.stdout

    def time_write_command(self, name: str, *arguments: object) -> None:
        duration_s, output = self.run_command(name, *arguments, "--json")
        version = json.loads(output)["version"]
        print_timing(f"spantree {name}", version - self.version, [duration_s])
        self.version = version

    def time_updates(self, encoding: str, batches: list[list[Row]]) -> None:
        """Each request is timed until its acknowledgement, and starts on an idle cluster."""
        durations_s = []
        self.write_connection.close()  # The server closes an idle connection after 60 s.
        for rows in batches:
            lines = [",".join(rows[0]), *(",".join(row.values()) for row in rows)]
            updates = [{name: value for name, value in row.items() if value} for row in rows]
            body = "\n".join(lines) if encoding == "CSV" else json.dumps({"updates": updates})
            duration_s, reply = send_request(self.write_connection, "/v1/updates", body.encode())
            durations_s.append(duration_s)
            self.version = reply["version"]
            send_request(self.write_connection, "/v1/tree")
        print_timing(f"POST updates, {encoding}", len(batches[0]), durations_s)

    def time_export(self) -> list[Row]:
        runs = [self.run_command("export") for _ in range(3)]
        tree = list(csv.DictReader(runs[0][1].decode().splitlines()))
        print_timing("spantree export", len(tree), [duration_s for duration_s, _ in runs])
        self.read_connection.close()
        return tree

    def time_single_queries(self, tree: list[Row]) -> None:
        floor = f"min_version={self.version}"
        templates = {
            "GET total": "/v1/tree?" + floor,
            "GET total, linearizable": "/v1/tree",
            "GET in-tree": "/v1/tree/links/{link_id}?" + floor,
            "GET path-max": "/v1/tree/path-max?site_a={site_a}&site_b={site_b}&" + floor,
        }
        for label, template in templates.items():
            targets = [template.format(**draw_fields(tree)) for _ in range(SINGLE_QUERY_COUNT)]
            durations_s = [send_request(self.read_connection, path)[0] for path in targets]
            print_timing(label, 1, durations_s)

    def time_batched_queries(self, tree: list[Row], row_count: int, request_count: int) -> None:
        links = {link["link_id"]: link for link in tree}
        durations_s = []
        for _ in range(request_count):
            body = json.dumps({"queries": [draw_query(tree) for _ in range(row_count)]})
            duration_s, reply = send_request(
                self.read_connection, f"/v1/queries?min_version={self.version}", body.encode()
            )
            durations_s.append(duration_s)
            for result in reply["results"]:
                link = result.get("link")
                if not result.get("in_tree", True) or (link and link != links.get(link["link_id"])):
                    raise SystemExit(f"error: the result {result} contradicts the exported tree")
        print_timing("POST queries", row_count, durations_s)

    def time_graph(self, directory: Path, site_count: int, requests: tuple[int, int]) -> list[Path]:
        """Adds a graph and its updates to the cluster. Returns their files in the order applied."""
        row_count, request_count = requests
        posted_count = 2 * row_count * request_count
        command = [
            self.binary,
            "generate",
            "metro",
            "--sites",
            str(site_count),
            "-o",
            str(directory),
        ]
        command += ["--seed", str(random.getrandbits(32))]
        command += ["--updates", str(posted_count + 2 * site_count)]
        subprocess.run(command, check=True, stderr=subprocess.DEVNULL)
        graph_file, updates_file = directory / "graph.csv", directory / "updates.csv"

        self.time_write_command("import", graph_file)
        with updates_file.open() as file:
            rows = csv.DictReader(file)
            for encoding in ("CSV", "JSON"):
                batches = [list(itertools.islice(rows, row_count)) for _ in range(request_count)]
                self.time_updates(encoding, batches)
        self.time_write_command("apply", updates_file, "--skip-rows", posted_count)
        tree = self.time_export()
        self.time_single_queries(tree)
        self.time_batched_queries(tree, row_count, request_count)
        return [graph_file, updates_file]

    def time_planner_files(self, directory: Path, rows: list[tuple[str, str, float]]) -> None:
        def time_command(label: str, row_count: int, *arguments: object) -> None:
            time_calls(label, row_count, lambda: self.run_command(*arguments))

        header = "Links\r\nFrom;To;Weight\r\n"
        text = header + "".join(f'"{a}";"{b}";{cost}\r\n' for a, b, cost in rows).replace(".", ",")
        (directory / "named.csv").write_text(text)
        (directory / "named.gz").write_bytes(gzip.compress(text.encode(), 6))
        time_calls(
            "import, new names, ids",
            len(rows),
            lambda: self.run_command("import", directory / "named.csv"),
            1,
        )
        time_command("import, names", len(rows), "import", directory / "named.csv", "--replace")
        time_command(
            "import, names, gzip", len(rows), "import", directory / "named.gz", "--replace"
        )
        tree = list(csv.DictReader(self.run_command("export")[1].decode().splitlines()))
        sites = {link[name] for link in tree for name in ("site_a", "site_b")}
        lines = (
            f"{site},{random.uniform(5, 15):.5f},{random.uniform(47, 55):.5f}\n" for site in sites
        )
        (directory / "sites.csv").write_text("name,lon,lat\n" + "".join(lines))
        time_command("export, names", len(tree), "export")
        time_command("export, GeoJSON", len(tree), "export", "--sites", directory / "sites.csv")
        time_command("path-max, names", 1, "path-max", rows[0][0], rows[-1][1])

    def time_python_client(self, rows: list[tuple[str, str, float]]) -> None:
        client = spantree.Client(self.endpoints)
        frame = pandas.DataFrame(rows, columns=["source", "target", "weight"])
        graph = networkx.from_pandas_edgelist(
            frame, edge_attr=True, create_using=networkx.MultiGraph
        )
        for label, source in [("rows", rows), ("DataFrame", frame), ("NetworkX", graph)]:
            time_calls(
                f"Python put, {label}", len(rows), lambda: client.put_links(source, replace=True)
            )
        time_calls("Python export", client.get_total().link_count, client.export_tree)
        queries = [spantree.PathMaxQuery(*row[:2]) for row in rows]
        time_calls("Python queries, names", len(rows), lambda: client.run_queries(queries))
        time_calls(
            "Python path-max, names", 1, lambda: client.get_path_max(*random.choice(queries)), 200
        )
        time_calls("Python reprice", 1, lambda: client.apply_updates([spantree.Reprice(1, 1)]), 50)

        from_version = client.get_total().version
        client.apply_updates(spantree.Delete(index + 1) for index in range(len(rows)))
        link_count = len(next(client.watch_tree(from_version)).removed)
        time_calls("Python watch", link_count, lambda: next(client.watch_tree(from_version)))


def draw_named_links(row_count: int) -> list[tuple[str, str, float]]:
    names = [f"Site {index}" for index in range(2 + row_count // 2)]
    return [
        (random.choice(names), random.choice(names), random.randrange(10**6) / 100)
        for _ in range(row_count)
    ]


def draw_fields(tree: list[Row]) -> Row:
    return {name: random.choice(tree)[name] for name in ("link_id", "site_a", "site_b")}


def draw_query(tree: list[Row]) -> Row:
    fields = draw_fields(tree)
    link_id = fields.pop("link_id")
    queries = [{"type": "in_tree", "link_id": link_id}, {"type": "path_max", **fields}]
    return random.choices([*queries, {"type": "total"}], [45, 45, 10])[0]


@contextlib.contextmanager
def start_cluster(binary: str, directory: Path, base_port: int) -> Iterator[str]:
    """Runs three local nodes and yields their endpoints."""
    command = [binary, "cluster", "up", "--data-dir", str(directory), "--base-port", str(base_port)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            line = next((line for line in process.stdout if line.startswith("ready ")), None)
            if line is None:
                raise SystemExit("error: the cluster did not become ready")
            yield line.split()[1]
        finally:
            process.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--binary", default=str(Path(__file__).parent / "../build/release/bin/spantree")
    )
    parser.add_argument(
        "--endpoints", help="of an empty cluster; by default a local one is started"
    )
    parser.add_argument("--base-port", type=int, default=17400, help="of the local cluster")
    parser.add_argument("--sites", type=int, default=500_000, help="of the large graph")
    parser.add_argument("--rows", type=int, default=LARGE_REQUESTS[0], help="of a large request")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="spantree-")))
        endpoints = options.endpoints or stack.enter_context(
            start_cluster(options.binary, directory / "cluster", options.base_port)
        )
        timer = InterfaceTimer(options.binary, endpoints)
        print(f"{'':<24}{'rows':>10}{'runs':>6}{'median ms':>12}{'max ms':>12}{'rows/s':>12}")
        files = timer.time_graph(directory / "small", 1000, SMALL_REQUESTS)
        print()
        files += timer.time_graph(
            directory / "large", options.sites, (options.rows, LARGE_REQUESTS[1])
        )
        print(timer.run_command("verify", *files)[1].decode(), end="")
        for rows in map(draw_named_links, [SMALL_REQUESTS[0], options.rows]):
            print()
            timer.time_planner_files(directory, rows)
            timer.time_python_client(rows)


if __name__ == "__main__":
    main()
