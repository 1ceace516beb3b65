"""Measures how stale the answers of each node are, on a healthy cluster under other load.

It writes one link repeatedly, and reads the total locally at every endpoint. The
staleness of an answer is the time from the acknowledgement of the first write that it lacks until
its arrival. The exit status is 1 if one exceeds 2 s.
"""

import argparse
import bisect
import json
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from typing import NamedTuple

from request_timing import send_request, try_request

MAX_STALENESS_S = 2.0
REQUEST_INTERVAL_S = 0.02
LINK_ID = 2**63  # No workload uses it. As a self-loop, the link never enters the tree.
UPDATE_HEADER = "op,link_id,site_a,site_b,cost\n"
UPDATE_ROW = f"put,{LINK_ID},{LINK_ID},{LINK_ID},1\n"


class Response(NamedTuple):
    version: int
    arrival_time: float


def write_until(connection: HTTPConnection, end_time: float) -> list[Response]:
    session = send_request(connection, "/v1/sessions", b"")[1]["session"]
    update = dict(zip(UPDATE_HEADER.strip().split(","), UPDATE_ROW.strip().split(",")))
    body = json.dumps({"updates": [update]}).encode()
    acknowledgements: list[Response] = []
    while time.monotonic() < end_time:
        target = f"/v1/updates?session={session}&sequence={len(acknowledgements) + 1}"
        while (reply := try_request(connection, target, body)) is None:
            time.sleep(REQUEST_INTERVAL_S)
        acknowledgements.append(Response(reply["version"], time.monotonic()))
        time.sleep(REQUEST_INTERVAL_S)
    return acknowledgements


def read_until(connection: HTTPConnection, end_time: float) -> list[Response | None]:
    """None stands for a refusal."""
    responses = []
    while time.monotonic() < end_time:
        reply = try_request(connection, "/v1/tree?consistency=local&min_version=0")
        responses.append(Response(reply["version"], time.monotonic()) if reply else None)
        time.sleep(REQUEST_INTERVAL_S)
    return responses


def compute_staleness_s(answer: Response, acknowledgements: list[Response]) -> float:
    index = bisect.bisect(acknowledgements, answer.version, key=lambda write: write.version)
    if index == len(acknowledgements):
        return 0.0
    return max(0.0, answer.arrival_time - acknowledgements[index].arrival_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoints", default="http://127.0.0.1:8000", help="separated by commas")
    parser.add_argument("--duration", type=float, default=30, help="in seconds")
    parser.add_argument("--updates-file", type=Path, help="written for verify --extra-updates")
    options = parser.parse_args()
    hosts = [endpoint.removeprefix("http://") for endpoint in options.endpoints.split(",")]
    end_time = time.monotonic() + options.duration
    with ThreadPoolExecutor(len(hosts)) as executor:
        readers = [executor.submit(read_until, HTTPConnection(host), end_time) for host in hosts]
        acknowledgements = write_until(HTTPConnection(hosts[0]), end_time)
    if options.updates_file:
        rows = [f"{write.version},{UPDATE_ROW}" for write in acknowledgements]
        options.updates_file.write_text("".join([f"version,{UPDATE_HEADER}", *rows]))

    responses = [response for reader in readers for response in reader.result()]
    staleness_s, stalest_host = max(
        (compute_staleness_s(answer, acknowledgements), host)
        for host, reader in zip(hosts, readers)
        for answer in filter(None, reader.result())
    )
    print(
        f"{len(acknowledgements)} writes, {len(responses)} reads, {responses.count(None)} refused; "
        f"maximum staleness {1e3 * staleness_s:.0f} ms at {stalest_host}"
    )
    raise SystemExit(int(staleness_s > MAX_STALENESS_S))


if __name__ == "__main__":
    main()
