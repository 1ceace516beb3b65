"""Clients of the two streaming resources, watch and export.

Both can carry millions of other writers' links. A list of links is therefore recorded as a summary:
the record's own links in full, and the count and the exact cost sum of all links.
"""

import json
import re
import time
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from http.client import HTTPResponse, IncompleteRead
from typing import Any

from ..graph import LINK_FIELDS, format_cost, parse_cost
from ..history import STREAM_START_KEY, Manifest, Operation
from .client import RETRY_DELAY_S, Client, Context
from .encoding import encode_read
from .transport import NETWORK_ERRORS, HttpRequest
from .workload import Query

WATCH_TIMEOUT_S = 2.0
MEAN_STREAM_DURATION_S = 4.0
PARSE_ERRORS = (ValueError, KeyError, TypeError, AttributeError)
# The leading zero by which an export shows that the point of a cost such as 1.251 is decimal.
POINT_MARKER = re.compile(r"^(-?)0(?=[1-9][0-9]{0,2}\.[0-9]{3}\Z)")


def summarize_links(manifest: Manifest, links: Iterable[dict[str, Any]]) -> dict[str, Any]:
    own_links = []
    link_count = cost_sum = 0
    for link in links:
        link_count += 1
        cost_sum += parse_cost(link["cost"])
        if manifest.owns_id(int(link["link_id"])):
            own_links.append(link)
    return {"own": own_links, "count": link_count, "cost": format_cost(cost_sum)}


def iterate_lines(response: HTTPResponse) -> Iterable[bytes]:
    """Yields complete lines. Unlike `readline`, it raises if a chunked body is cut short."""
    pending: list[bytes] = []
    while block := response.read1(1 << 20):
        *lines, tail = block.split(b"\n")
        if lines:
            lines[0] = b"".join([*pending, lines[0]])
            pending.clear()
        pending.append(tail)
        yield from lines
    if any(pending) or response.length:
        raise IncompleteRead(b"")


class Watcher(Client):
    """Follows the feed, and resumes it at a random node every few seconds and after each error."""

    def __init__(self, context: Context, name: str, reads_slowly: bool) -> None:
        super().__init__(context, name)
        self._reads_slowly = reads_slowly
        self._version: int | None = None
        self._node = 0

    def run_load(self) -> None:
        refusal_count = 0
        while self.wait_for_next_iteration(RETRY_DELAY_S):
            self._node = self.choose_node()
            if self._version is None:
                read = self.send_read(self._node, [["total"]], None, WATCH_TIMEOUT_S)
                self._version = read.get_version() if read.status == 200 else None
                continue
            request = HttpRequest(f"/v1/watch?from_version={self._version}")
            description = {"from_version": self._version}
            operation = self.transport.send_request(
                "watch", self._node, request, description, WATCH_TIMEOUT_S, self._read_stream
            )
            if operation.is_final_refusal():
                refusal_count += 1
            elif self._version != description["from_version"]:
                refusal_count = 0
            if refusal_count >= 3:  # The version is no longer retained: skip to the current one.
                self._version, refusal_count = None, 0

    def _read_stream(self, response: HTTPResponse) -> dict[str, Any]:
        deadline = time.monotonic() + self.generator.uniform(0, 2 * MEAN_STREAM_DURATION_S)
        if self._reads_slowly:
            time.sleep(self.generator.uniform(0, 1))
        try:
            for line in iterate_lines(response):
                if line.strip() and not self._record_line(line):
                    return {"last_line": line.decode(errors="replace")[:1000]}
                if time.monotonic() > deadline or self.context.stop_event.is_set():
                    break
        except NETWORK_ERRORS as error:
            return {"exception": repr(error)}
        return {}

    def _record_line(self, line: bytes) -> bool:
        """Returns False if the line ends the stream."""
        now = self.transport.get_time()
        request = {"from_version": self._version}
        try:
            epoch = json.loads(line)
            if "error" in epoch:
                return False
            for key in ("removed", "added"):
                epoch[key] = summarize_links(self.context.manifest, epoch[key])
            owns_id = self.context.manifest.owns_id
            for key in epoch.keys() & {"entered_ids", "left_ids", "repriced_ids"}:
                epoch[key] = [link_id for link_id in epoch[key] if owns_id(int(link_id))]
            self._version = int(epoch["version"])
        except PARSE_ERRORS as error:
            epoch = {"malformed": f"{error!r} in {line[:300]!r}"}
            self._version = None
        self.context.log.append_operation(
            Operation("epoch", self.transport.client, self._node, now, now, 200, request, epoch)
        )
        return self._version is not None


