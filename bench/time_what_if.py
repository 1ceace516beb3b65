"""Times what-if scenarios through each interface, on a running cluster that may be under load."""

import argparse
import csv
import random
import subprocess
import tempfile
import urllib.request
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

import spantree
from request_timing import print_header, print_timing, send_request, time_calls

HEADER = "op,link_id,site_a,site_b,cost"


def sample_tree_links(endpoint: str, link_count: int, sample_size: int) -> list[list[str]]:
    with urllib.request.urlopen(f"{endpoint}/v1/tree/links") as export:
        probability = 1.1 * sample_size / link_count
        lines: list[bytes] = []
        export.readline()
        while block := (export.read(1 << 20) + export.readline()).splitlines():
            lines += random.sample(block, round(min(probability, 1) * len(block)))
    random.shuffle(lines)
    return list(csv.reader(line.decode() for line in lines))


def time_scenario(name: str, rows: list[str], run_count: int, options: argparse.Namespace) -> None:
    body = "\n".join([HEADER, *rows]).encode()
    connection = HTTPConnection(options.endpoint.removeprefix("http://"))
    durations_s = [send_request(connection, "/v1/what-if", body)[0] for _ in range(run_count)]
    print_timing(f"{name}, HTTP", len(rows), durations_s)

    with tempfile.NamedTemporaryFile() as file:
        Path(file.name).write_bytes(body)
        command = [options.binary, "what-if", file.name, "--endpoints", options.endpoint]
        run_command = partial(subprocess.run, command, check=True, capture_output=True)
        time_calls(f"{name}, command", len(rows), run_command, run_count)

    updates = list(csv.DictReader([HEADER, *rows]))
    with spantree.Client(options.endpoint, discover_nodes=False) as client:
        time_calls(f"{name}, Python", len(rows), partial(client.run_what_if, updates), run_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*", type=Path, help="from `spantree generate --updates`")
    parser.add_argument("--endpoint", default="http://127.0.0.1:8000")
    parser.add_argument("--binary", default="spantree")
    parser.add_argument(
        "--runs", type=int, default=3, help="of 100,000 rows; 10 times as many of 100"
    )
    options = parser.parse_args()
    with spantree.Client(options.endpoint) as client:
        tree = sample_tree_links(options.endpoint, client.get_total().link_count, 100_000)
    scenarios = {path.stem: path.read_text().splitlines()[1:] for path in options.files}
    scenarios["tree raises"] = [f"reprice,{row[0]},,,{1.2 * float(row[3]):.12g}" for row in tree]
    scenarios["tree deletes"] = [f"delete,{row[0]},,," for row in tree]
    scenarios["free links"] = [
        f"put,{index},{row[1]},{tree[index - 1][1]},0" for index, row in enumerate(tree)
    ]
    print_header()
    for row_count, run_count in (100, 10 * options.runs), (100_000, options.runs):
        for name, rows in scenarios.items():
            time_scenario(name, rows[:row_count], run_count, options)


if __name__ == "__main__":
    main()
