"""Snapshots of the tree, and their differences (docs/queries.md)."""

import http.client
import io
import json
import secrets
from contextlib import suppress
from operator import itemgetter
from typing import Any

from . import _model as model
from ._errors import RetryableError, SpantreeError
from ._process import get_process_key
from ._reader import Reader, ReadOptions, SnapshotKey, check_snapshot_cluster
from ._transport import Transport
from ._tree_reads import TreeReads
from ._values import convert_id, make_decoder

_MAX_TTL_S = 3600
# A creation that fails may leave a snapshot that nobody releases, so it asks for no more than this
# and then renews.
_MAX_INITIAL_TTL_S = 30
_ID_PREFIX_BIT_COUNT = 40
_RELEASE_TIMEOUT_S = 3.0
_DIFF_LISTS = ("entered", "left", "repriced")


def _convert_ttl(ttl_s: int) -> int:
    if not 1 <= (seconds := convert_id("ttl_s", ttl_s)) <= _MAX_TTL_S or isinstance(ttl_s, str):
        raise ValueError(f"ttl_s {ttl_s!r} is not an integer between 1 and {_MAX_TTL_S}")
    return seconds


class Snapshot(TreeReads):
    """The tree at `version`. It has the client's methods that read the tree. Thread-safe.

    Once the snapshot has ended, they raise SpantreeError with the code snapshot_expired.
    """

    def __init__(
        self, reader: Reader, transport: Transport, key: SnapshotKey, snapshot_id: str | None
    ) -> None:
        self.version = key.version
        self._reader = reader
        self._transport = transport
        self._snapshot_key = key
        self._snapshot_id = snapshot_id  # None if another client has created it.
        self._process_key = get_process_key()

    def __enter__(self) -> "Snapshot":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def renew(self, ttl_s: int = 300) -> None:
        """Keeps the snapshot for at least `ttl_s` more seconds."""
        target = f"/v1/snapshots/{self.version}/renew?ttl_s={_convert_ttl(ttl_s)}"
        if self._snapshot_id:
            target += f"&snapshot_id={self._snapshot_id}"
        headers, _ = self._reader.send_request("POST", target)
        check_snapshot_cluster(_get_key("snapshot", self), headers)

    def close(self) -> None:
        """Releases the snapshot if this process has created it. If that fails, it expires."""
        if self._snapshot_id and self._process_key == get_process_key():
            with suppress(SpantreeError):
                _release_snapshot(self._reader, self.version, self._snapshot_id)


def _release_snapshot(reader: Reader, version: int, snapshot_id: str) -> None:
    target = f"/v1/snapshots/{version}?snapshot_id={snapshot_id}"
    reader.send_request("DELETE", target, reader.make_retry_state(_RELEASE_TIMEOUT_S))


def _release_duplicates(reader: Reader, id_prefix: int, created_id: str) -> None:
    """Releases the other snapshots with `id_prefix`. If that fails, they expire."""
    with suppress(SpantreeError):
        state = reader.make_retry_state(_RELEASE_TIMEOUT_S)
        for fields in reader.send_request("GET", "/v1/snapshots", state)[1]["snapshots"]:
            snapshot_id = fields["snapshot_id"]
            has_prefix = int(snapshot_id) >> (64 - _ID_PREFIX_BIT_COUNT) == id_prefix
            if has_prefix and snapshot_id != created_id:
                _release_snapshot(reader, fields["version"], snapshot_id)


def _send_creation(reader: Reader, ttl_s: int) -> tuple[Any, Any]:
    """Each attempt whose response is lost may have created a snapshot too."""
    target = f"/v1/snapshots?ttl_s={ttl_s}"
    id_prefix = secrets.randbits(_ID_PREFIX_BIT_COUNT)
    state = reader.make_retry_state()
    try:
        headers, fields = reader.send_request("POST", f"{target}&id_prefix={id_prefix}", state)
    except SpantreeError as error:
        if error.code != "invalid_argument":
            raise
        return reader.send_request("POST", target)  # Release 0.2.0 does not know the parameter.
    if state.may_be_applied:
        _release_duplicates(reader, id_prefix, fields["snapshot_id"])
    return headers, fields


