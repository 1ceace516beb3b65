import time
from collections.abc import Iterator
from typing import Generic, TypeVar

Item = TypeVar("Item")


class IdlePool(Generic[Item]):
    """A stack of unused items, each with the time of its release."""

    def __init__(self) -> None:
        self._entries: list[tuple[Item, float]] = []

    def add_item(self, item: Item) -> None:
        self._entries.append((item, time.time()))

    def take_items(self) -> Iterator[tuple[Item, float]]:
        """Removes items one by one, and yields each with its idle time in seconds."""
        while True:
            try:
                item, release_time = self._entries.pop()
            except IndexError:
                return
            yield item, time.time() - release_time
