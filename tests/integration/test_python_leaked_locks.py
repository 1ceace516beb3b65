"""The client survives a KeyboardInterrupt that skips the release of a lock, as in CPython 3.14."""

import threading

import pytest
import spantree
from cluster_processes import TIMEOUT_S


class InterruptedLock:
    """Its first `with` statement raises after it has acquired `lock`."""

    def __init__(self, lock):
        self.lock, self.has_raised = lock, False
        self.release = lock.release

    def __enter__(self):
        self.lock.acquire()
        if not self.has_raised:
            self.has_raised = True
            raise KeyboardInterrupt

    def __exit__(self, *exception):
        self.lock.release()


def test_batch_writer_continues_in_another_thread(start_cluster):
    with spantree.Client(start_cluster(1).endpoints) as client:
        writer = client.create_batch_writer()
        queue = writer._queue.get_value()
        queue._lock = InterruptedLock(queue._lock)
        with pytest.raises(KeyboardInterrupt):
            writer.submit_update(spantree.Put(1, 1, 2, 5))
        update = spantree.Put(2, 2, 3, 5)
        thread = threading.Thread(target=writer.submit_update, args=[update], daemon=True)
        thread.start()
        thread.join(TIMEOUT_S)
        assert not thread.is_alive()
        writer.flush()
        assert client.get_total().version == 1
