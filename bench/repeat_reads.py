"""Repeats reads at their documented limits from several clients, to measure their effect on lag."""

import argparse
import csv
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from itertools import islice

from request_timing import print_header, print_timing

TARGETS = {
    "tolerances": "/v1/link-queries?tolerance=true",
    "details": "/v1/link-queries",
    "queries": "/v1/queries",
    "sites": "/v1/sites/links",
    "graph": "/v1/links",
    "tree": "/v1/tree/links",
    "subtrees": "/v1/tree/subtrees?root_site={site_a}",
    "heaviest": "/v1/tree/links?order=cost_desc&limit=250000",
    "connecting": "/v1/tree/connecting-subtree",
    "components": "/v1/tree/components?max_cost={cost}",
    "watch": "/v1/watch?heartbeat=true",
}


def encode_body(kind: str, links: list[dict[str, str]]) -> bytes | None:
    if kind in ("tolerances", "details", "subtrees"):
        sample = random.choices(links, k=1000 if kind == "tolerances" else 10_000)
        content = {"links": [{"link_id": link["link_id"]} for link in sample]}
    elif kind in ("sites", "connecting"):
        content = {"sites": [{"site": link["site_a"]} for link in random.choices(links, k=100_000)]}
    elif kind == "queries":
        pairs = (random.choices(links, k=2) for _ in range(100_000))
        queries = [
            {"type": "path_max", "site_a": first["site_a"], "site_b": second["site_b"]}
            for first, second in pairs
        ]
        content = {"queries": queries}
    else:
        return None
    return json.dumps(content).encode()


def repeat_request(
    host: str, target: str, body: bytes | None, end_time: float
) -> list[float | None]:
    """Returns the duration of each finished request in seconds, or None if it was refused."""
    connection = HTTPConnection(host)
    durations_s: list[float | None] = []
    while (start_time := time.monotonic()) < end_time:
        connection.request("GET" if body is None else "POST", target, body)
        response = connection.getresponse()
        while response.read1(1 << 20):
            if time.monotonic() >= end_time:
                return durations_s
        response.close()
        durations_s.append(time.monotonic() - start_time if response.status == 200 else None)
    return durations_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=TARGETS)
    parser.add_argument("links", help="an exported tree or a graph.csv, for its links and sites")
    parser.add_argument("--endpoints", default="http://127.0.0.1:8000", help="separated by commas")
    parser.add_argument("--duration", type=float, default=30, help="in seconds")
    parser.add_argument("--clients", type=int, default=6)
    options = parser.parse_args()
    hosts = [endpoint.removeprefix("http://") for endpoint in options.endpoints.split(",")]
    with open(options.links) as file:
        links = list(islice(csv.DictReader(file), 200_000))
    bodies = [encode_body(options.kind, links) for _ in range(options.clients)]
    end_time = time.monotonic() + options.duration

    def run_client(index: int) -> list[float | None]:
        host = hosts[index % len(hosts)]
        return repeat_request(
            host, TARGETS[options.kind].format(**links[0]), bodies[index], end_time
        )

    with ThreadPoolExecutor(options.clients) as executor:
        results = [
            result
            for client in executor.map(run_client, range(options.clients))
            for result in client
        ]
    print(f"{results.count(None)} of {len(results)} finished requests were refused")
    if durations_s := [result for result in results if result is not None]:
        print_header()
        print_timing(options.kind, 1, durations_s)


if __name__ == "__main__":
    main()
