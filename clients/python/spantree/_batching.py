"""Combines single updates or queries into requests. Thread-safe.

One request is in flight at a time, and the next takes all items that were submitted meanwhile. So
batches grow with the load, and a single item waits for no timer.
"""

import abc
import collections
import concurrent.futures
import copy
import itertools
import logging
import threading
from collections.abc import Callable, Sequence
from queue import Empty, SimpleQueue
from typing import Any, Generic, TypeVar

from . import _model as model
from ._errors import SpantreeError, WriteError
from ._process import ProcessLocal, get_process_key, release_lock_on_error, start_thread
from ._reader import EncodedQuery, encode_query
from ._updates import ROWS_PER_BATCH, encode_single_update
from ._writer import Writer

Result = TypeVar("Result")
BatcherType = TypeVar("BatcherType", bound="_Batcher")
# Returns a result or an exception for each item.
SendBatch = Callable[[list[Any]], Sequence[Any]]


class _SendingThread(threading.Thread):
    """Sends the batches of one queue, and runs their callbacks."""


class _Batch:
    """Unlike a Future, it uses only locks whose state a KeyboardInterrupt cannot corrupt."""

    def __init__(self, thread: threading.Thread) -> None:
        self.outcomes: Sequence[Any] | None = None
        self._process_key = get_process_key()
        self._thread = thread
        self._lock = threading.RLock()
        self._waiters: list[SimpleQueue[None]] = []
        self._callbacks: list[Callable[[], object]] = []

    def set_outcomes(self, outcomes: Sequence[Any]) -> None:
        with self._lock:
            self.outcomes = outcomes
        for waiter in self._waiters:
            waiter.put(None)

    def run_callbacks(self) -> None:
        for callback in self._callbacks:
            try:
                callback()
            except BaseException:  # SystemExit would end the sending thread.
                logging.getLogger("spantree").exception("a done-callback has raised")
        self._callbacks.clear()

    def add_callback(self, callback: Callable[[], object]) -> None:
        if not self._append_if_pending(self._callbacks, callback):
            callback()

    def wait_for_outcomes(self, timeout: float | None = None) -> Sequence[Any]:
        if self.outcomes is None and threading.current_thread() is self._thread:
            raise RuntimeError("a callback cannot wait for its own sending thread")
        return self.wait_for_any_sender(timeout)

    def wait_for_any_sender(self, timeout: float | None = None) -> Sequence[Any]:
        while (outcomes := self.outcomes) is None:
            if self._append_if_pending(self._waiters, waiter := SimpleQueue[None]()):
                try:
                    waiter.get(timeout=None if timeout is None else max(0, timeout))
                except Empty:
                    raise concurrent.futures.TimeoutError from None
        return outcomes

    @release_lock_on_error
    def _append_if_pending(self, entries: list[Any], entry: object) -> bool:
        if self.outcomes is not None:
            return False
        if self._process_key != get_process_key():
            raise RuntimeError("the result was pending at a fork; only the parent process gets it")
        with self._lock:
            if is_pending := self.outcomes is None:
                entries.append(entry)
            return is_pending


