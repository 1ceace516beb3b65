"""The Python client ends its sessions after a failure and in a signal handler."""

import os
import signal
import threading

import pytest
import spantree
from cluster_processes import TIMEOUT_S
from http_proxy import run_http_proxy
from spantree import Put


@pytest.fixture
def port(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    return cluster.get_http_port(0)


def test_failure_to_close_an_abandoned_session_leaks_no_other_session(port):
    is_refusing, opened_count, closed_targets = True, 0, set()

    def refuse_writes_and_closes(target, forward):
        nonlocal opened_count
        is_close = target.startswith("/v1/sessions/")
        if is_refusing and (is_close or target.startswith("/v1/updates")):
            return 403, [], b"the proxy refuses"
        opened_count += target == "/v1/sessions"
        if is_close:
            closed_targets.add(target)
        return forward()

    with run_http_proxy(port, refuse_writes_and_closes) as endpoint:
        with spantree.Client(endpoint, discover_nodes=False) as client:
            for _ in range(5):
                with pytest.raises(spantree.WriteError):
                    client.apply_updates([Put(1, 1, 2, 5)])
            is_refusing = False
            assert client.apply_updates([Put(1, 1, 2, 5)]).version == 1
    assert opened_count == len(closed_targets) == 2


def test_source_is_closed_by_a_signal_handler_during_its_write(port):
    has_handler_returned = threading.Event()

    def interrupt_write(target, forward):
        if target.startswith("/v1/updates") and not has_handler_returned.is_set():
            os.kill(os.getpid(), signal.SIGUSR1)
            has_handler_returned.wait(TIMEOUT_S)
        return forward()

    def close_source(*_):
        source.close()
        has_handler_returned.set()

    previous_handler = signal.signal(signal.SIGUSR1, close_source)
    try:
        with run_http_proxy(port, interrupt_write) as endpoint:
            with spantree.Client(endpoint, discover_nodes=False) as client:
                source = client.open_source("feed")
                with pytest.raises(spantree.WriteError, match="session_expired"):
                    source.apply_updates([Put(1, 1, 2, 5)], offset="1")
                assert has_handler_returned.is_set()
                with pytest.raises(spantree.WriteError, match="is closed"):
                    source.apply_updates([Put(2, 2, 3, 5)], offset="2")
                assert client.list_sources()[0].offset is None
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
