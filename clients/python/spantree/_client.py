import functools
import os
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from . import _model as model
from ._batching import BatchReader, BatchWriter, WriteOrder
from ._credentials import Credentials
from ._endpoint import parse_url
from ._link_stream import LinkStream, encode_sites, open_stream
from ._model import Consistency
from ._reader import Reader, ReadOptions
from ._snapshot import Snapshot, create_snapshot, diff_trees, list_snapshots, open_snapshot
from ._source_writer import SourceWriter, decode_source, format_source_path
from ._sources import Columns
from ._text_checks import NameCheck
from ._transport import Transport
from ._tree_reads import TreeReads, encode_link_ids
from ._updates import EncodedUpdates
from ._values import convert_id, encode_json, make_decoder
from ._writer import Writer, check_unused_ids


def _encode_graph(
    links: Iterable[Any],
    columns: Columns | None,
    first_link_id: int | None,
    replace: bool,
    is_atomic: bool,
    accepts_name: NameCheck,
) -> tuple[EncodedUpdates, range]:
    """Returns the puts, and those of their link ids that must not be in use."""
    first_id = 1 if first_link_id is None else convert_id("first_link_id", first_link_id)
    updates = EncodedUpdates(links, columns or {}, first_id, is_atomic, accepts_name)
    if first_link_id is not None and updates.numbered_count < len(updates.objects):
        raise ValueError(
            "the links have ids; omit first_link_id, or pass columns={'link_id': None}"
        )
    return updates, range(first_id, first_id + (0 if replace else updates.numbered_count))


