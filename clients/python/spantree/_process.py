"""State that one process owns: sockets, sessions, locks and threads."""

import _thread
import os
import queue
import sys
import threading
from collections.abc import Callable
from typing import Any, Generic, TypeVar

Value = TypeVar("Value")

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
