"""State that one process owns: sockets, sessions, locks and threads."""

import _thread
import functools
import os
import queue
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Generic, TypeVar, cast

Value = TypeVar("Value")
Method = TypeVar("Method", bound=Callable[..., Any])

_fork_count = 0


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


def register_fork_handlers(**handlers: Callable[[], None]) -> None:
    if hasattr(os, "register_at_fork"):  # Windows has no fork.
        os.register_at_fork(**handlers)


register_fork_handlers(after_in_child=_count_fork)


def get_process_key() -> tuple[int, int]:
    """A descendant may reuse a process id, and a fork from C code runs no Python handler."""
    return os.getpid(), _fork_count


def start_thread(thread: threading.Thread) -> None:
    """A KeyboardInterrupt inside Thread.start can corrupt its lock, so another thread calls it."""
    if sys.is_finalizing():  # Before Python 3.12, the thread would never run.
        raise RuntimeError("cannot start a thread at interpreter shutdown")
    if threading.current_thread() is not threading.main_thread():
        return thread.start()
    errors = queue.SimpleQueue[RuntimeError | None]()

    def call_start() -> None:
        try:
            thread.start()
            errors.put(None)
        except RuntimeError as error:
            errors.put(error)

    _thread.start_new_thread(call_start, ())
    if error := errors.get():
        raise error


def release_lock_on_error(method: Method) -> Method:
    """For a method that acquires the RLock `self._lock`, which may be in a ProcessLocal.

    CPython 3.14 can raise KeyboardInterrupt after a `with` statement has acquired a lock, and
    before its handler covers it. The method's callers must not hold the lock.
    """

    @functools.wraps(method)
    def call_method(self: Any, *arguments: Any, **options: Any) -> Any:
        try:
            return method(self, *arguments, **options)
        except BaseException:
            lock = self._lock
            with suppress(RuntimeError):  # This thread does not hold it.
                (lock.get_value() if isinstance(lock, ProcessLocal) else lock).release()
            raise

    return cast(Method, call_method)


class ProcessLocal(Generic[Value]):
    """A lazily created value that neither a forked child nor an unpickled copy inherits."""

    def __init__(self, create_value: Callable[[], Value]) -> None:
        self._create_value = create_value
        self._values: dict[tuple[int, int], Value] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return ProcessLocal, (self._create_value,)

    def get_value(self) -> Value:
        # setdefault is atomic. A lock could be inherited in the locked state.
        key = get_process_key()
        if key not in self._values:
            self._values.setdefault(key, self._create_value())
        return self._values[key]
