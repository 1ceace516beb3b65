"""Divides validated updates into requests, and sends them in order. Thread-safe."""

import functools
import json
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from typing import Any
from urllib.parse import quote

from . import _model as model
from ._errors import LostVersionError, SpantreeError, WriteError
from ._process import ProcessLocal
from ._reader import Reader
from ._sessions import Session, SessionPool, UnacknowledgedSessions, WriteRequest
from ._text_checks import NameCheck
from ._transport import RetryState, Transport
from ._updates import ROWS_PER_BATCH, EncodedUpdates, encode_updates_body, get_max_body_bytes
from ._values import collect_site_texts, decode_site, encode_json, replace_site_names

_MAX_LINKS_PER_QUERY = 10_000
_MIN_BULK_ROW_COUNT = 1_000_000
_MIN_DIVIDED_ROW_COUNT = 1000
# Requests fail while the forest is rebuilt after a bulk run.
_BULK_TIMEOUT_S = 600.0
# A site of an encoded update that is a string, and not clearly an id.
_POSSIBLE_NAME = re.compile(rb'"site_[ab]":"(?!(?:0|[1-9][0-9]{0,18})")')


def check_unused_ids(link_ids: range, fetch_links: Callable[[dict[str, Any], bool], Any]) -> None:
    """fetch_links(request, is_first) returns the response of POST /v1/link-queries."""
    for start in range(0, len(link_ids), _MAX_LINKS_PER_QUERY):
        queries = [{"link_id": link_id} for link_id in link_ids[start:][:_MAX_LINKS_PER_QUERY]]
        response = fetch_links({"links": queries}, start == 0)
        if links := [result["link"] for result in response["results"] if result["link"]]:
            raise ValueError(
                f"numbering from first_link_id={link_ids.start} would replace the stored link "
                f"{links[0]['link_id']}; pass another first_link_id, or replace=True"
            )


class _RowRequest(WriteRequest):
    """`encode_rows(count)` returns the body and the parameters for the next `count` rows."""

    def __init__(
        self, row_count: int, encode_rows: Callable[[int], tuple[bytes, str]], is_divisible: bool
    ) -> None:
        self.row_count = row_count
        self.max_unknown_count = 0  # The most rows of an earlier form with an unknown outcome.
        self.body, self.parameters = encode_rows(row_count)
        self._encode_rows = encode_rows
        self._is_divisible = is_divisible

    def halve_rows(self, may_be_applied: bool) -> bool:
        if not self._is_divisible or self.row_count < 2 * _MIN_DIVIDED_ROW_COUNT:
            return False
        if may_be_applied:
            self.max_unknown_count = max(self.max_unknown_count, self.row_count)
        self.row_count = (self.row_count + 1) // 2
        self.body, self.parameters = self._encode_rows(self.row_count)
        return True


