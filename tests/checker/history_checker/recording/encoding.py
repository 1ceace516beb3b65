"""The HTTP requests for recorded writes and queries."""

import csv
import io
import json
from typing import Any
from urllib.parse import quote, urlencode

from ..graph import UPDATE_FIELDS
from .binary_body import BINARY_CONTENT_TYPE, encode_row
from .transport import HttpRequest
from .workload import Query

QUERY_FIELDS = ("type", "link_id"), ("type", "site_a", "site_b")
# By query type. A number is an index into the query.
QUERY_TARGETS = {
    "total": "/v1/tree",
    "in_tree": "/v1/tree/links/{1}",
    "path_max": "/v1/tree/path-max?site_a={1}&site_b={2}",
    "named_path_max": "/v1/tree/path-max?site_a={3}&site_b={4}&names=true",
    "path": "/v1/tree/path?site_a={1}&site_b={2}",
    "link": "/v1/links/{1}",
    "tolerance": "/v1/links/{1}/tolerance",
    "graph_export": "/v1/links",
}
LINK_BATCH_TARGETS = {"link": "/v1/link-queries", "tolerance": "/v1/link-queries?tolerance=true"}


def encode_write(write: dict[str, Any], encoding: str) -> HttpRequest:
    """`encoding` is binary, csv or json. The last two replace the ids in `write["site_names"]`."""
    identity = {key: write[key] for key in ("session", "sequence") if key in write}
    mode = {"bulk": write["bulk"]} if "bulk" in write else {}
    names = write.get("site_names", {})
    if names and encoding != "binary":
        mode["names"] = "true"
    parameters = mode if encoding == "json" else identity | mode
    target = f"/v1/updates?{urlencode(parameters)}".rstrip("?")
    if encoding == "binary":
        return HttpRequest(target, b"".join(map(encode_row, write["updates"])), BINARY_CONTENT_TYPE)
    rows = [[names.get(value, value) for value in row.split(",")] for row in write["updates"]]
    if encoding == "csv":
        body = io.StringIO()
        csv.writer(body, lineterminator="\n").writerows([UPDATE_FIELDS, *rows])
        return HttpRequest(target, body.getvalue(), "text/csv")
    updates = [{name: value for name, value in zip(UPDATE_FIELDS, row) if value} for row in rows]
    return HttpRequest(target, json.dumps({**identity, "updates": updates}))


def encode_query(query: Query) -> dict[str, str]:
    return dict(zip(QUERY_FIELDS[query[0] == "path_max"], map(str, query)))


def encode_read(queries: list[Query], min_version: int | None, is_local: bool) -> HttpRequest:
    query_type, body = str(queries[0][0]), None
    if query_type == "what_if":
        target, body = "/v1/what-if", "\n".join(
            map(str, [",".join(UPDATE_FIELDS), *queries[0][1:]])
        )
    elif query_type == "link_export":
        target = "/v1/sites/links"
        body = json.dumps({"sites": [{"site": site} for site in queries[0][1:]]})
    elif len(queries) == 1:
        target = QUERY_TARGETS[query_type].format(*(quote(str(value)) for value in queries[0]))
    elif query_type in LINK_BATCH_TARGETS:
        target = LINK_BATCH_TARGETS[query_type]
        body = json.dumps({"links": [{"link_id": query[1]} for query in queries]})
    else:
        target, body = "/v1/queries", json.dumps({"queries": list(map(encode_query, queries))})
    if min_version is not None:
        target += f"{'&' if '?' in target else '?'}min_version={min_version}"
    if is_local:
        target += f"{'&' if '?' in target else '?'}consistency=local"
    if query_type == "what_if":
        return HttpRequest(target, body, "text/csv")
    return HttpRequest(target, body)
