"""Candidate links and components, streamed with bounded memory."""

import math
from abc import ABC, abstractmethod
from collections.abc import Generator, Iterable, Iterator
from itertools import chain, islice
from typing import Any, BinaryIO, ClassVar, Generic, TypeVar

from . import _model as model
from ._errors import RetryableError, SpantreeError
from ._reader import LINK_COUNT_HEADER, Reader, ReadOptions, get_export_row_count
from ._transport import MAX_BODY_BYTES, Request, RetryState, Transport
from ._values import (
    convert_site,
    decode_csv_components,
    decode_csv_links,
    encode_json,
    iterate_values,
)

_MAX_SITE_COUNT = 100_000
_BLOCK_BYTES = 1 << 18
# A node waits up to 20 s for a slot whose replicas do not answer.
_BLOCK_TIMEOUT_S = 30.0

Blocks = Generator[bytes, None, None]
Row = TypeVar("Row")
Stream = TypeVar("Stream", bound="_RowStream[Any]")


class _RowStream(ABC, Generic[Row]):
    """The rows at `version`, in any order. It can be read once, by one thread.

    Reading raises SpantreeError if the stream is cut off. Close it, or use it in a `with`
    statement, unless it is read to its end.
    """

    _COUNT_HEADER: ClassVar[str]
    _ROW_NAME: ClassVar[str]

    def __init__(self, version: int, blocks: Blocks) -> None:
        self.version = version
        self._blocks = blocks
        self._is_used = False
        self._is_closed = False

    def __enter__(self: Stream) -> Stream:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Row]:
        blocks = self._read_blocks()
        _, _, first_rows = next(blocks).partition(b"\n")
        for block in chain([first_rows], blocks):
            yield from self._decode_rows(block)

    def write_csv(self, output: BinaryIO) -> int:
        """Writes the CSV, and returns the row count. It is much faster than iterating.

        If the stream is cut off, the last line is an error message, which an import refuses.
        """
        line_count = 0
        try:
            for block in self._read_blocks():
                output.write(block)
                line_count += block.count(b"\n")
        except (SpantreeError, KeyboardInterrupt):
            output.write(b"error: the export is incomplete\n")
            raise
        return line_count - 1

    def close(self) -> None:
        self._is_closed = True
        self._blocks.close()

    def _read_blocks(self) -> Iterator[bytes]:
        if self._is_used:
            raise ValueError(
                f"a {type(self).__name__} can be read only once; keep list(stream) instead"
            )
        self._is_used = True
        yield from self._blocks
        if self._is_closed:
            raise ValueError(f"the {type(self).__name__} was closed before its end")

    @abstractmethod
    def _decode_rows(self, block: bytes) -> Iterator[Row]:
        """`block` has whole rows, each with its line feed, and no header."""


class LinkStream(_RowStream[model.Link]):
    """Links at `version`, in any order. It can be read once, by iteration or as graph.csv."""

    _COUNT_HEADER, _ROW_NAME = LINK_COUNT_HEADER, "links"

    def _decode_rows(self, block: bytes) -> Iterator[model.Link]:
        return decode_csv_links(block)


class ComponentStream(_RowStream[model.SiteComponent]):
    """The component of each site at `version`, in any order. It can be read once."""

    _COUNT_HEADER, _ROW_NAME = "Spantree-Site-Count", "sites"

    def _decode_rows(self, block: bytes) -> Iterator[model.SiteComponent]:
        return decode_csv_components(block)


def encode_sites(reader: Reader, sites: Iterable[model.Site]) -> bytes:
    values = islice(iterate_values("sites", sites, "sites"), _MAX_SITE_COUNT + 1)
    rows = [{"site_a": convert_site("site", site)} for site in values]
    if len(rows) > _MAX_SITE_COUNT:
        message = f"sites has more than {_MAX_SITE_COUNT} elements; divide it, or use export_graph"
        raise SpantreeError("too_large", message)

    def encode_rows(site_rows: list[dict[str, Any]]) -> bytes:
        return encode_json({"sites": [{"site": row["site_a"]} for row in site_rows]}).encode()

    if len(body := encode_rows(rows)) <= MAX_BODY_BYTES:
        return body
    return reader.encode_with_site_ids(rows, encode_rows, MAX_BODY_BYTES)


def _read_whole_lines(response: Any, stream_type: type[Stream]) -> Blocks:
    """read1 raises IncompleteRead if the connection closes before the last chunk.

    A proxy may turn that reset into an orderly end, so the lines are counted too.
    """
    expected_count = get_export_row_count(response.headers, stream_type._COUNT_HEADER)
    row_count = -1  # The first line is the header.
    rest = b""
    while chunk := response.read1(_BLOCK_BYTES):
        lines, newline, rest = (rest + chunk).rpartition(b"\n")
        if newline:
            row_count += lines.count(b"\n") + 1
            yield lines + newline
    if rest or row_count != expected_count:
        raise RetryableError(
            "unavailable",
            f"it has {max(row_count, 0)} {stream_type._ROW_NAME}, and its "
            f"{stream_type._COUNT_HEADER} header is {expected_count}",
        )


def _download_csv(
    transport: Transport, request: Request, state: RetryState, stream_type: type[Stream]
) -> Generator[Any, None, None]:
    """Yields the headers, then blocks of lines. It retries until the first row has arrived."""
    is_started = False
    while True:
        state.attempt_timeout_s = _BLOCK_TIMEOUT_S
        try:
            with transport.open_response(request, state) as response:
                blocks = _read_whole_lines(response, stream_type)
                first_block = b""
                while first_block.count(b"\n") < 2 and (block := next(blocks, b"")):
                    first_block += block
                # No other node can continue the stream.
                is_started, state.failover_timeout_s = True, math.inf
                yield response.headers
                yield first_block
                yield from blocks
            return
        except RetryableError as error:
            if is_started:
                message = f"the export is incomplete: {error.message}"
                raise SpantreeError(error.code, message) from None
            transport.wait_before_retry(state, error)


def open_stream(
    stream_type: type[Stream],
    reader: Reader,
    transport: Transport,
    path: str,
    options: ReadOptions,
    body: bytes | None = None,
    **parameters: object,
) -> Stream:
    def start_download(request: Request, state: RetryState) -> tuple[Any, int, Blocks]:
        blocks = _download_csv(transport, request, state, stream_type)
        headers = next(blocks)
        return headers, int(headers["Spantree-Version"]), blocks

    parameters["names"] = reader.names_flag
    return stream_type(*reader.read_above_floor(path, parameters, body, options, start_download))