def probe_watch(client: Client) -> None:
    """Records the first line of a watch from the current version; None stands for a heartbeat."""

    def read_first_line(response: HTTPResponse) -> dict[str, Any]:
        try:
            for line in iterate_lines(response):
                version = int(response.headers["Spantree-Version"])
                return {"version": version, "line": json.loads(line) if line else None}
        except PARSE_ERRORS as error:
            return {"malformed": repr(error)}
        raise IncompleteRead(b"")

    max_links = client.generator.choice((1, 4))
    request = HttpRequest(f"/v1/watch?heartbeat=true&max_links={max_links}")
    node, description = client.choose_node(), {"max_links": max_links}
    client.transport.send_request(
        "watch_probe", node, request, description, 2 * WATCH_TIMEOUT_S, read_first_line
    )


def run_watch_probes(context: Context) -> None:
    client = Client(context, "watch-probe")
    while client.wait_for_next_iteration(2 * context.options.feature_interval_s):
        probe_watch(client)


def remove_point_marker(links: Iterator[dict[str, str]]) -> Iterator[dict[str, str]]:
    """Only the first cost with a fraction may have the marker."""
    for link in links:
        yield {**link, "cost": POINT_MARKER.sub(r"\1", link["cost"])}
        if "." in link["cost"]:
            break
    yield from links


def read_export(
    describe_links: Callable[[Iterable[dict[str, str]]], dict[str, Any]], response: HTTPResponse
) -> dict[str, Any]:
    """`describe_links` returns the recorded form of the links, with their "count"."""
    try:
        rows = (line.decode().split(",") for line in iterate_lines(response))
        header: list[str] = next(rows, [])
        if tuple(header) != LINK_FIELDS:
            raise ValueError(f"header is {header}, expected {LINK_FIELDS}")
        links = (dict(zip(LINK_FIELDS, row, strict=True)) for row in rows)
        description = describe_links(remove_point_marker(links))
        if (link_count := int(response.headers["Spantree-Link-Count"])) != description["count"]:
            raise ValueError(
                f"Spantree-Link-Count is {link_count}, for {description['count']} links"
            )
        return {"version": int(response.headers["Spantree-Version"]), **description}
    except PARSE_ERRORS as error:
        return {"malformed": repr(error)}


def export_tree(client: Client) -> Operation:
    read_summary = partial(read_export, partial(summarize_links, client.context.manifest))
    request = HttpRequest("/v1/tree/links")
    return client.transport.send_request(
        "export", client.choose_node(), request, {}, read_success=read_summary
    )


def run_link_exports(context: Context) -> None:
    """Reads the candidate links of some sites or, without other writers, of the whole graph."""

    def sort_links(links: Iterable[dict[str, str]]) -> dict[str, Any]:
        sorted_links = sorted(links, key=lambda link: int(link["link_id"]))
        return {"links": sorted_links, "count": len(sorted_links)}

    def read_links(response: HTTPResponse) -> dict[str, Any]:
        description[STREAM_START_KEY] = client.transport.get_time()
        return read_export(sort_links, response)

    client = Client(context, "link-exporter")
    generator = client.generator
    site_counts = (0, 1, 12) if context.manifest.exclusive else (1, 12)
    while client.wait_for_next_iteration(2 * context.options.feature_interval_s):
        sites = generator.choices(client.workload.get_site_ids(), k=generator.choice(site_counts))
        queries: list[Query] = [["link_export", *sites] if sites else ["graph_export"]]
        min_version, is_local = client.choose_read_options(context.highest_version)
        request = encode_read(queries, min_version, is_local)
        description: dict[str, Any] = {
            "queries": queries,
            "min_version": min_version,
            "is_local": is_local,
        }
        client.transport.send_request(
            "read", client.choose_node(), request, description, read_success=read_links
        )


def run_exports(context: Context) -> None:
    """Exports periodically, and once more after the stop event."""
    client = Client(context, "exporter")
    next_export_time = time.monotonic() + context.options.export_interval_s
    while client.wait_for_next_iteration(0.1):
        if time.monotonic() >= next_export_time:
            export_tree(client)
            next_export_time = time.monotonic() + context.options.export_interval_s
    while client.may_retry() and export_tree(client).status != 200:
        time.sleep(RETRY_DELAY_S)
