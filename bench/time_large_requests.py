"""Times large atomic writes and what-ifs through each interface, on a local cluster of three nodes.

Each scenario reprices consecutive links of a `metro` graph, which form a region. A second client
writes one update at a time, and its longest wait shows how long each request delays others.
"""

import argparse
import csv
import itertools
import json
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

import pandas
from time_interfaces import start_cluster

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients/python"))
import spantree  # noqa: E402

Reprices = list[tuple[int, float]]
Call = Callable[[], object]


class ScenarioRunner:
    """Each `prepare_*` method builds its input, and returns the call that is timed."""

    def __init__(self, binary: str, endpoints: str, directory: Path) -> None:
        self.binary = binary
        self.endpoints = endpoints
        self.path = directory / "updates.csv"
        self.client = spantree.Client(endpoints, timeout_s=600)

    def post_body(self, is_write: bool, body: bytes) -> None:
        connection = HTTPConnection(self.endpoints.split(",")[0].removeprefix("http://"))
        connection.request("POST", "/v1/updates" if is_write else "/v1/what-if", body)
        response = connection.getresponse()
        text = response.read()
        if response.status != 200:
            raise SystemExit(f"error: status {response.status}: {text!r}")

    def prepare_csv(self, rows: Reprices, is_write: bool) -> Call:
        return partial(self.post_body, is_write, format_csv(rows))

    def prepare_json(self, rows: Reprices, is_write: bool) -> Call:
        updates = [{"op": "reprice", "link_id": link_id, "cost": cost} for link_id, cost in rows]
        return partial(self.post_body, is_write, json.dumps({"updates": updates}).encode())

    def prepare_command(self, rows: Reprices, is_write: bool) -> Call:
        self.path.write_bytes(format_csv(rows))
        command = [self.binary, *(["apply", "--atomic"] if is_write else ["what-if"])]
        command += [str(self.path), "--endpoints", self.endpoints]
        return partial(subprocess.run, command, check=True, stdout=subprocess.DEVNULL)

    def prepare_objects(self, rows: Reprices, is_write: bool) -> Call:
        return partial(self.select_method(is_write), [spantree.Reprice(*row) for row in rows])

    def prepare_frame(self, rows: Reprices, is_write: bool) -> Call:
        frame = pandas.DataFrame(rows, columns=["link_id", "cost"]).assign(op="reprice")
        return partial(self.select_method(is_write), frame)

    def select_method(self, is_write: bool) -> Callable[..., object]:
        if is_write:
            return partial(self.client.apply_updates, atomic=True)
        return self.client.run_what_if


def format_csv(rows: Reprices) -> bytes:
    lines = (f"reprice,{link_id},{cost}\n" for link_id, cost in rows)
    return "".join(["op,link_id,cost\n", *lines]).encode()


def time_call(call: Call, endpoints: str) -> tuple[float, float]:
    """Returns the duration of `call`, and the longest one of the small writes during it."""
    is_finished = threading.Event()
    durations_s = [0.0]

    def write_single_updates() -> None:
        with spantree.Client(endpoints, timeout_s=600) as client:
            while not is_finished.wait(0.01):
                start_time = time.perf_counter()
                client.apply_updates([spantree.Delete(2**63)])
                durations_s.append(time.perf_counter() - start_time)

    thread = threading.Thread(target=write_single_updates)
    thread.start()
    start_time = time.perf_counter()
    try:
        call()
        duration_s = time.perf_counter() - start_time
    finally:
        is_finished.set()
        thread.join()
    return duration_s, max(durations_s)


def time_interfaces(runner: ScenarioRunner, links: Reprices, options: argparse.Namespace) -> None:
    interfaces = {
        "HTTP, CSV": runner.prepare_csv,
        "HTTP, JSON": runner.prepare_json,
        "Command": runner.prepare_command,
        "Python, objects": runner.prepare_objects,
        "Python, DataFrame": runner.prepare_frame,
    }
    print(f"{'':<20}{'rows':>9}{'what-if s':>11}{'others s':>10}{'write s':>9}{'others s':>10}")
    for row_count, (label, prepare_call) in itertools.product(options.rows, interfaces.items()):
        rows = [(key, round(cost * random.uniform(0.7, 1.3), 2)) for key, cost in links[:row_count]]
        times_s = [
            time_s
            for is_write in (False, True)
            for time_s in time_call(prepare_call(rows, is_write), runner.endpoints)
        ]
        print("{:<20}{:>9}{:>11.2f}{:>10.2f}{:>9.2f}{:>10.2f}".format(label, len(rows), *times_s))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--binary", default=str(Path(__file__).parent / "../build/release/bin/spantree")
    )
    parser.add_argument("--base-port", type=int, default=17400)
    parser.add_argument("--sites", type=int, default=300_000)
    parser.add_argument("--rows", type=int, nargs="+", default=[400_000, 1_000_000])
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="spantree-") as name:
        directory, graph_path = Path(name), Path(name) / "graph.csv"
        command = [options.binary, "generate", "metro", "--sites", str(options.sites)]
        command += ["--seed", str(random.getrandbits(32)), "--output-dir", name]
        subprocess.run(command, check=True, stderr=subprocess.DEVNULL)
        with graph_path.open() as file:
            rows = itertools.islice(csv.DictReader(file), max(options.rows))
            links = [(int(row["link_id"]), float(row["cost"])) for row in rows]
        with start_cluster(options.binary, directory / "cluster", options.base_port) as endpoints:
            command = [options.binary, "import", str(graph_path), "--endpoints", endpoints]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            time_interfaces(ScenarioRunner(options.binary, endpoints, directory), links, options)


if __name__ == "__main__":
    main()
