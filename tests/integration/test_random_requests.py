"""Seeded requests with boundary values on every route: none may stop a node or get status 500."""

import json
import random
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from urllib.parse import quote, urlencode

from api_client import open_connection
from cluster_processes import REPOSITORY

NUMBERS = [0, 1, 2, 3, 500, 2**31, 2**32 - 1, 2**32, 2**63, 2**64 - 2, 2**64 - 1]
TEXTS = ["", "-1", 2**64, "true", "last", "1,1", "shard", "a\nb", "Köln", b"\xff", "../a"]
COSTS = ["0", "-1e20", "1e20", "1e-20", "1.5"]
WORD_PARAMETERS = ["bulk", "decimal_separator", "heartbeat", "names", "role", "tolerance"]


def read_routes():
    router = (REPOSITORY / "src/http/router.cc").read_text()
    routes = re.findall(r'\{"([A-Z]+)",\s+"(/[^"]*)",([^}]*)\}', router)
    return [(method, path, re.findall(r'"(\w+)"', rest)) for method, path, rest in routes]


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value >> 7)


def generate_protobuf(generator, depth):
    fields = b""
    for number in generator.sample(range(1, 6), generator.randint(1, 3)):
        if depth > 0 and generator.random() < 0.6:
            nested = generate_protobuf(generator, depth - 1)
            fields += bytes([number << 3 | 2]) + encode_varint(len(nested)) + nested
        else:
            fields += bytes([number << 3]) + encode_varint(generator.choice(NUMBERS))
    return fields


def generate_body(generator, path):
    link_id, site_a, site_b = generator.choices(NUMBERS, k=3)
    sites = {"site_a": site_a, "site_b": site_b}
    put = {"op": "put", "link_id": link_id, **sites, "cost": generator.choice(COSTS)}
    bodies = {
        "/v1/updates": {"updates": [put]},
        "/v1/what-if": {"updates": [put]},
        "/v1/queries": {"queries": [{"type": "path_max", **sites}] * generator.randrange(3)},
        "/v1/link-queries": {"links": [{"link_id": link_id}] * generator.randrange(3)},
        "/v1/sites": {"sites": [{"name": str(generator.choice(TEXTS))}] * generator.randrange(3)},
    }
    return json.dumps(bodies[path]).encode() if path in bodies else generate_protobuf(generator, 3)


def generate_request(generator, route, session, parameter_probability):
    def draw_value(name):
        if generator.random() < 0.1:
            return generator.choice(TEXTS)
        if name in WORD_PARAMETERS:
            return generator.choice(["true", "false"])
        return session if name == "session" else generator.choice(NUMBERS)

    method, path, parameter_names = route
    parameters = {
        name: draw_value(name)
        for name in parameter_names
        if generator.random() < parameter_probability
    }
    target = re.sub(r"\{\w+\}", lambda match: quote(str(draw_value(match[0]))), path)
    body = generate_body(generator, path) if method == "POST" else None
    return method, f"{target}?{urlencode(parameters)}", body


def test_no_request_stops_a_node(start_cluster, seed=1, requests_per_route=100):
    cluster = start_cluster(1)
    cluster.import_random_graph()
    session = cluster.client.fetch_json("/v1/sessions", {})["session"]
    generator = random.Random(seed)
    routes = read_routes() * requests_per_route
    # With most of its parameters, a request to /v1/updates is almost never valid.
    requests = [
        generate_request(generator, route, session, parameter_probability)
        for parameter_probability in (0.6, 0.1)
        for route in routes
    ]

    def fetch_status(request):
        with closing(open_connection(cluster.endpoints[0])) as connection:
            connection.request(*request)
            response = connection.getresponse()
            if response.status != 200:
                assert json.loads(response.read())["error"]["code"] != "internal", request
            return response.status

    with ThreadPoolExecutor(64) as pool:
        status_counts = Counter(pool.map(fetch_status, requests))
    assert min(status_counts[200], status_counts[400]) > len(requests) / 10
    assert cluster.client.fetch_json("/v1/tree")["version"] > cluster.model.version