def _pin_current_tree(reader: Reader, transport: Transport, ttl_s: int) -> Snapshot:
    headers, fields = _send_creation(reader, ttl_s)
    reader.check_cluster(headers)
    reader.raise_floor(fields["version"])
    reader.check_version_gap()
    key = SnapshotKey(fields["version"], headers["Spantree-Cluster-Id"])
    return Snapshot(reader, transport, key, fields["snapshot_id"])


def create_snapshot(reader: Reader, transport: Transport, ttl_s: int) -> Snapshot:
    initial_ttl_s = min(_convert_ttl(ttl_s), _MAX_INITIAL_TTL_S)
    floor = reader.version_floor or 0
    # The current tree omits the rows of an open bulk run, which the floor may include.
    while (snapshot := _pin_current_tree(reader, transport, initial_ttl_s)).version < floor:
        snapshot.close()
        reader.check_cluster(reader.await_version(floor))
    if ttl_s > initial_ttl_s:
        snapshot.renew(ttl_s)
    return snapshot


def open_snapshot(reader: Reader, transport: Transport, version: int) -> Snapshot:
    version = convert_id("version", version)
    headers, _ = reader.send_request("GET", f"/v1/tree?at_version={version}")
    return Snapshot(reader, transport, SnapshotKey(version, headers["Spantree-Cluster-Id"]), None)


def list_snapshots(reader: Reader) -> list[model.SnapshotInfo]:
    return [
        model.SnapshotInfo(*(int(fields[name]) for name in model.SnapshotInfo._fields))
        for fields in reader.fetch_json("/v1/snapshots")["snapshots"]
    ]


def _parse_diff_response(headers: Any, body: bytes) -> tuple[Any, int, model.TreeDiff]:
    """Decodes one line at a time: the JSON objects of all would slow the garbage collector."""
    lines = (json.loads(line) for line in io.BytesIO(body) if line.strip())
    header: dict[str, Any] = next(lines, {})
    decode_diff = make_decoder(model.TreeDiff)
    diff = decode_diff(header | dict.fromkeys(_DIFF_LISTS, []))
    for line in lines:
        if "entered" in line:
            part = decode_diff(header | line)
            for name in _DIFF_LISTS:
                getattr(diff, name).extend(getattr(part, name))
        elif all(line.get(f"{name}_count") == len(getattr(diff, name)) for name in _DIFF_LISTS):
            for name in _DIFF_LISTS:
                getattr(diff, name).sort(key=itemgetter(0))
            return headers, diff.version, diff
        elif "error" in line:
            raise RetryableError(line["error"]["code"], line["error"]["message"])
    raise http.client.HTTPException("the diff is incomplete: no last line has its counts")


def _get_key(name: str, snapshot: Snapshot | int) -> SnapshotKey:
    if isinstance(snapshot, Snapshot):
        assert snapshot._snapshot_key
        return snapshot._snapshot_key
    return SnapshotKey(convert_id(name, snapshot))


def diff_trees(reader: Reader, old: Snapshot | int, new: Snapshot | int | None) -> model.TreeDiff:
    old_key = _get_key("old", old)

    def parse_response(headers: Any, body: bytes) -> tuple[Any, int, model.TreeDiff]:
        check_snapshot_cluster(old_key, headers)
        return _parse_diff_response(headers, body)

    parameters = {"from_version": old_key.version, "names": reader.names_flag}
    options = ReadOptions(snapshot=None if new is None else _get_key("new", new))
    diff: model.TreeDiff
    _, diff = reader.send_read("/v1/tree/diff", parameters, None, options, parse_response)
    return diff
