"""Clients that read, probe readiness and send invalid requests."""

import json
import time

from ..history import NO_RESPONSE
from .binary_body import BINARY_CONTENT_TYPE, make_invalid_bodies
from .client import RETRY_DELAY_S, Client, Context
from .transport import LONG_TIMEOUT_S, SHORT_TIMEOUT_S, HttpRequest
from .writers import Writer
from .workload import MARKER_COUNT

HEALTH_INTERVAL_S = 0.25
# A node without a leader answers after 1.4 s, and must count as responsive.
HEALTH_TIMEOUT_S = 3.0
UNREACHABLE_VERSION = (1 << 53) - 1


def run_reader(context: Context, node: int, linearizable: bool) -> None:
    """Reads at one node, so that a stopped node does not block the readers of the others."""
    client = Client(context, f"{'linearizable' if linearizable else 'local'}-reader-{node}")
    generator = client.generator
    interval_s = 2 * len(context.manifest.endpoints) / context.options.read_rate
    own_version = 0
    min_version: int | None
    while client.wait_for_next_iteration(interval_s):
        if generator.random() < 0.01:
            queries = client.workload.make_audit_queries()
        else:
            query_count = generator.choice((1, 1, 4, 10))
            queries = [client.workload.generate_query(generator) for _ in range(query_count)]
        # An old lower bound tests freshness; the newest makes a lagging replica wait or refuse.
        min_version = generator.choice((own_version, own_version, context.highest_version))
        if linearizable:
            min_version = generator.choice((None, None, 0, min_version))
        # Short timeouts leave a recent request queued at a paused node when it resumes.
        timeout_s = generator.choice((LONG_TIMEOUT_S, SHORT_TIMEOUT_S, SHORT_TIMEOUT_S))
        operation = client.send_read(
            node, queries, min_version, timeout_s, is_local=not linearizable
        )
        if operation.status == 200:
            own_version = max(own_version, operation.get_version())


def run_health_probe(context: Context, node: int) -> None:
    client = Client(context, f"health-{node}")
    while client.wait_for_next_iteration(HEALTH_INTERVAL_S):
        request = HttpRequest("/healthz")
        probe = client.transport.send_request("health", node, request, {}, HEALTH_TIMEOUT_S)
        context.probe_results[node] = probe.status > NO_RESPONSE


def make_invalid_requests(link_id: int) -> list[tuple[HttpRequest, list[str]]]:
    """Returns invalid requests, each with the substrings that its error message must contain."""
    valid = {"op": "put", "link_id": link_id, "site_a": link_id, "site_b": link_id + 1, "cost": "1"}
    invalid_fields = [("cost", cost) for cost in ("NaN", "1.23456789012345678", "1e21", "1e-21")]
    invalid_fields += [("link_id", str(1 << 64)), ("site_a", "-5"), ("op", "insert")]
    requests = []
    for name, value in invalid_fields:
        body = json.dumps({"updates": [valid, {**valid, name: value}]})
        requests.append((HttpRequest("/v1/updates", body), [name, value]))
    return requests + [
        (HttpRequest("/v1/updates", '{"updates": ['), []),
        (HttpRequest("/v1/tree/links/abc"), ["link_id", "abc"]),
        (HttpRequest("/v1/tree/path-max?site_a=1"), ["site_b"]),
        (HttpRequest("/v1/tree?min_version=abc"), ["min_version", "abc"]),
        (HttpRequest("/v1/tree?consistency=abc"), ["consistency", "abc"]),
        (HttpRequest("/v1/queries", '{"queries": [{"type": "abc"}]}'), ["type", "abc"]),
        (HttpRequest("/v1/abc"), []),
    ]


def run_invalid_requests(context: Context) -> None:
    client = Client(context, "invalid")
    link_id = client.workload.first_id + 2 * (MARKER_COUNT - 1)
    requests = make_invalid_requests(link_id)
    if context.options.has_binary_bodies:
        for body, substrings in make_invalid_bodies(link_id):
            requests.append((HttpRequest("/v1/updates", body, BINARY_CONTENT_TYPE), substrings))
    if context.options.has_bulk_writes:
        rows = f"link_id,site_a,site_b,cost\n{link_id},{link_id},{link_id + 1},1\n"
        requests.append((HttpRequest("/v1/updates?bulk=abc", rows, "text/csv"), ["bulk", "abc"]))
    while client.wait_for_next_iteration(0.2):
        request, substrings = client.generator.choice(requests)
        text = request.body.hex() if isinstance(request.body, bytes) else request.body
        description = {"target": request.target, "body": text, "substrings": substrings}
        client.send_to_any_node("invalid", request, description)


def run_future_reads(context: Context) -> None:
    client = Client(context, "future-reader")
    while client.wait_for_next_iteration(0.5):
        is_local = client.generator.random() < 0.5
        client.send_read(client.choose_node(), [["total"]], UNREACHABLE_VERSION, is_local=is_local)


def read_tree_link_ids(client: Client, node: int | None = None) -> list[int] | None:
    """Reads every link at `node` (None: any), with retries. Returns None after the timeout."""
    queries = client.workload.make_audit_queries()
    while client.may_retry():
        operation = client.send_read(client.choose_node() if node is None else node, queries)
        if operation.status == 200:
            results = zip(client.workload.get_link_ids(), operation.response["results"])
            return [link_id for link_id, result in results if result["in_tree"]]
        time.sleep(RETRY_DELAY_S)
    return None


def run_final_read(context: Context, node: int) -> None:
    read_tree_link_ids(Client(context, "final-reader"), node)


def delete_tree_layers(context: Context, marker_index: int) -> None:
    """Deletes the tree until none is left, which exposes every stored non-tree link."""
    writer = Writer(context, marker_index)
    # Each iteration deletes at least one link, which bounds the loop on a faulty service too.
    for _ in writer.workload.get_link_ids():
        link_ids = read_tree_link_ids(writer)
        if not link_ids:
            return
        writer.write_requests([[f"delete,{link_id},,," for link_id in link_ids]])
