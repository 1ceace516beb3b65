"""A client whose requests lack authorization or exceed a size limit.

Each write among them puts the forbidden link, which no answer may contain.
"""

import json
from dataclasses import replace
from itertools import cycle

from ..graph import UPDATE_FIELDS
from .binary_body import BINARY_CONTENT_TYPE, encode_row
from .client import Client, Context
from .connections import get_authorization_headers
from .transport import HttpRequest
from .workload import Workload

# A request, and the status of its refusal.
GuardedRequest = tuple[HttpRequest, int]


def make_unauthorized_requests(workload: Workload, read_token: str | None) -> list[GuardedRequest]:
    rows = f"{','.join(UPDATE_FIELDS)}\n{workload.make_forbidden_update()}\n"
    privileged = [
        HttpRequest("/v1/updates", rows, "text/csv"),
        HttpRequest("/v1/sessions", ""),
        HttpRequest("/v1/admin/nodes"),
    ]
    reads = [HttpRequest(path) for path in ("/v1/tree", "/v1/links/1", "/metrics")]
    cases: list[tuple[list[HttpRequest], dict[str, str | None], int]] = [
        ([privileged[0], reads[0]], {"Origin": "http://other.invalid"}, 403)
    ]
    if get_authorization_headers():
        for authorization in (None, f"Bearer {'0' * 64}"):
            cases.append((privileged + reads, {"Authorization": authorization}, 401))
    if read_token:
        cases.append((privileged, {"Authorization": f"Bearer {read_token}"}, 403))
    return [
        (replace(request, headers=headers), status)
        for requests, headers, status in cases
        for request in requests
    ]


def make_oversized_requests(workload: Workload, exclusive: bool) -> list[GuardedRequest]:
    links = json.dumps({"links": [{"link_id": 1}] * 1001})
    requests = [
        HttpRequest("/v1/tree", headers={"X-Padding": "x" * (16 << 10)}),
        HttpRequest("/v1/updates", "", headers={"Content-Length": str((256 << 20) + 1)}),
        HttpRequest("/v1/queries", "", headers={"Content-Length": str((32 << 20) + 1)}),
        HttpRequest("/v1/no-ops?first_version=1&version=1000001"),
        HttpRequest("/v1/link-queries?tolerance=true", links),
    ]
    if exclusive:  # Its 9 MB would disturb another writer's measurements.
        body = encode_row(workload.make_forbidden_update())
        body += encode_row(workload.make_noop_update()) * 1_000_000
        for target in ("/v1/updates", "/v1/what-if"):
            requests.append(HttpRequest(target, body, BINARY_CONTENT_TYPE))
    return [(request, 413) for request in requests]


def run_guarded_requests(context: Context) -> None:
    client = Client(context, "guarded")
    cases = make_unauthorized_requests(client.workload, context.options.read_token)
    cases += make_oversized_requests(client.workload, context.manifest.exclusive)
    client.generator.shuffle(cases)
    for request, status in cycle(cases):
        if not client.wait_for_next_iteration(context.options.feature_interval_s):
            return
        description = {"target": request.target, "headers": list(request.headers)}
        client.send_to_any_node("guarded", request, {**description, "expected_status": status})