class PendingResult(Generic[Result]):
    """The result of a submitted item, with the methods of concurrent.futures.Future that read it.

    The items of a batch share their state: a Future costs more to create than an item to encode.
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
        self._batch.add_callback(lambda: callback(self))

    def _wait_for_outcome(self, timeout: float | None) -> Result | Exception:
        outcome: Result | Exception = self._batch.wait_for_outcomes(timeout)[self._index]
        return outcome


class _BatchQueue:
    """Its thread runs only while items are pending. The interpreter waits for it before exiting.

    A KeyboardInterrupt may end `submit_item` anywhere, so each statement leaves a valid state.
    """

    def __init__(self, send_batch: SendBatch) -> None:
        self._send_batch = send_batch
        self._send_lock = threading.Lock()  # Held during a request, and acquired before _lock.
        self._lock = threading.RLock()
        self._unsent_batches: collections.deque[tuple[_Batch, list[Any]]] = collections.deque()
        self._current_batch: _Batch | None = None
        self._sent_batches: collections.deque[_Batch] = collections.deque()  # Awaiting callbacks.
        self._thread: threading.Thread | None = None

    @release_lock_on_error
    def submit_item(self, item: object) -> PendingResult[Any]:
        with self._lock:
            if self._thread is None:
                thread = _SendingThread(
                    target=self._send_batches, name="spantree-batch", daemon=False
                )
                start_thread(thread)
                self._thread = thread
            unsent = self._unsent_batches
            if not unsent or len(unsent[-1][1]) == ROWS_PER_BATCH:
                unsent.append((_Batch(self._thread), [item]))
            else:
                unsent[-1][1].append(item)
            batch, items = unsent[-1]
            pending: PendingResult[Any] = PendingResult(batch, len(items) - 1)
            if len(unsent) == 1 or threading.current_thread() is self._thread:
                return pending
            full_batch = unsent[-2][0]
        # Backpressure. A callback must not wait for this queue's callbacks, which may wait for it.
        if isinstance(threading.current_thread(), _SendingThread):
            self._send_without_callbacks(full_batch)
        full_batch.wait_for_outcomes()
        return pending

    def wait_until_sent(self) -> None:
        if batch := self._get_last_batch():
            batch.wait_for_outcomes()

    def send_pending_items(self) -> None:
        """Unlike wait_until_sent, it depends on no callback, which might wait for the caller."""
        if batch := self._get_last_batch():
            self._send_without_callbacks(batch)

    def _send_without_callbacks(self, batch: _Batch) -> None:
        if batch.outcomes is None:
            start_thread(threading.Thread(target=self._send_through_batch, args=[batch]))
            batch.wait_for_any_sender()

    def _send_through_batch(self, batch: _Batch) -> None:
        while batch.outcomes is None:
            self._send_next_batch()

    @release_lock_on_error
    def _get_last_batch(self) -> _Batch | None:
        with self._lock:
            return self._unsent_batches[-1][0] if self._unsent_batches else self._current_batch

    def _send_batches(self) -> None:
        while True:
            with self._send_lock, self._lock:
                if self._thread is not threading.current_thread():
                    return  # The call that started this thread was interrupted.
                if not self._unsent_batches and not self._sent_batches:
                    self._thread = self._current_batch = None
                    return
            self._send_next_batch()
            while self._sent_batches:
                self._sent_batches.popleft().run_callbacks()

    def _send_next_batch(self) -> None:
        with self._send_lock:
            with self._lock:
                if not self._unsent_batches:
                    return
                batch, items = self._unsent_batches.popleft()
                self._current_batch = batch
            try:
                outcomes = self._send_batch(items)
            except Exception as error:
                outcomes = [error] * len(items)
            batch.set_outcomes(outcomes)
            self._sent_batches.append(batch)


class _UpdateQueue(_BatchQueue):
    """After a failure it sends nothing more, so the stored updates are always a prefix."""

    def __init__(self, writer: Writer, literal_names: bool) -> None:
        super().__init__(self._write_batch)
        self.error: WriteError | None = None
        self._writer = writer
        self._literal_names = literal_names
        self._stored_count = 0
        self._last_version = 0

    def _write_batch(self, rows: list[str]) -> Sequence[int | Exception]:
        """A node with little memory may have the rows stored in several requests."""
        if self.error is not None:
            raise self.error
        ranges: list[range] = []
        try:
            self._writer.write_rows(rows, self._literal_names, version_ranges=ranges)
        except WriteError as error:
            # A failure may revoke the acknowledgements of this batch.
            self._record_stored_ranges(ranges := ranges if error.stored_count else [])
            self.error = self._writer.make_error(
                error, self._stored_count, self._last_version, error.unknown_count
            )
            versions = list(itertools.chain(*ranges))
            return [*versions, *[self.error] * (len(rows) - len(versions))]
        except Exception as error:
            self.error = WriteError(
                "internal", repr(error), self._stored_count, len(rows), "unknown"
            )
            raise self.error from None
        self._record_stored_ranges(ranges)
        return ranges[0] if len(ranges) == 1 else list(itertools.chain(*ranges))

    def _record_stored_ranges(self, ranges: list[range]) -> None:
        for versions in ranges:
            self._stored_count += len(versions)
            self._last_version = versions[-1]


class WriteOrder:
    """Orders each thread's writes across a client's batch writers and its direct calls."""

    def __init__(self) -> None:
        self._thread_state = ProcessLocal(threading.local)

    def select_queue(self, queue: _BatchQueue | None) -> None:
        """Waits for this thread's submissions to any other queue. None is a direct write."""
        state = self._thread_state.get_value()
        previous_queue = getattr(state, "queue", None)
        if previous_queue is not queue:
            if previous_queue:
                previous_queue.send_pending_items()
            state.queue = queue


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

    def __init__(self, writer: Writer, write_order: WriteOrder, literal_names: bool) -> None:
        self._queue = ProcessLocal(lambda: _UpdateQueue(writer, literal_names))
        self._write_order = write_order

    def submit_update(self, update: model.Update) -> PendingResult[int]:
        """The result is the update's version. Raises the WriteError of an earlier update."""
        queue = self._queue.get_value()
        if queue.error:
            raise copy.copy(queue.error)
        row = encode_single_update(update)
        self._write_order.select_queue(queue)
        return queue.submit_item(row)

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