class Writer:
    def __init__(self, transport: Transport, timeout_s: float, reader: Reader) -> None:
        self._transport = transport
        self._timeout_s = timeout_s
        self._reader = reader
        self._sessions = ProcessLocal(
            functools.partial(
                SessionPool,
                transport,
                UnacknowledgedSessions(),
                reader.check_cluster,
                reader.check_lost_version,
            )
        )

    def release_resources(self) -> None:
        self._sessions.get_value().release_resources()

    def open_source(self, path: str) -> AbstractContextManager[tuple[Session, Any]]:
        return self._sessions.get_value().open_dedicated_session(path, RetryState(self._timeout_s))

    def delete_source(self, path: str) -> None:
        self._sessions.get_value().delete_source(path, RetryState(self._timeout_s))

    def make_name_check(self, literal_names: bool) -> NameCheck:
        """The check raises WriteError if its lookup fails."""

        def accepts_names(names: Sequence[str]) -> bool:
            with self._raise_as_write_error():
                return self._reader.accepts_names(names, literal_names)

        return accepts_names

    def make_error(
        self, cause: SpantreeError, stored_count: int, version: int, unknown_count: int = 0
    ) -> WriteError:
        """`version` is that of the last of the `stored_count` acknowledged updates."""
        if stored_count == 0 or cause.code == "history_truncated":
            return WriteError(cause.code, cause.message, stored_count, unknown_count)
        retention = self._reader.check_retention(version)
        if retention == "lost":
            message = (
                f"version {version} may have been lost by a restore, a recovery or a new cluster"
            )
            cause = SpantreeError("history_truncated", f"{message}; the write failed with {cause}")
        return WriteError(cause.code, cause.message, stored_count, unknown_count, retention)

    @contextmanager
    def _raise_as_write_error(self, stored_count: int = 0, version: int = 0) -> Iterator[None]:
        """For the reads before and after the requests of a write."""
        try:
            yield
        except SpantreeError as error:
            raise self.make_error(error, stored_count, version) from None

    def write_graph(
        self, updates: EncodedUpdates, unused_ids: range, literal_names: bool
    ) -> model.WriteResult:
        """`unused_ids` is empty, or has the ids of all rows, none of which may replace a link."""
        if not unused_ids:
            return self.write_puts(updates, literal_names, None)
        pool, state = self._sessions.get_value(), RetryState(self._timeout_s)
        with ExitStack() as stack:
            with self._raise_as_write_error():
                session, guard = stack.enter_context(
                    pool.open_dedicated_session(
                        "/v1/link-ids/guard", state, first_link_id=unused_ids.start
                    )
                )
                # The guard covers only the puts of other clients after its version.
                if guard["version"] > 0:
                    self._check_unused_ids(unused_ids, session, guard["version"])
            result = self.write_puts(updates, literal_names, session)
        return result

    def write_puts(
        self,
        updates: EncodedUpdates,
        literal_names: bool,
        session: Session | None,
        offset: str | None = None,
    ) -> model.WriteResult:
        """A graph that is large relative to the tree is sent as a bulk run."""
        row_count = len(updates.objects)
        with self._raise_as_write_error():
            is_bulk = (
                not updates.is_atomic
                and row_count >= _MIN_BULK_ROW_COUNT
                and row_count >= self._reader.read_json("/v1/tree")["site_count"]
            )
        result = self.write_rows(
            updates.objects,
            literal_names,
            updates.site_texts,
            is_bulk,
            session,
            offset,
            updates.is_atomic,
        )
        if is_bulk:
            try:
                with self._raise_as_write_error(row_count, result.version):
                    self._reader.check_cluster(
                        self._reader.await_version(result.version, _BULK_TIMEOUT_S)
                    )
            finally:
                self._reader.record_version_gaps(result.version_ranges)
                self._reader.raise_floor(result.version)
            self._check_version_gaps(result, row_count)
        return result

    def _check_version_gaps(self, result: model.WriteResult, row_count: int) -> None:
        """Raises history_truncated if a restore or recovery may have lost some rows."""
        if self._reader.record_version_gaps(result.version_ranges):
            with self._raise_as_write_error(row_count, result.version):
                self._reader.check_version_gap()

    def _check_unused_ids(self, link_ids: range, session: Session, version: int) -> None:
        def fetch_links(request: dict[str, Any], is_first: bool) -> Any:
            if not is_first:
                self._sessions.get_value().renew_session(session, RetryState(self._timeout_s))
            target = f"/v1/link-queries?consistency=local&min_version={version}"
            return self._reader.fetch_json(target, request, may_be_stale=True)

        check_unused_ids(link_ids, fetch_links)

    def write_rows(
        self,
        all_rows: list[str],
        literal_names: bool,
        site_texts: Iterable[str] = (),
        is_bulk: bool = False,
        session: Session | None = None,
        offset: str | None = None,
        is_atomic: bool = False,
        version_ranges: list[range] | None = None,
    ) -> model.WriteResult:
        """After a successful bulk run, the caller raises the version floor and checks for gaps.

        A batch writer passes an empty list as `version_ranges`, which it can read after a failure.
        """
        timeout_s = max(self._timeout_s, _BULK_TIMEOUT_S if is_bulk else 0)
        result = model.WriteResult([] if version_ranges is None else version_ranges)
        stored_count = 0
        rows_per_request = len(all_rows) if is_atomic else ROWS_PER_BATCH
        # A call with the rows of one request is atomic. A batch writer has chosen its rows itself.
        is_divisible = len(all_rows) > rows_per_request or version_ranges is not None
        request: _RowRequest | None = None
        state = RetryState(timeout_s)
        pool = self._sessions.get_value()
        send_write: Callable[[WriteRequest, RetryState], range] = pool.send_write
        if session:
            send_write = functools.partial(pool.send_write_in_session, session)

        def encode_rows(row_count: int) -> tuple[bytes, str]:
            end = stored_count + row_count
            is_last = end == len(all_rows)
            bulk_flag = ("stage_last" if is_last else "stage") if is_bulk else "false"
            body, parameters = self._encode_body(all_rows[stored_count:end], literal_names)
            if is_last and offset is not None:
                parameters += f"&offset={quote(offset, safe='')}"
            return body, f"{parameters}&bulk={bulk_flag}"

        try:
            self._reader.check_version_gap()
            # Otherwise an invalid name would be refused only with its request.
            if len(all_rows) > rows_per_request:
                self._validate_site_names(site_texts, literal_names)
            if offset is not None and not all_rows:
                send_write(_RowRequest(0, encode_rows, is_divisible=False), state)
            while row_count := min(rows_per_request, len(all_rows) - stored_count):
                request = _RowRequest(row_count, encode_rows, is_divisible)
                state.restart_timeout()
                result.version_ranges.append(send_write(request, state))
                if request.row_count < row_count:
                    rows_per_request = request.row_count
                # A floor inside a bulk run would block other threads' reads until the run ends.
                if is_bulk:
                    self._reader.record_staged_version(result.version)
                else:
                    self._reader.raise_floor(result.version)
                stored_count += request.row_count
        except SpantreeError as error:
            if stored_count:
                self._reader.record_version_gaps(result.version_ranges)
                self._reader.raise_floor(result.version)
            is_unknown = error.code == "outcome_unknown" or (
                isinstance(error, LostVersionError) and state.may_be_applied
            )
            unknown_count = (
                max(request.row_count, request.max_unknown_count) if request and is_unknown else 0
            )
            version = result.version if stored_count else 0
            raise self.make_error(error, stored_count, version, unknown_count) from None
        if not is_bulk:
            self._check_version_gaps(result, stored_count)
        return result

    def _encode_body(self, rows: list[str], literal_names: bool) -> tuple[bytes, str]:
        """Returns the body and the URL parameters that describe it."""
        body = encode_updates_body(rows)
        if len(body) <= get_max_body_bytes(len(rows)):
            # With names=true, a node reserves memory for two names per update.
            if not _POSSIBLE_NAME.search(body):
                return body, "names=false"
            return (body, "names=true&literal_names=true" if literal_names else "names=true")
        # Only long names exceed the limit. Splitting the request would break its atomicity.
        updates = json.loads(body)["updates"]
        sites = self._validate_site_names(collect_site_texts(updates), literal_names)
        names = "".join(f"{site['name']}\n" for site in sites).encode()
        body = encode_json({"updates": replace_site_names(updates, sites)}).encode()
        check_flag = encode_json(not literal_names)
        return (body + names, f"name_bytes={len(names)}&check_appended_names={check_flag}")

    def _validate_site_names(
        self, site_texts: Iterable[str], literal_names: bool
    ) -> list[dict[str, str]]:
        """Returns the names with their ids, and stores nothing."""
        sites = [{"name": text} for text in site_texts if isinstance(decode_site(text), str)]
        if sites:
            target = f"/v1/sites/add?dry_run=true&literal_names={encode_json(bool(literal_names))}"
            sites = self._reader.fetch_json(target, {"sites": sites})["sites"]
        return sites
