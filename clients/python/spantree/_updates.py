"""Validates updates, and encodes each as a JSON object."""

import itertools
from typing import Any

from ._model import Delete, Put, Reprice, Update
from ._row_checks import TableError
from ._sources import IMPLIED_PUT, NO_LINK_ID, Columns, read_source
from ._text_checks import NameCheck
from ._transport import MAX_BODY_BYTES, MAX_UPDATES_BODY_BYTES
from ._values import convert_id, encode_site, format_cost, is_empty_field

MAX_ROWS_PER_REQUEST = 1_000_000
ROWS_PER_BATCH = 100_000  # Per request, for an input that need not be atomic.


def get_max_body_bytes(row_count: int) -> int:
    """A longer body is sent with ids in place of names. A batch fits a proxy's usual limit."""
    return MAX_BODY_BYTES if row_count <= ROWS_PER_BATCH else MAX_UPDATES_BODY_BYTES


def _encode_put(link_id: int, site_a: Any, site_b: Any, cost: Any, texts: dict[str, str]) -> str:
    return (
        f'{{"op":"put","link_id":{link_id},"cost":"{format_cost(cost)}",'
        f'"site_a":{encode_site("site_a", site_a, texts)},'
        f'"site_b":{encode_site("site_b", site_b, texts)}}}'
    )


def _encode_delete(link_id: int) -> str:
    return f'{{"op":"delete","link_id":{link_id}}}'


def _encode_reprice(link_id: int, cost: Any) -> str:
    return f'{{"op":"reprice","link_id":{link_id},"cost":"{format_cost(cost)}"}}'


def encode_single_update(update: Update) -> str:
    if isinstance(update, Reprice):
        return _encode_reprice(convert_id("link_id", update.link_id), update.cost)
    if isinstance(update, Put):
        return _encode_put(convert_id("link_id", update.link_id), *update[1:], {})
    if isinstance(update, Delete):
        return _encode_delete(convert_id("link_id", update.link_id))
    raise ValueError(f"{update!r} is not a Put, a Delete or a Reprice")


def encode_updates_body(rows: list[str]) -> bytes:
    return f'{{"updates":[{",".join(rows)}]}}'.encode()


def _check_unused_sites(operation: str, site_a: Any, site_b: Any) -> None:
    """As in a file, a row may repeat its link. A single site may be a value in the wrong column."""
    if is_empty_field(site_a) != is_empty_field(site_b):
        name, value = ("site_a", site_a) if is_empty_field(site_b) else ("site_b", site_b)
        raise ValueError(
            f"{name} {value!r} must be empty for op {operation}, unless the row has both sites"
        )


class EncodedUpdates:
    def __init__(
        self,
        source: Any,
        columns: Columns,
        first_link_id: int | None,
        is_atomic: bool = False,
        accepts_name: NameCheck = lambda name: False,
    ) -> None:
        """With `first_link_id` the source is a graph: only puts, with distinct ids or none.

        With `is_atomic` the rows are one request, and reading stops at its limit.
        """
        self.is_atomic = is_atomic
        self.objects: list[str] = []
        self.site_texts: dict[str, str] = {}
        self.numbered_count = 0
        self._first_link_id = first_link_id
        self._link_ids: set[int] = set()
        self._has_operation = False
        self._repeated_id_error = ""
        rows = read_source(source, columns, first_link_id is not None, accepts_name)
        try:
            for row in itertools.islice(rows, MAX_ROWS_PER_REQUEST + 1 if is_atomic else None):
                self.objects.append(self._encode_row(*row))
        except TableError as error:
            raise ValueError(str(error)) from None
        except ValueError as error:
            raise ValueError(f"row at index {len(self.objects)}: {error}") from None
        if self._repeated_id_error and not self._has_operation:
            raise ValueError(self._repeated_id_error)
        if is_atomic and len(self.objects) > MAX_ROWS_PER_REQUEST:
            raise ValueError(
                f"the input has more than {MAX_ROWS_PER_REQUEST} rows, the limit of one request"
            )

    def _encode_row(self, operation: Any, link_id: Any, site_a: Any, site_b: Any, cost: Any) -> str:
        link_id = self._convert_link_id(link_id)
        if operation is not IMPLIED_PUT:
            self._has_operation = True
        elif self._first_link_id is None and not self._has_operation:
            self._add_graph_link_id(link_id)
        if (operation := str(operation).lower()) == "put":
            return _encode_put(link_id, site_a, site_b, cost, self.site_texts)
        if self._first_link_id is not None:
            raise ValueError(
                f"op {operation!r} is not put; use apply_updates, or pass columns={{'op': None}}"
            )
        if operation == "delete":
            _check_unused_sites(operation, site_a, site_b)
            return _encode_delete(link_id)
        if operation == "reprice":
            _check_unused_sites(operation, site_a, site_b)
            return _encode_reprice(link_id, cost)
        raise ValueError(
            f"op {operation!r} is not put, delete or reprice; correct it, or pass "
            "columns={'op': None} if all rows are puts"
        )

    def _add_graph_link_id(self, link_id: int) -> None:
        """As in a file, the rows are a graph unless one has an op, which may be a later one."""
        if link_id in self._link_ids and not self._repeated_id_error:
            self._repeated_id_error = (
                f"row at index {len(self.objects)}: link_id {link_id} appears twice; to apply the "
                "rows in order, add an op column or pass Put objects"
            )
        self._link_ids.add(link_id)

    def _convert_link_id(self, value: Any) -> int:
        if self._first_link_id is None:
            if value is NO_LINK_ID:
                raise ValueError("link_id is missing; only a graph is numbered, by first_link_id")
            return convert_id("link_id", value)
        if self._link_ids if value is NO_LINK_ID else self.numbered_count:
            raise ValueError("only some rows have a link_id")
        if value is NO_LINK_ID:
            self.numbered_count += 1
            return convert_id("link_id", self._first_link_id + self.numbered_count - 1)
        if (link_id := convert_id("link_id", value)) in self._link_ids:
            raise ValueError(f"link_id {link_id} appears twice")
        self._link_ids.add(link_id)
        return link_id