class Client(TreeReads):
    """A cluster's client, with automatic sessions, retries and failover.

    Threads may share it. A forked or unpickled copy has its own connections and sessions.

    A method raises ValueError for an invalid argument, before it has applied any update, and
    SpantreeError if the cluster refuses the request or fails for `timeout_s`.

    A read's answer is at its `min_version` or later, and at the version floor or later. With
    consistency="local" one replica answers, also in a partition, and may omit others' writes.

    Args:
        endpoints: URLs of nodes, as a sequence or comma-separated. Default: $SPANTREE_ENDPOINTS,
            else http://127.0.0.1:8000.
        token: The bearer token. Default: the content of `token_file`, else $SPANTREE_TOKEN.
        ca_file: The certificate authority of https endpoints. Default: $SPANTREE_CA_FILE.
        linearizable: Every read includes all acknowledged writes of other clients. Otherwise reads
            are local by default, once there is a version floor.
        min_version: The initial version floor, such as another process's `version_floor`.
        discover_nodes: Also use the cluster's other nodes, unless the endpoints are proxies.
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
        linearizable: bool = True,
        min_version: int | None = None,
        discover_nodes: bool = True,
        site_names: bool = True,
    ) -> None:
        if endpoints is None:
            endpoints = os.environ.get("SPANTREE_ENDPOINTS", "http://127.0.0.1:8000")
        ca_file = os.fspath(ca_file) if ca_file else os.environ.get("SPANTREE_CA_FILE")
        urls = [
            parse_url(endpoint.strip(), "https" if ca_file else "http")
            for endpoint in (endpoints.split(",") if isinstance(endpoints, str) else endpoints)
        ]
        uses_tls = any(url.scheme == "https" for url in urls)
        token_file = os.fspath(token_file) if token_file else None
        credentials = Credentials(token, token_file, ca_file, uses_tls)
        self._transport = transport = Transport(urls, credentials, discover_nodes)
        self._reader = Reader(transport, timeout_s, linearizable, site_names)
        self._writer = Writer(transport, timeout_s, self._reader)
        self._write_order = WriteOrder()
        if min_version is not None:
            self._reader.raise_floor(convert_id("min_version", min_version))

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes this process's idle sessions and connections. A later call opens new ones."""
        self._writer.release_resources()

    @property
    def version_floor(self) -> int | None:
        """The highest version that this client has written or read.

        No later answer is older, except that of a snapshot.
        """
        return self._reader.version_floor

    def put_links(
        self,
        links: Iterable[Any],
        *,
        columns: Columns | None = None,
        first_link_id: int | None = None,
        replace: bool = False,
        literal_names: bool = False,
        atomic: bool = False,
    ) -> model.WriteResult:
        """Stores a graph: tuples, mappings, a pandas DataFrame or a NetworkX graph.

        A tuple is (link_id, site_a, site_b, cost) or (site_a, site_b, cost). `columns` maps a field
        to its title, as in {"cost": "Length km"}. Links without ids are numbered from
        `first_link_id`; if such an id is in use, that is an error unless `replace` is set.
        `literal_names` accepts new site names that resemble a missing value or an id, such as NA.
        `atomic` is as for apply_updates.
        """
        accepts_name = self._writer.make_name_check(literal_names)
        updates, unused_ids = _encode_graph(
            links, columns, first_link_id, replace, atomic, accepts_name
        )
        self._write_order.select_queue(None)
        return self._writer.write_graph(updates, unused_ids, literal_names)

    def apply_updates(
        self,
        updates: Iterable[Any],
        *,
        columns: Columns | None = None,
        literal_names: bool = False,
        atomic: bool = False,
    ) -> model.WriteResult:
        """Applies Put, Delete and Reprice objects, or rows or a DataFrame with an op field.

        They apply in order and exactly once, and a call of up to 100,000 atomically. With `atomic`,
        up to 1,000,000 are stored as one request, or none. Raises WriteError.
        """
        accepts_name = self._writer.make_name_check(literal_names)
        encoded = EncodedUpdates(updates, columns or {}, None, atomic, accepts_name)
        self._write_order.select_queue(None)
        return self._writer.write_rows(
            encoded.objects, literal_names, encoded.site_texts, is_atomic=atomic
        )

    def run_what_if(
        self,
        updates: Iterable[Any],
        *,
        columns: Columns | None = None,
        first_link_id: int | None = None,
        replace: bool = False,
        literal_names: bool = False,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> model.WhatIf:
        """Returns the effect that up to 1,000,000 updates would have, and stores nothing.

        `updates` is an input of apply_updates or, with `first_link_id`, a graph without link ids
        as for put_links.
        """
        options = ReadOptions(min_version, consistency)
        accepts_name = functools.partial(self._reader.accepts_names, literal_names=literal_names)
        if first_link_id is None:
            scenario = EncodedUpdates(
                updates, columns or {}, None, is_atomic=True, accepts_name=accepts_name
            )
            unused_ids = range(0)
        else:
            scenario, unused_ids = _encode_graph(
                updates, columns, first_link_id, replace, is_atomic=True, accepts_name=accepts_name
            )
        if not scenario.objects:
            raise ValueError("updates is empty; expected at least one row")

        def fetch_links(request: dict[str, Any], is_first: bool) -> Any:
            body = encode_json(request).encode()
            return self._reader.read_json("/v1/link-queries", options, body)

        check_unused_ids(unused_ids, fetch_links)
        return self._reader.run_what_if(scenario, literal_names, options)

    def open_source(self, name: str, *, literal_names: bool = False) -> SourceWriter:
        """Returns the writer of a feed, with its stored offset, and fences the previous writer."""
        return SourceWriter(self._writer, self._write_order, name, literal_names)

    def list_sources(self) -> list[model.Source]:
        """Linearizable, and fences no writer."""
        return list(map(decode_source, self._reader.fetch_json("/v1/sources")["sources"]))

    def delete_source(self, name: str) -> None:
        """Fences the source's writer and removes its offset. Its links stay."""
        self._writer.delete_source(format_source_path(name))

    def find_no_ops(self, result: model.WriteResult) -> list[int]:
        """Returns the indices of a recent write's deletes and reprices of absent links."""
        indices, first_index = [], 0
        for versions in result.version_ranges:
            no_op_versions = self._reader.list_no_op_versions(versions)
            indices += [first_index + versions.index(version) for version in no_op_versions]
            first_index += len(versions)
        return indices

    def create_batch_writer(self, *, literal_names: bool = False) -> BatchWriter:
        """Returns a writer that combines single updates into requests."""
        return BatchWriter(self._writer, self._write_order, literal_names)

    def create_batch_reader(self) -> BatchReader:
        """Returns a reader that combines single queries into requests."""
        return BatchReader(self._reader.run_queries)

    def get_link(
        self,
        link_id: int,
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> model.LinkDetails:
        path = f"/v1/links/{convert_id('link_id', link_id)}"
        return self._read_links(model.LinkDetails, path, ReadOptions(min_version, consistency))

    def get_tolerance(
        self,
        link_id: int,
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> model.Tolerance:
        path = f"/v1/links/{convert_id('link_id', link_id)}/tolerance"
        return self._read_links(model.Tolerance, path, ReadOptions(min_version, consistency))

    def get_tolerances(
        self,
        link_ids: Iterable[int],
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> list[model.Tolerance]:
        """Answers for up to 1,000 links at one version."""
        response = self._reader.read_json(
            "/v1/link-queries",
            ReadOptions(min_version, consistency),
            encode_link_ids(link_ids),
            tolerance="true",
            names=self._reader.names_flag,
        )
        return list(map(make_decoder(model.Tolerance), response["results"]))

    def export_graph(
        self, *, min_version: int | None = None, consistency: Consistency | None = None
    ) -> LinkStream:
        """Streams all links, also those outside the tree, at one version."""
        options = ReadOptions(min_version, consistency)
        return open_stream(LinkStream, self._reader, self._transport, "/v1/links", options)

    def export_site_links(
        self,
        sites: Iterable[model.Site],
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> LinkStream:
        """Streams the links with an end among up to 100,000 `sites`, at one version."""
        options = ReadOptions(min_version, consistency)
        body = encode_sites(self._reader, sites)
        return open_stream(
            LinkStream, self._reader, self._transport, "/v1/sites/links", options, body
        )

    def create_snapshot(self, ttl_s: int = 300) -> Snapshot:
        """Pins the current tree for `ttl_s` seconds, or until its `with` statement ends."""
        return create_snapshot(self._reader, self._transport, ttl_s)

    def open_snapshot(self, version: int) -> Snapshot:
        """Reads a snapshot that another client has created. Closing it does not release it."""
        return open_snapshot(self._reader, self._transport, version)

    def list_snapshots(self) -> list[model.SnapshotInfo]:
        return list_snapshots(self._reader)

    def diff_trees(self, old: Snapshot | int, new: Snapshot | int | None = None) -> model.TreeDiff:
        """Returns the difference between two snapshots or their versions.

        `new` is the current tree by default.
        """
        return diff_trees(self._reader, old, new)

    def watch_tree(
        self, from_version: int | None = None, *, consistency: Consistency | None = None
    ) -> Iterator[model.TreeChange]:
        """Yields every change after `from_version`, or after this call, across node failures.

        Raises SpantreeError with the code history_truncated if the reader falls too far behind.
        """
        return self._reader.watch_tree(from_version, ReadOptions(None, consistency))

    def get_status(self) -> dict[str, Any]:
        return dict(self._reader.fetch_json("/v1/status"))
