"""Times site lists and the graph export through HTTP, the command and Python."""

import argparse
import json
import os
import random
import subprocess
from collections import Counter
from functools import partial
from http.client import HTTPConnection
from itertools import islice

import spantree
from request_timing import print_header, time_calls

# Python creates about a million Link objects per second.
MAX_ITERATED_LINK_COUNT = 5_000_000


def download_links(endpoint: str, sites: list[str] | None) -> int:
    """Returns the link count."""
    connection = HTTPConnection(endpoint.removeprefix("http://"))
    if sites is None:
        connection.request("GET", "/v1/links")
    else:
        body = json.dumps({"sites": [{"site": site} for site in sites]})
        connection.request("POST", "/v1/sites/links", body)
    response = connection.getresponse()
    if response.status != 200:
        raise SystemExit(f"error: status {response.status}: {response.read()!r}")
    return sum(block.count(b"\n") for block in iter(partial(response.read1, 1 << 20), b"")) - 1


def run_command(options: argparse.Namespace, sites: list[str] | None) -> None:
    arguments = ["export", "--graph"] if sites is None else ["links", "--file", "-"]
    subprocess.run(
        [options.binary, *arguments, "--endpoints", options.endpoint],
        input="".join(f"{site}\n" for site in sites or []).encode(),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        check=True,
    )


def time_selection(options: argparse.Namespace, label: str, sites: list[str] | None) -> None:
    link_count = download_links(options.endpoint, sites)
    time_calls(f"{label}, HTTP", link_count, partial(download_links, options.endpoint, sites))
    time_calls(f"{label}, command", link_count, partial(run_command, options, sites))
    with spantree.Client(options.endpoint) as client, open(os.devnull, "wb") as output:

        def open_stream() -> spantree.LinkStream:
            return client.export_graph() if sites is None else client.export_site_links(sites)

        time_calls(f"{label}, write_csv", link_count, lambda: open_stream().write_csv(output))
        if link_count <= MAX_ITERATED_LINK_COUNT:
            time_calls(f"{label}, iterate", link_count, lambda: sum(1 for _ in open_stream()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", default="http://127.0.0.1:8000")
    parser.add_argument("--binary", default="spantree")
    options = parser.parse_args()
    degrees: Counter[str] = Counter()
    with spantree.Client(options.endpoint) as client, client.export_graph() as links:
        for link in islice(links, 1_000_000):
            degrees.update((str(link.site_a), str(link.site_b)))
    sites = random.sample(list(degrees), min(len(degrees), 100_000))
    print_header()
    time_selection(options, "1 site", sites[:1])
    time_selection(options, f"{len(sites)} sites", sites)
    time_selection(options, "largest hub", [degrees.most_common(1)[0][0]])
    time_selection(options, "graph", None)


if __name__ == "__main__":
    main()
