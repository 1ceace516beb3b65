"""Parsing a request body keeps a node within --memory-limit."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_processes import TIMEOUT_S
from fault_cluster import make_put, wait_for_result
from test_admission_limits import read_peak_mib

MEMORY_LIMIT_MIB = 256
CSV_HEADERS = {"Content-Type": "text/csv"}
ONE_UPDATE = b'{"updates":[{"op":"delete","link_id":1}]}'


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(1, ["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    return cluster


def post_body(cluster, target, body, headers=None):
    return cluster.send_request(0, target, body, timeout_s=TIMEOUT_S, headers=headers)


@pytest.mark.parametrize("target", ["/v1/what-if", "/v1/updates"])
def test_long_text_is_refused_without_a_copy(cluster, target):
    text = b"1" * (130 << 20)
    for prefix, suffix, expected in [
        (b'{"updates":[{"cost":"\\n', b'"}]}', "longer than 65536 bytes"),
        (b'{"updates":[{"\\n', b'":1}]}', "longer than 65536 bytes"),
        (b'{"updates":[],"session":', b"}", "longer than 65536 bytes"),
        (b'{"updates":[],"session":"', b"", "longer than 65536 bytes"),
        (b'link_id,site_a,site_b,cost\n1,2,3,"""', b'"\n', "is not closed"),
    ]:
        status, reply = post_body(cluster, target, prefix + text + suffix)
        assert status == 400 and expected in str(reply), (prefix, reply)
    assert read_peak_mib(cluster) <= MEMORY_LIMIT_MIB


def test_every_json_route_limits_the_length_of_a_text(cluster):
    body = b'{"\\n' + b"k" * 65536 + b'":1}'
    paths = "queries link-queries sites/links sites/add snapshots tree/connecting-subtree"
    for path in paths.split():
        status, reply = post_body(cluster, f"/v1/{path}", body)
        assert status == 400 and "longer than 65536 bytes" in str(reply), (path, reply)


def make_named_request(kind):
    """Returns the target and the body of a request that a node has to look names up for."""
    names = [f"n{index:06x}" for index in range(240_000)]
    if kind == "sites":
        return "/v1/sites/add?dry_run=true", {"sites": [{"name": name} for name in names]}
    if kind == "rows":
        puts = [make_put(index, *names[index : index + 2], 1) for index in range(0, 240_000, 2)]
        return "/v1/what-if?names=true", {"updates": puts}
    lines = "e\u0301\n" * 1_000_000 if kind == "repeated" else "\n".join(names) + "\n"
    target = f"/v1/what-if?name_bytes={len(lines.encode())}&check_appended_names=true"
    return target, ONE_UPDATE + lines.encode()


@pytest.mark.parametrize("kind", ["appended", "repeated", "rows", "sites"])
def test_concurrent_requests_with_new_names_stay_within_the_limit(cluster, kind):
    target, body = make_named_request(kind)
    # The repeated name is not in NFC, which the node reports after it has looked the name up.
    expected_status = 400 if kind == "repeated" else 200
    if not isinstance(body, bytes):
        body = json.dumps(body, separators=(",", ":")).encode()
    with ThreadPoolExecutor(40) as pool:
        statuses = set(pool.map(lambda _: post_body(cluster, target, body)[0], range(40)))
    assert read_peak_mib(cluster) <= MEMORY_LIMIT_MIB
    assert statuses & {429, expected_status} and not cluster.list_exited_nodes()
    wait_for_result(
        lambda: post_body(cluster, target, body)[0] == expected_status, "one request is admitted"
    )


@pytest.mark.parametrize(
    "query, body",
    [
        pytest.param("", b"{,op,link_id\n" + b",delete,1\n" * 1_000_000, id="leading_brace"),
        pytest.param("", b"op,link_id\n" + b"delete,1\ndelete,1\r" * 500_000, id="mixed_line_ends"),
        pytest.param(
            "?encoding=utf-7",
            b"op,link_id\n" + b"delete,1+AAo-" * 1_000_000,
            id="encoded_line_ends",
        ),
    ],
)
def test_every_csv_row_is_reserved(make_cluster, query, body):
    cluster = make_cluster(1, ["--memory-limit", "150MiB"], uses_proxy=False)
    cluster.start_and_wait([0])
    status, reply = post_body(cluster, "/v1/what-if" + query, body, CSV_HEADERS)
    # A million rows reserve 153 MiB beside the body.
    assert status == 503 and re.search(
        "the request needs 16. MiB, but this node", str(reply)
    ), reply
