"""Reads whose versions never decrease. Thread-safe."""

import csv
import http.client
import io
import itertools
import json
import math
import threading
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from decimal import Decimal
from typing import Any, NamedTuple
from urllib.parse import quote, urlencode

from . import _model as model
from ._errors import LostVersionError, Retention, RetryableError, SpantreeError
from ._process import ProcessLocal, get_process_key, release_lock_on_error
from ._transport import MAX_BODY_BYTES, MIN_ATTEMPT_TIMEOUT_S, Request, RetryState, Transport
from ._updates import EncodedUpdates, encode_updates_body, get_max_body_bytes
from ._values import (
    convert_id,
    convert_site,
    decode_csv_site,
    decode_site,
    encode_json,
    make_decoder,
    replace_site_names,
)

EncodedQuery = dict[str, Any]
# Converts the headers and the body of a response to the headers, its version and its content.
ParseResponse = Callable[[Any, bytes], tuple[Any, int, Any]]

# A recovery skips 4 million versions per second since the previous one.
_MIN_VERSION_GAP = 1_000_000
_RETENTION_TIMEOUT_S = 2.0
LINK_COUNT_HEADER = "Spantree-Link-Count"

_ANSWER_DECODERS: dict[str, Callable[[Any], model.QueryAnswer]] = {
    "total": make_decoder(model.Total),
    "in_tree": make_decoder(model.InTree),
    "path_max": make_decoder(model.PathMax),
}


class Generation(NamedTuple):
    """Only within one generation does a version include the updates of all lower ones."""

    cluster_id: str | None = None
    generation_id: str | None = None


class SnapshotKey(NamedTuple):
    version: int
    cluster_id: str | None = None  # If set, no other cluster may answer.


@dataclass(frozen=True)
class ReadOptions:
    min_version: int | None = None
    consistency: model.Consistency | None = None  # None selects the client's default.
    snapshot: SnapshotKey | None = None  # It alone answers, whatever the version floor is.

    def __post_init__(self) -> None:
        if self.consistency not in (None, "linearizable", "local"):
            raise ValueError(f"consistency {self.consistency!r} is not 'linearizable' or 'local'")


def make_local_total_request(min_version: int) -> Request:
    """The request fails with history_truncated if `min_version` is lost."""
    target = f"/v1/tree?consistency=local&min_version={min_version}"
    return Request("GET", target, may_be_stale=True)


def _make_read_request(
    path: str, parameters: dict[str, object], body: bytes | None, may_be_stale: bool
) -> Request:
    target = f"{path}?{urlencode(parameters, quote_via=quote)}"
    return Request("POST" if body else "GET", target, body, may_be_stale)


def convert_sites(site_a: model.Site, site_b: model.Site) -> dict[str, Any]:
    return {"site_a": convert_site("site_a", site_a), "site_b": convert_site("site_b", site_b)}


def encode_query(query: model.Query) -> EncodedQuery:
    if isinstance(query, model.InTreeQuery):
        return {"type": "in_tree", "link_id": convert_id("link_id", query.link_id)}
    if isinstance(query, model.PathMaxQuery):
        return {"type": "path_max", **convert_sites(*query)}
    if isinstance(query, model.TotalQuery):
        return {"type": "total"}
    raise ValueError(f"{query!r} is not a TotalQuery, an InTreeQuery or a PathMaxQuery")


def _parse_json_response(headers: Any, body: bytes) -> tuple[Any, int, Any]:
    response = json.loads(body)
    return headers, response["version"], response


def get_export_row_count(headers: Any, count_header: str = LINK_COUNT_HEADER) -> int:
    if count_header not in headers:
        raise SpantreeError(
            "internal",
            f"the export has no {count_header} header, so it may be incomplete; upgrade the "
            "nodes first, or let the proxy forward that header",
        )
    return int(headers[count_header])


def _parse_export_response(headers: Any, body: bytes) -> tuple[Any, int, bytes]:
    # A proxy may turn a reset into an orderly end. No name contains a line feed.
    if body.count(b"\n") != 1 + get_export_row_count(headers):
        raise http.client.IncompleteRead(body)
    return headers, int(headers["Spantree-Version"]), body


def _parse_watch_line(line: bytes) -> Any:
    """Returns an empty dictionary for a heartbeat."""
    message = json.loads(line) if line.strip() else {}
    if error := message.get("error"):
        error_type = SpantreeError if error["code"] == "history_truncated" else RetryableError
        raise error_type(error["code"], error["message"])
    return message


def check_snapshot_cluster(snapshot: SnapshotKey, headers: Any) -> None:
    cluster_id = headers["Spantree-Cluster-Id"]
    if cluster_id and snapshot.cluster_id not in (None, cluster_id):
        raise SpantreeError(
            "snapshot_expired",
            f"the snapshot is of the cluster with id {snapshot.cluster_id}, but the endpoint now "
            f"belongs to cluster {cluster_id}",
        )


