"""Times every interface on a small and a large input, and verifies the generated graphs' tree.

It needs an empty cluster, or starts a local one. HTTP requests are sent one at a time on one
connection, and their bodies are built and checked outside the timed part.
"""

import argparse
import contextlib
import csv
import http.client
import itertools
import json
import random
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from named_graph_timing import draw_named_links, time_planner_files, time_python_client
from request_timing import print_header, print_timing, send_request

Row = dict[str, str]
# The rows of an HTTP request and the number of requests.
SMALL_REQUESTS = (10, 200)
LARGE_REQUESTS = (100_000, 5)
SINGLE_QUERY_COUNT = 1000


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
        floor = f"consistency=local&min_version={self.version}"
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
                self.read_connection,
                f"/v1/queries?consistency=local&min_version={self.version}",
                body.encode(),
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
        command = [self.binary, "generate", "metro", "--sites", str(site_count)]
        command += ["--seed", str(random.getrandbits(32)), "--output-dir", str(directory)]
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
        print_header()
        files = timer.time_graph(directory / "small", 1000, SMALL_REQUESTS)
        print()
        files += timer.time_graph(
            directory / "large", options.sites, (options.rows, LARGE_REQUESTS[1])
        )
        print(timer.run_command("verify", *files)[1].decode(), end="")
        for rows in map(draw_named_links, [SMALL_REQUESTS[0], options.rows]):
            print()
            time_planner_files(timer.run_command, directory, rows)
            time_python_client(endpoints, rows)


if __name__ == "__main__":
    main()
