"""Combines single updates or queries into requests. Thread-safe.

One request is in flight at a time, and the next takes all items that were submitted meanwhile. So
batches grow with the load, and a single item waits for no timer.
"""

import abc
import collections
import copy
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any, Generic, TypeVar

from . import _model as model
from ._errors import SpantreeError, WriteError
from ._process import ProcessLocal, get_process_key
from ._reader import EncodedQuery, encode_query
from ._updates import encode_single_update
from ._writer import MAX_ROWS_PER_REQUEST, Writer

Result = TypeVar("Result")
BatcherType = TypeVar("BatcherType", bound="_Batcher")
# Returns a result or an exception for each item.
SendBatch = Callable[[list[Any]], Sequence[Any]]


class _Batch:
    def __init__(self) -> None:
        self.process_key = get_process_key()
        self.outcomes: Sequence[Any] | None = None
        self.completion: Future[None] = Future()

    def get_completion(self) -> Future[None]:
        if self.process_key != get_process_key():
            raise RuntimeError("the result was pending at a fork; only the parent process gets it")
        return self.completion


class PendingResult(Generic[Result]):
    """The result of a submitted item, with the methods of concurrent.futures.Future that read it.

    The items of a batch share one Future, which costs more to create than an item to encode.
    """

    __slots__ = ("_batch", "_index")

    def __init__(self, batch: _Batch, index: int) -> None:
        self._batch = batch
        self._index = index

    def done(self) -> bool:
        return self._batch.outcomes is not None

    def result(self, timeout: float | None = None) -> Result:
        outcome = self._wait_for_outcome(timeout)
        if isinstance(outcome, Exception):
            raise copy.copy(outcome)  # Each raise would extend the shared instance's traceback.
        return outcome

    def exception(self, timeout: float | None = None) -> Exception | None:
        outcome = self._wait_for_outcome(timeout)
        return outcome if isinstance(outcome, Exception) else None

    def add_done_callback(self, callback: Callable[["PendingResult[Result]"], object]) -> None:
        """`callback` runs at once, or in the sending thread, where it must not wait for results."""
        if self.done():
            callback(self)
        else:
            self._batch.get_completion().add_done_callback(lambda _: callback(self))

    def _wait_for_outcome(self, timeout: float | None) -> Result | Exception:
        while (outcomes := self._batch.outcomes) is None:
            self._batch.get_completion().result(timeout)
        outcome: Result | Exception = outcomes[self._index]
        return outcome


class _BatchQueue:
    """Its thread runs only while items are pending. The interpreter waits for it before exiting."""

    def __init__(self, send_batch: SendBatch) -> None:
        self._send_batch = send_batch
        self._lock = threading.Lock()
        self._unsent_batches: collections.deque[tuple[_Batch, list[Any]]] = collections.deque()
        self._last_batch: _Batch | None = None
        self._thread: threading.Thread | None = None

    def submit_item(self, item: object) -> PendingResult[Any]:
        with self._lock:
            if self._thread is None:
                thread = threading.Thread(
                    target=self._send_batches, name="spantree-batch", daemon=False
                )
                thread.start()
                self._thread = thread
            unsent = self._unsent_batches
            if not unsent or len(unsent[-1][1]) == MAX_ROWS_PER_REQUEST:
                self._last_batch = _Batch()
                unsent.append((self._last_batch, []))
            batch, items = unsent[-1]
            pending: PendingResult[Any] = PendingResult(batch, len(items))
            items.append(item)
            if len(unsent) == 1 or threading.current_thread() is self._thread:
                return pending
            full_batch = unsent[-2][0]
        full_batch.completion.result()  # Backpressure.
        return pending

    def wait_until_sent(self) -> None:
        if batch := self._last_batch:
            batch.completion.result()

    def _send_batches(self) -> None:
        while True:
            with self._lock:
                if not self._unsent_batches:
                    self._thread = self._last_batch = None
                    return
                batch, items = self._unsent_batches.popleft()
            try:
                batch.outcomes = self._send_batch(items)
            except Exception as error:
                batch.outcomes = [error] * len(items)
            batch.completion.set_result(None)


class _UpdateQueue(_BatchQueue):
    """After a failure it sends nothing more, so the stored updates are always a prefix."""

    def __init__(self, writer: Writer) -> None:
        super().__init__(self._write_batch)
        self.error: WriteError | None = None
        self._writer = writer
        self._stored_count = 0

    def _write_batch(self, rows: list[str]) -> range:
        if self.error is None:
            try:
                versions = self._writer.write_rows(rows).version_ranges[0]
                self._stored_count += len(rows)
                return versions
            except WriteError as error:
                counts = self._stored_count, error.unknown_count
                self.error = WriteError(error.code, error.message, *counts)
            except Exception as error:
                self.error = WriteError("internal", repr(error), self._stored_count, len(rows))
        raise self.error


class _Batcher(abc.ABC):
    def __enter__(self: BatcherType) -> BatcherType:
        return self

    def __exit__(self, *exception: object) -> None:
        self.flush()

    @abc.abstractmethod
    def flush(self) -> None:
        """Waits for the results of all submitted items."""


class BatchWriter(_Batcher):
    """Applies updates exactly once, in the order of their submission."""

    def __init__(self, writer: Writer) -> None:
        self._queue = ProcessLocal(lambda: _UpdateQueue(writer))

    def submit_update(self, update: model.Update) -> PendingResult[int]:
        """The result is the update's version. Raises the WriteError of an earlier update."""
        queue = self._queue.get_value()
        if queue.error:
            raise copy.copy(queue.error)
        return queue.submit_item(encode_single_update(update))

    def flush(self) -> None:
        """Waits until all submitted updates are acknowledged, or raises WriteError."""
        queue = self._queue.get_value()
        queue.wait_until_sent()
        if queue.error:
            raise copy.copy(queue.error)


class BatchReader(_Batcher):
    """Answers queries with the consistency of the client's other reads."""

    def __init__(self, run_queries: Callable[[list[EncodedQuery]], Sequence[Any]]) -> None:
        self._run_queries = run_queries
        self._queue = ProcessLocal(lambda: _BatchQueue(self._answer_batch))

    def submit_query(self, query: model.Query) -> PendingResult[model.QueryAnswer]:
        return self._queue.get_value().submit_item(encode_query(query))

    def flush(self) -> None:
        """Waits until all submitted queries have an answer or an error."""
        self._queue.get_value().wait_until_sent()

    def _answer_batch(self, queries: list[EncodedQuery]) -> Sequence[Any]:
        """An unknown site name fails a whole request, so bisection isolates its query."""
        try:
            return self._run_queries(queries)
        except SpantreeError as error:
            if error.code != "invalid_argument":
                raise
            if len(queries) == 1:
                return [error]
        middle = len(queries) // 2
        return [*self._answer_batch(queries[:middle]), *self._answer_batch(queries[middle:])]