def _make_replaced_cluster_error(version: int, former_id: str, cluster_id: str) -> SpantreeError:
    return SpantreeError(
        "history_truncated",
        f"version {version} is of the cluster with id {former_id}, but an endpoint now belongs to "
        f"cluster {cluster_id}, which is not known to be restored from it; create a new client, "
        "and repeat the missing writes",
    )


class Reader:
    def __init__(
        self, transport: Transport, timeout_s: float, is_linearizable: bool, has_site_names: bool
    ) -> None:
        self.version_floor: int | None = None
        self.names_flag = "true" if has_site_names else "false"
        self._lock = ProcessLocal(threading.RLock)
        self._staged_version = 0  # The floor omits it until its bulk run has ended.
        # The last one that is known to have every update up to both versions.
        self._generation = Generation()
        # The floor before each jump that may be the gap of a recovery.
        self._unverified_floors: set[int] = set()
        self._transport = transport
        self._timeout_s = timeout_s
        self._is_linearizable = is_linearizable

    @release_lock_on_error
    def raise_floor(self, version: int) -> None:
        with self._lock.get_value():
            floor = self.version_floor or 0
            # Another thread may have raised the floor beyond the gap first.
            if min(floor, version) and abs(version - floor) >= _MIN_VERSION_GAP:
                self._unverified_floors.add(min(floor, version))
            self.version_floor = max(version, floor)

    @release_lock_on_error
    def record_staged_version(self, version: int) -> None:
        with self._lock.get_value():
            self._staged_version = max(self._staged_version, version)

    def record_version_gaps(self, version_ranges: list[range]) -> bool:
        """Passes the gaps between one call's requests to check_version_gap. True if any exist."""
        versions = {
            previous[-1]
            for previous, current in itertools.pairwise(version_ranges)
            if current[-1] >= previous[-1] + _MIN_VERSION_GAP
        }
        self._unverified_floors.update(versions)
        return bool(versions)

    def check_lost_version(self, version: int, timeout_s: float) -> None:
        """Raises LostVersionError if `version` is found to be lost, and no other error."""
        request = make_local_total_request(version)
        try:
            self._transport.send_request(request, RetryState(timeout_s))
        except SpantreeError as error:
            if error.code == "history_truncated":
                self._unverified_floors.add(version)
                raise LostVersionError(error.code, error.message) from None

    def check_retention(self, version: int) -> Retention:
        """Returns whether the cluster still has `version`, which is acknowledged or staged."""

        def fetch_version(request: Request) -> int:
            state = RetryState(min(self._timeout_s, _RETENTION_TIMEOUT_S))
            headers, current_version, _ = self._transport.fetch_response(
                request, state, _parse_json_response
            )
            cluster_id = headers["Spantree-Cluster-Id"]
            if cluster_id and self._generation.cluster_id not in (None, cluster_id):
                raise SpantreeError("history_truncated", f"the cluster id is now {cluster_id}")
            return current_version

        try:
            if fetch_version(Request("GET", "/v1/status")) < version:
                return "unknown"
            # Linearizable, because a node that a recovery has excluded may still have a lost
            # version. A stored version above the visible one is in an open bulk run.
            if fetch_version(Request("GET", "/v1/tree")) >= version:
                fetch_version(make_local_total_request(version))
        except SpantreeError as error:
            return "lost" if error.code == "history_truncated" else "unknown"
        return "retained"

    def check_version_gap(self) -> None:
        """Raises history_truncated if the floor has jumped out of a range of lost versions."""
        for floor in self._unverified_floors.copy():
            self.await_version(floor)
            self._unverified_floors.discard(floor)

    def check_cluster(self, headers: Any) -> None:
        """Raises history_truncated if the sender of `headers` may lack a version of this client.

        It precedes every use of a response's version, and the first write of each session. A higher
        version proves nothing after a restore, a recovery or in an unrelated cluster.
        """
        generation = Generation(headers["Spantree-Cluster-Id"], headers["Spantree-Generation-Id"])
        cluster_id, former_id = generation.cluster_id, self._generation.cluster_id
        if not cluster_id or generation == self._generation:
            return
        if version := max(self.version_floor or 0, self._staged_version):
            if former_id and former_id != cluster_id:
                self._check_origin(version, former_id, cluster_id)
            if self.await_version(version)["Spantree-Cluster-Id"] != cluster_id:
                raise _make_replaced_cluster_error(version, former_id or "unknown", cluster_id)
        self._generation = generation

    def _check_origin(self, version: int, former_id: str, cluster_id: str) -> None:
        status = self.fetch_json("/v1/status?detail=node")
        if status["version"] == 0:  # Its restore may be about to start.
            self.await_version(version)
            status = self.fetch_json("/v1/status?detail=node")
        if status.get("origin_cluster_id") != former_id:
            raise _make_replaced_cluster_error(version, former_id, cluster_id)

    def fetch_json(self, target: str, content: object = None, may_be_stale: bool = False) -> Any:
        """Sends a request that neither uses nor raises the version floor."""
        body = None if content is None else encode_json(content).encode()
        request = Request("POST" if body else "GET", target, body, may_be_stale)
        return self._transport.send_request(request, RetryState(self._timeout_s))

    def accepts_names(self, names: Sequence[str], literal_names: bool) -> bool:
        """Returns whether all `names` are literal or stored.

        A query refuses a name that is not stored. Its node needs the log's majority only for a name
        that it does not know, so a local query is never wrong about a name.
        """
        if literal_names:
            return True
        queries = [encode_query(model.PathMaxQuery(name, name)) for name in names]
        try:
            self.fetch_json(
                "/v1/queries?consistency=local", {"queries": queries}, may_be_stale=True
            )
        except SpantreeError as error:
            if error.code != "invalid_argument":
                raise
            return False
        return True

    def make_retry_state(self, max_timeout_s: float = math.inf) -> RetryState:
        return RetryState(min(self._timeout_s, max_timeout_s))

    def send_request(
        self, method: str, target: str, state: RetryState | None = None
    ) -> tuple[Any, Any]:
        """Returns the headers and the JSON. It neither uses nor raises the version floor."""
        return self._transport.fetch_response(
            Request(method, target, b"" if method == "POST" else None),
            state or self.make_retry_state(),
            lambda headers, body: (headers, json.loads(body)),
        )

    def read_json(
        self,
        path: str,
        options: ReadOptions = ReadOptions(),
        body: bytes | None = None,
        **parameters: object,
    ) -> Any:
        return self.send_read(path, parameters, body, options, _parse_json_response)[1]

    def encode_with_site_ids(
        self,
        rows: list[dict[str, Any]],
        encode_rows: Callable[[list[dict[str, Any]]], bytes],
        max_bytes: int,
    ) -> bytes:
        """For a body whose names exceed `max_bytes`. The names that one node knows may suffice."""
        try:
            sites = self.fetch_json("/v1/sites?consistency=local", may_be_stale=True)["sites"]
        except SpantreeError as error:
            if error.code != "invalid_argument":  # Release 0.2.0 lacks the parameter.
                raise
        else:
            body = encode_rows(replace_site_names(rows, sites, is_complete=False))
            if len(body) <= max_bytes:
                return body
        return encode_rows(replace_site_names(rows, self.fetch_json("/v1/sites")["sites"]))

    def run_queries(
        self, queries: list[EncodedQuery], options: ReadOptions = ReadOptions()
    ) -> list[model.QueryAnswer]:
        def encode_rows(rows: list[EncodedQuery]) -> bytes:
            return encode_json({"queries": rows}).encode()

        if len(body := encode_rows(queries)) > MAX_BODY_BYTES:
            body = self.encode_with_site_ids(queries, encode_rows, MAX_BODY_BYTES)
        response = self.read_json("/v1/queries", options, body, names=self.names_flag)
        return [
            _ANSWER_DECODERS[query["type"]](result)
            for query, result in zip(queries, response["results"], strict=True)
        ]

    def run_what_if(
        self, scenario: EncodedUpdates, literal_names: bool, options: ReadOptions
    ) -> model.WhatIf:
        body = encode_updates_body(scenario.objects)
        if len(body) > (max_bytes := get_max_body_bytes(len(scenario.objects))):
            body = self.encode_with_site_ids(
                json.loads(body)["updates"],
                lambda rows: encode_json({"updates": rows}).encode(),
                max_bytes,
            )
        has_names = any(isinstance(decode_site(text), str) for text in scenario.site_texts)
        response = self.read_json(
            "/v1/what-if",
            options,
            body,
            names="true" if has_names else self.names_flag,
            literal_names=encode_json(bool(literal_names)),
        )
        return make_decoder(model.WhatIf)(response)

    def export_tree(self, options: ReadOptions, **parameters: object) -> model.Tree:
        parameters["names"] = self.names_flag
        version, body = self.send_read(
            "/v1/tree/links", parameters, None, options, _parse_export_response
        )
        rows = csv.reader(io.TextIOWrapper(io.BytesIO(body), "utf-8", newline=""))
        next(rows)
        links = [
            model.Link(
                int(link_id), decode_csv_site(site_a), decode_csv_site(site_b), Decimal(cost)
            )
            for link_id, site_a, site_b, cost in rows
        ]
        return model.Tree(version, links)

    def watch_tree(
        self, from_version: int | None, options: ReadOptions
    ) -> Iterator[model.TreeChange]:
        if from_version is None:
            return self._iterate_changes(
                self.read_json("/v1/tree", options)["version"], self._generation.cluster_id
            )
        # A version up to the floor, such as an export's, belongs to the cluster that was last used.
        version = convert_id("from_version", from_version)
        is_known = 0 < version <= (self.version_floor or 0)
        return self._iterate_changes(version, self._generation.cluster_id if is_known else None)

    def _iterate_changes(self, version: int, cluster_id: str | None) -> Iterator[model.TreeChange]:
        decode_change = make_decoder(model.TreeChange)
        # An idle feed sends its header and its heartbeats only every 0.5 s.
        state = RetryState(max(self._timeout_s, MIN_ATTEMPT_TIMEOUT_S))
        while True:
            target = f"/v1/watch?from_version={version}&heartbeat=true&names={self.names_flag}"
            request = Request("GET", target, may_be_stale=True)
            process_key = get_process_key()
            try:
                with self._transport.open_response(request, state) as response:
                    response_id = response.headers["Spantree-Cluster-Id"]
                    cluster_id = cluster_id or response_id
                    if response_id and response_id != cluster_id:
                        raise SpantreeError(
                            "history_truncated",
                            f"the watch began in the cluster with id {cluster_id}, but the "
                            f"endpoint now belongs to cluster {response_id}; export its tree and "
                            "watch again",
                        )
                    # A forked child resumes on a connection of its own.
                    while process_key == get_process_key():
                        if not (line := response.readline()).endswith(b"\n"):
                            raise RetryableError("unavailable", "the node has ended the watch")
                        if message := _parse_watch_line(line):
                            self.check_cluster(response.headers)
                            self.raise_floor(version := message["version"])
                            self.check_version_gap()
                            yield decode_change(message)
                        state.restart_timeout()
            except RetryableError as failure:
                self._transport.wait_before_retry(state, failure)

    def await_version(self, version: int, timeout_s: float | None = None) -> Any:
        """Returns the headers of a node that has `version`, or raises history_truncated."""
        state = RetryState(self._timeout_s if timeout_s is None else timeout_s)
        request = make_local_total_request(version)
        return self._transport.fetch_response(request, state, _parse_json_response)[0]

    def list_no_op_versions(self, versions: range) -> list[int]:
        target = f"/v1/no-ops?first_version={versions[0]}&version={versions[-1]}"
        headers, _, response = self._transport.fetch_response(
            Request("GET", target, may_be_stale=True),
            RetryState(self._timeout_s),
            _parse_json_response,
        )
        self.check_cluster(headers)
        return list(response["no_op_versions"])

    def send_read(
        self,
        path: str,
        parameters: dict[str, object],
        body: bytes | None,
        options: ReadOptions,
        parse_response: ParseResponse,
    ) -> tuple[int, Any]:
        def fetch_answer(request: Request, state: RetryState) -> tuple[Any, int, Any]:
            return self._transport.fetch_response(request, state, parse_response)

        return self.read_above_floor(path, parameters, body, options, fetch_answer)

    def read_above_floor(
        self,
        path: str,
        parameters: dict[str, object],
        body: bytes | None,
        options: ReadOptions,
        fetch_answer: Callable[[Request, RetryState], tuple[Any, int, Any]],
    ) -> tuple[int, Any]:
        """`fetch_answer` returns the headers, the version and the content of a response."""
        floor = self.version_floor
        if options.min_version is not None:
            # The node must see the caller's value, which may be lost although the floor is not.
            parameters["min_version"] = min_version = convert_id("min_version", options.min_version)
            floor = max(min_version, floor or 0)
        state = RetryState(self._timeout_s)
        if options.snapshot:
            parameters["at_version"] = options.snapshot.version
            request = _make_read_request(path, parameters, body, may_be_stale=True)
            headers, version, content = fetch_answer(request, state)
            check_snapshot_cluster(options.snapshot, headers)
            return version, content
        if options.consistency is not None:
            is_local = options.consistency == "local"
        else:
            is_local = not self._is_linearizable and floor is not None
        while True:
            if is_local:
                parameters["consistency"] = "local"
                parameters.setdefault("min_version", floor or 0)
            request = _make_read_request(path, parameters, body, may_be_stale=is_local)
            headers, version, content = fetch_answer(request, state)
            self.check_cluster(headers)
            if version >= (floor or 0):
                self.raise_floor(version)
                self.check_version_gap()
                return version, content
            if parameters.get("min_version") == floor:
                message = f"the answer has version {version}, below min_version {floor}"
                raise SpantreeError("internal", message)
            # min_version was lower, or a linearizable read omits the rows of an open bulk run.
            # The floor exceeds this answer's version, so a local read at it loses no guarantee.
            parameters["min_version"], is_local = floor, True
