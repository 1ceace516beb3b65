"""Repeats full batches of link queries from several clients, to measure their effect on the lag."""

import argparse
import csv
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

from request_timing import print_header, print_timing, try_request


def repeat_batch(
    host: str, target: str, link_ids: list[str], end_time: float
) -> list[float | None]:
    """Returns the duration of each request in seconds, or None if it was refused."""
    connection = HTTPConnection(host)
    body = json.dumps({"links": [{"link_id": link_id} for link_id in link_ids]}).encode()
    durations_s = []
    while (start_time := time.monotonic()) < end_time:
        reply = try_request(connection, target, body)
        durations_s.append(time.monotonic() - start_time if reply else None)
    return durations_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("links", help="an exported tree or a graph.csv, for its link ids")
    parser.add_argument("--endpoints", default="http://127.0.0.1:8000", help="separated by commas")
    parser.add_argument("--duration", type=float, default=30, help="in seconds")
    parser.add_argument("--clients", type=int, default=6)
    parser.add_argument(
        "--details", action="store_true", help="10,000 details instead of 1,000 tolerances"
    )
    options = parser.parse_args()
    hosts = [endpoint.removeprefix("http://") for endpoint in options.endpoints.split(",")]
    with open(options.links) as file:
        link_ids = [link["link_id"] for link in csv.DictReader(file)]
    batch_size = 10_000 if options.details else 1000
    target = f"/v1/link-queries?tolerance={json.dumps(not options.details)}"
    end_time = time.monotonic() + options.duration

    def run_client(index: int) -> list[float | None]:
        batch = random.choices(link_ids, k=batch_size)
        return repeat_batch(hosts[index % len(hosts)], target, batch, end_time)

    with ThreadPoolExecutor(options.clients) as executor:
        results = [
            result
            for client in executor.map(run_client, range(options.clients))
            for result in client
        ]
    print(f"{results.count(None)} of {len(results)} batches were refused")
    if durations_s := [result for result in results if result is not None]:
        print_header()
        print_timing("details" if options.details else "tolerance", batch_size, durations_s)


if __name__ == "__main__":
    main()
