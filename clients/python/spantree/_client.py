import csv
import io
import json
import os
import pathlib
import threading
from collections.abc import Iterable, Iterator, Sequence
from decimal import Decimal
from typing import Any
from urllib.parse import quote, urlencode

from . import _model as model
from ._errors import SpantreeError, WriteError
from ._sessions import SessionPool
from ._tables import Columns, EncodedUpdates
from ._transport import RetryableError, RetryState, Transport
from ._values import Answer, convert_id, convert_site, decode_csv_site, decode_site, make_decoder

Query = model.TotalQuery | model.InTreeQuery | model.PathMaxQuery

_MAX_ROWS_PER_REQUEST = 100_000
_MAX_LINKS_PER_QUERY = 10_000
_MIN_BULK_ROW_COUNT = 1_000_000
# Requests fail while the forest is rebuilt after a bulk run.
_BULK_TIMEOUT_S = 600.0


class Client:
    """A cluster's client, with automatic sessions, retries and failover. Threads may share it.

    A method raises ValueError for an invalid argument, before it has applied any update, and
    SpantreeError if the cluster refuses the request or fails for `timeout_s`.

    Args:
        endpoints: URLs of nodes, as a sequence or comma-separated. Default: $SPANTREE_ENDPOINTS,
            else http://127.0.0.1:8000.
        token: The bearer token. Default: the content of `token_file`, else $SPANTREE_TOKEN.
        ca_file: The certificate authority of https endpoints. Default: $SPANTREE_CA_FILE.
        linearizable: Every read includes all acknowledged writes of other clients. By default only
            the first does, and later ones are at the version floor or above.
        site_names: Answers have the names of named sites instead of their ids.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        token_file: str | os.PathLike[str] | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_s: float = 60.0,
        linearizable: bool = False,
        site_names: bool = True,
    ) -> None:
        if endpoints is None:
            endpoints = os.environ.get("SPANTREE_ENDPOINTS", "http://127.0.0.1:8000")
        if token is None:
            token = (
                pathlib.Path(token_file).read_text()
                if token_file
                else os.environ.get("SPANTREE_TOKEN")
            )
        self._transport = Transport(
            endpoints.split(",") if isinstance(endpoints, str) else endpoints,
            token and token.strip(),
            os.fspath(ca_file) if ca_file else os.environ.get("SPANTREE_CA_FILE"),
        )
        self._sessions = SessionPool(self._transport)
        self._timeout_s = timeout_s
        self._is_linearizable = linearizable
        self._names_flag = "true" if site_names else "false"
        self._version_floor: int | None = None
        self._floor_lock = threading.Lock()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close_connections()

    @property
    def version_floor(self) -> int | None:
        """The highest version that this client has written or read. No later answer is older."""
        return self._version_floor

    def put_links(
        self,
        links: Iterable[Any],
        *,
        columns: Columns | None = None,
        first_link_id: int | None = None,
        replace: bool = False,
    ) -> model.WriteResult:
        """Stores a graph: tuples, mappings, a pandas DataFrame or a NetworkX graph.

        A tuple is (link_id, site_a, site_b, cost) or (site_a, site_b, cost). `columns` maps a field
        to its title, as in {"cost": "Length km"}. Links without ids are numbered from
        `first_link_id`; if such an id is in use, that is an error unless `replace` is set.
        """
        first_id = 1 if first_link_id is None else convert_id("first_link_id", first_link_id)
        updates = EncodedUpdates(links, columns or {}, first_id)
        if first_link_id is not None and updates.numbered_count < len(updates.objects):
            raise ValueError(
                "the links have ids; omit first_link_id, or pass columns={'link_id': None}"
            )
        if updates.numbered_count and not replace:
            self._check_unused_ids(range(first_id, first_id + updates.numbered_count))
        row_count = len(updates.objects)
        if row_count < _MIN_BULK_ROW_COUNT or row_count < self.get_total().site_count:
            return self._write_updates(updates, is_bulk=False)
        result = self._write_updates(updates, is_bulk=True)
        target = f"/v1/tree?min_version={result.version}"
        self._transport.send_request(target, None, RetryState(_BULK_TIMEOUT_S))
        return result

    def apply_updates(
        self, updates: Iterable[Any], *, columns: Columns | None = None
    ) -> model.WriteResult:
        """Applies Put, Delete and Reprice objects, or rows or a DataFrame with an op field.

        They apply in order and exactly once, and each 100,000 atomically. Raises WriteError.
        """
        return self._write_updates(EncodedUpdates(updates, columns or {}, None), is_bulk=False)

    def find_no_ops(self, result: model.WriteResult) -> list[int]:
        """Returns the indices of a recent write's deletes and reprices of absent links."""
        indices, first_index = [], 0
        for versions in result.version_ranges:
            response = self._fetch_json(
                f"/v1/no-ops?first_version={versions[0]}&version={versions[-1]}"
            )
            indices += [
                first_index + versions.index(version) for version in response["no_op_versions"]
            ]
            first_index += len(versions)
        return indices

    def get_total(self) -> model.Total:
        return self._read_answer(model.Total, "/v1/tree")

    def is_in_tree(self, link_id: int) -> model.InTree:
        return self._read_answer(model.InTree, f"/v1/tree/links/{convert_id('link_id', link_id)}")

    def get_path_max(self, site_a: model.Site, site_b: model.Site) -> model.PathMax:
        """Returns the most expensive link on the tree path."""
        sites = _convert_sites(site_a, site_b)
        return self._read_answer(
            model.PathMax, "/v1/tree/path-max", names=self._names_flag, **sites
        )

    def get_path(self, site_a: model.Site, site_b: model.Site) -> model.Path:
        sites = _convert_sites(site_a, site_b)
        return self._read_answer(model.Path, "/v1/tree/path", names=self._names_flag, **sites)

    def get_link(self, link_id: int) -> model.LinkDetails:
        path = f"/v1/links/{convert_id('link_id', link_id)}"
        return self._read_answer(model.LinkDetails, path, names=self._names_flag)

    def get_tolerance(self, link_id: int) -> model.Tolerance:
        path = f"/v1/links/{convert_id('link_id', link_id)}/tolerance"
        return self._read_answer(model.Tolerance, path, names=self._names_flag)

    def get_tolerances(self, link_ids: Iterable[int]) -> list[model.Tolerance]:
        """Answers for up to 1,000 links at one version."""
        links = [{"link_id": convert_id("link_id", link_id)} for link_id in link_ids]
        target = self._format_read_target(
            "/v1/link-queries", tolerance="true", names=self._names_flag
        )
        response = self._fetch_json(target, {"links": links})
        self._raise_floor(response["version"])
        return list(map(make_decoder(model.Tolerance), response["results"]))

    def run_queries(
        self, queries: Iterable[Query]
    ) -> list[model.Total | model.InTree | model.PathMax]:
        """Answers up to 100,000 queries at one version."""
        objects = list(map(_encode_query, queries))
        target = self._format_read_target("/v1/queries", names=self._names_flag)
        response = self._fetch_json(target, {"queries": objects})
        self._raise_floor(response["version"])
        answer_types = {"total": model.Total, "in_tree": model.InTree, "path_max": model.PathMax}
        decoders: dict[object, Any] = {
            name: make_decoder(value) for name, value in answer_types.items()
        }
        return [
            decoders[query["type"]](result) for query, result in zip(objects, response["results"])
        ]

    def export_tree(self) -> model.Tree:
        target = self._format_read_target("/v1/tree/links", names=self._names_flag)
        headers, body = self._transport.send_request(target, None, RetryState(self._timeout_s))
        rows = csv.reader(io.TextIOWrapper(io.BytesIO(body), "utf-8", newline=""))
        next(rows)
        links = [
            model.Link(
                int(link_id), decode_csv_site(site_a), decode_csv_site(site_b), Decimal(cost)
            )
            for link_id, site_a, site_b, cost in rows
        ]
        tree = model.Tree(int(headers["Spantree-Version"]), links)
        self._raise_floor(tree.version)
        return tree

    def watch_tree(self, from_version: int | None = None) -> Iterator[model.TreeChange]:
        """Yields every change after `from_version`, or after this call, across node failures.

        Raises SpantreeError with the code history_truncated if the reader falls too far behind.
        """
        version = self.get_total().version if from_version is None else from_version
        return self._iterate_changes(convert_id("from_version", version))

    def get_status(self) -> dict[str, Any]:
        return dict(self._fetch_json("/v1/status"))

    def _iterate_changes(self, version: int) -> Iterator[model.TreeChange]:
        decode_change = make_decoder(model.TreeChange)
        state = RetryState(self._timeout_s)
        while True:
            target = f"/v1/watch?from_version={version}&heartbeat=true&names={self._names_flag}"
            try:
                with self._transport.open_response(target, None, state) as response:
                    while (line := response.readline()).endswith(b"\n"):
                        message = json.loads(line) if line.strip() else {}
                        if error := message.get("error"):
                            is_final = error["code"] == "history_truncated"
                            raise (SpantreeError if is_final else RetryableError)(
                                error["code"], error["message"]
                            )
                        state.reset_failures()
                        if message:
                            self._raise_floor(version := message["version"])
                            yield decode_change(message)
                    raise RetryableError("unavailable", "the node has ended the watch")
            except RetryableError as failure:
                self._transport.wait_before_retry(state, failure)

    def _check_unused_ids(self, link_ids: range) -> None:
        # A linearizable read omits the rows of an open bulk run, and the status may be stale.
        version = max(self._fetch_json("/v1/tree")["version"], self.get_status()["version"])
        for start in range(0, len(link_ids) if version > 0 else 0, _MAX_LINKS_PER_QUERY):
            queries = [{"link_id": link_id} for link_id in link_ids[start:][:_MAX_LINKS_PER_QUERY]]
            response = self._fetch_json(
                f"/v1/link-queries?min_version={version}", {"links": queries}
            )
            if links := [result["link"] for result in response["results"] if result["link"]]:
                raise ValueError(
                    f"numbering from first_link_id={link_ids.start} would replace the stored link "
                    f"{links[0]['link_id']}; pass another first_link_id, or replace=True"
                )

    def _write_updates(self, updates: EncodedUpdates, is_bulk: bool) -> model.WriteResult:
        names = [text for text in updates.site_texts if isinstance(decode_site(text), str)]
        timeout_s = max(self._timeout_s, _BULK_TIMEOUT_S if is_bulk else 0)
        ranges: list[range] = []
        stored_count = 0
        rows: list[str] = []
        try:
            # Otherwise an invalid name would be refused only with its request.
            if names and len(updates.objects) > _MAX_ROWS_PER_REQUEST:
                self._fetch_json("/v1/sites/add", {"sites": [{"name": name} for name in names]})
            while rows := updates.objects[stored_count : stored_count + _MAX_ROWS_PER_REQUEST]:
                is_last = stored_count + len(rows) == len(updates.objects)
                bulk_flag = ("last" if is_last else "true") if is_bulk else "false"
                body = f'{{"updates":[{",".join(rows)}]}}'.encode()
                ranges.append(
                    self._sessions.send_write(f"names=true&bulk={bulk_flag}", body, timeout_s)
                )
                self._raise_floor(ranges[-1][-1])
                stored_count += len(rows)
        except SpantreeError as error:
            unknown_count = len(rows) if error.code == "outcome_unknown" else 0
            raise WriteError(error.code, error.message, stored_count, unknown_count) from None
        return model.WriteResult(ranges)

    def _format_read_target(self, path: str, **parameters: object) -> str:
        if self._version_floor is not None and not self._is_linearizable:
            parameters["min_version"] = self._version_floor
        return f"{path}?{urlencode(parameters, quote_via=quote)}"

    def _read_answer(self, answer_type: type[Answer], path: str, **parameters: object) -> Answer:
        response = self._fetch_json(self._format_read_target(path, **parameters))
        self._raise_floor(response["version"])
        return make_decoder(answer_type)(response)

    def _fetch_json(self, target: str, request: object = None) -> Any:
        body = None if request is None else json.dumps(request, ensure_ascii=False).encode()
        return json.loads(
            self._transport.send_request(target, body, RetryState(self._timeout_s))[1]
        )

    def _raise_floor(self, version: int) -> None:
        with self._floor_lock:
            self._version_floor = max(version, self._version_floor or 0)


def _convert_sites(site_a: model.Site, site_b: model.Site) -> dict[str, object]:
    return {"site_a": convert_site("site_a", site_a), "site_b": convert_site("site_b", site_b)}


def _encode_query(query: Query) -> dict[str, object]:
    if isinstance(query, model.InTreeQuery):
        return {"type": "in_tree", "link_id": convert_id("link_id", query.link_id)}
    if isinstance(query, model.PathMaxQuery):
        return {"type": "path_max", **_convert_sites(*query)}
    if isinstance(query, model.TotalQuery):
        return {"type": "total"}
    raise ValueError(f"{query!r} is not a TotalQuery, an InTreeQuery or a PathMaxQuery")
