"""Writes that store the offset of their feed (docs/updates.md)."""

import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any
from urllib.parse import quote

from . import _model as model
from ._batching import WriteOrder
from ._errors import WriteError
from ._process import get_process_key, release_lock_on_error
from ._sources import Columns
from ._updates import EncodedUpdates
from ._writer import Writer

_MAX_OFFSET_BYTES = 1024


def format_source_path(name: str) -> str:
    if not isinstance(name, str):
        raise ValueError(f"the source name {name!r} is not a str")
    if "/" in name:  # A node would report an unknown route instead of an invalid name.
        raise ValueError(
            f"the source name {name!r} has a slash; separate its parts with . _ : or -"
        )
    return f"/v1/sources/{quote(name, safe='')}"


def decode_source(fields: dict[str, Any]) -> model.Source:
    return model.Source(*(fields[name] for name in model.Source._fields))


def _check_offset(offset: object) -> None:
    """The cluster would check it only with the last request of a write."""
    if not isinstance(offset, str):
        raise ValueError(f"offset {offset!r} is not a str")
    if not 0 < (byte_count := len(offset.encode())) <= _MAX_OFFSET_BYTES:
        raise ValueError(f"offset has {byte_count} bytes; expected 1 to {_MAX_OFFSET_BYTES}")


class SourceWriter:
    """The only writer of a source. Threads may share it, but processes may not.

    After any exception from apply_updates or put_links, also a ValueError, or a WriteError from
    store_offset, every later write fails too: open the source again to learn what is stored.
    The code session_expired means that another writer has opened the source, or that this one has
    stored nothing for the cluster's session timeout.

    Attributes:
        offset: The last stored offset, or None.
        updates_after_offset: The number of updates that were stored after it.
    """

    def __init__(
        self, writer: Writer, write_order: WriteOrder, name: str, literal_names: bool
    ) -> None:
        self._writer = writer
        self._literal_names = literal_names
        self._write_order = write_order
        self._lock = threading.RLock()
        self._process_key = get_process_key()
        self._resources = ExitStack()
        self._session, fields = self._resources.enter_context(
            writer.open_source(format_source_path(name))
        )
        self.name, self.offset, self.updates_after_offset = decode_source(fields)
        self._can_write = True
        self._has_refused_input = False

    def __enter__(self) -> "SourceWriter":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @release_lock_on_error
    def close(self) -> None:
        """Ends the writer's session. The source and its offset stay."""
        with self._lock:
            self._can_write = False
            self._resources.close()

    def apply_updates(
        self,
        updates: Iterable[Any],
        *,
        offset: str | None,
        columns: Columns | None = None,
        atomic: bool = False,
    ) -> model.WriteResult:
        """Like Client.apply_updates. The last request also stores `offset`, unless that is None."""
        with self._prepare_write(offset):
            accepts_name = self._writer.make_name_check(self._literal_names)
            rows = EncodedUpdates(updates, columns or {}, None, atomic, accepts_name)
        return self._run_write(
            lambda: self._writer.write_rows(
                rows.objects,
                self._literal_names,
                rows.site_texts,
                session=self._session,
                offset=offset,
                is_atomic=atomic,
            ),
            offset,
        )

    def put_links(
        self,
        links: Iterable[Any],
        *,
        offset: str | None,
        columns: Columns | None = None,
        atomic: bool = False,
    ) -> model.WriteResult:
        """Like Client.put_links, with its bulk path, for links with ids. See apply_updates."""
        with self._prepare_write(offset):
            accepts_name = self._writer.make_name_check(self._literal_names)
            rows = EncodedUpdates(links, columns or {}, 1, atomic, accepts_name)
            if rows.numbered_count:
                raise ValueError("the links of a source need a link_id")
        return self._run_write(
            lambda: self._writer.write_puts(rows, self._literal_names, self._session, offset),
            offset,
        )

    def store_offset(self, offset: str) -> None:
        """Stores `offset` without updates, which also keeps an idle writer's session open."""
        _check_offset(offset)
        self.apply_updates([], offset=offset)

    @contextmanager
    def _prepare_write(self, offset: str | None) -> Iterator[None]:
        """The block encodes the input without the lock, since its iterator may call this writer."""
        try:
            yield
            if offset is not None:
                _check_offset(offset)
            self._write_order.select_queue(None)
        except BaseException:
            self._has_refused_input = True
            raise

    @release_lock_on_error
    def _run_write(
        self, write: Callable[[], model.WriteResult], offset: str | None
    ) -> model.WriteResult:
        if self._process_key != get_process_key():
            raise RuntimeError(f"the source {self.name!r} was opened before a fork; open it again")
        with self._lock:
            if not self._can_write or self._has_refused_input:
                message = f"the writer of the source {self.name!r} is closed or has failed"
                raise WriteError("session_expired", f"{message}; call open_source again")
            # After any exception, a later offset would skip the updates of this call.
            self._can_write = False
            result = write()
            if offset is None:
                self.updates_after_offset += sum(map(len, result.version_ranges))
            else:
                self.offset, self.updates_after_offset = offset, 0
            self._can_write = True
        return result
