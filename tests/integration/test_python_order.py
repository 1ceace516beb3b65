"""No write of a Python client applies after a later one, and each error states what was stored."""

import http.server
import itertools
import json
import pickle
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue

import pytest
import spantree
from api_client import open_connection, send_request
from cluster_processes import TIMEOUT_S, wait_until
from spantree import Delete, Put, Reprice
from spantree._polling_socket import PollingSocket
from spantree._sessions import UnacknowledgedSessions


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    """Calls server.handle_request(path, body, forward_request), and sends the bytes it returns."""

    def do_GET(self):
        body = self.rfile.read(int(self.headers["Content-Length"] or 0))

        def forward_request():
            connection = open_connection(self.server.endpoint)
            connection.request(self.command, self.path, body)
            with connection.getresponse() as response:
                content = response.read()
            connection.close()
            head = f"HTTP/1.1 {response.status} OK\r\nConnection: close\r\n"
            return f"{head}Content-Length: {len(content)}\r\n\r\n".encode() + content

        self.wfile.write(self.server.handle_request(self.path, body, forward_request))

    do_POST = do_DELETE = do_GET


@pytest.fixture
def proxy(start_cluster):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler)
    server.endpoint = start_cluster(1).endpoints[0]
    server.url = f"127.0.0.1:{server.server_port}"
    server.handle_request = lambda path, body, forward_request: forward_request()
    threading.Thread(target=server.serve_forever, args=[0.01]).start()
    yield server
    server.shutdown()
    server.server_close()


def create_idle_sessions(client, proxy):
    """Two concurrent writes leave two sessions."""
    barrier = threading.Barrier(2)

    def wait_for_other_write(path, body, forward_request):
        if path.startswith("/v1/updates") and next(write_indices) < 2:
            barrier.wait(TIMEOUT_S)
        return forward_request()

    write_indices, proxy.handle_request = itertools.count(), wait_for_other_write
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(client.put_links, [[(1, 1, 2, 10)]] * 2))


def hold_stale_writes(proxy):
    """Returns a list that collects the requests with the cost 5000, which get no response."""
    held_requests = []

    def hold_request(path, body, forward_request):
        if b'"5000"' not in body:
            return forward_request()
        held_requests.append((path, body.decode()))
        return b""

    proxy.handle_request = hold_request
    return held_requests


@pytest.mark.parametrize("is_interrupted", [False, True])
@pytest.mark.parametrize("is_copied", [False, True])
def test_abandoned_write_never_applies_after_a_later_one(
    proxy, monkeypatch, is_interrupted, is_copied
):
    client = spantree.Client(proxy.url, discover_nodes=False)
    create_idle_sessions(client, proxy)
    held_requests = hold_stale_writes(proxy)

    def interrupt_call(*arguments):
        wait_until(lambda: held_requests, "the proxy has the request")
        raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        patch.setattr(client._writer, "_timeout_s", 0)
        if is_interrupted:
            patch.setattr(PollingSocket, "recv_into", interrupt_call)
        with pytest.raises(KeyboardInterrupt if is_interrupted else spantree.WriteError):
            client.apply_updates([Reprice(1, 5000)])
    later_client = pickle.loads(pickle.dumps(client)) if is_copied else client
    assert later_client.apply_updates([Reprice(1, 50)]).version == 3
    assert send_request(proxy.endpoint, *held_requests[0]).status == 410
    assert later_client.get_total().total_cost == 50


def test_write_fails_without_effect_until_the_abandoned_session_has_ended(proxy, monkeypatch):
    client = spantree.Client(proxy.url, discover_nodes=False)
    create_idle_sessions(client, proxy)
    held_requests = hold_stale_writes(proxy)
    hold_request = proxy.handle_request
    with monkeypatch.context() as patch:
        patch.setattr(client._writer, "_timeout_s", 0)
        with pytest.raises(spantree.WriteError, match="unknown_count=1"):
            client.apply_updates([Reprice(1, 5000)])
        proxy.handle_request = lambda path, *arguments: (
            b"" if path.startswith("/v1/sessions/") else hold_request(path, *arguments)
        )
        with pytest.raises(spantree.WriteError, match="stored_count=0, unknown_count=0"):
            client.apply_updates([Reprice(1, 50)])
        client.close()
    proxy.handle_request = hold_request
    assert client.apply_updates([Reprice(1, 60)]).version == 3
    assert send_request(proxy.endpoint, *held_requests[0]).status == 410


@pytest.mark.parametrize("uses_second_writer", [False, True])
def test_write_follows_the_pending_updates_of_a_batch_writer(proxy, uses_second_writer):
    client = spantree.Client(proxy.url, discover_nodes=False)
    client.put_links([(1, 1, 2, 10)])
    has_later_write = threading.Event()

    def delay_stale_write(path, body, forward_request):
        if b'"5000"' in body:
            has_later_write.wait(0.5)
        response = forward_request()
        if b'"50"' in body:
            has_later_write.set()
        return response

    proxy.handle_request = delay_stale_write
    pending = client.create_batch_writer().submit_update(Reprice(1, 5000))
    if uses_second_writer:
        version = client.create_batch_writer().submit_update(Reprice(1, 50)).result()
    else:
        version = client.apply_updates([Reprice(1, 50)]).version
    assert (pending.result(), version) == (2, 3)


def hold_requests(proxy):
    """Returns the event that releases them."""
    is_released = threading.Event()
    proxy.handle_request = lambda path, body, forward: is_released.wait(TIMEOUT_S) and forward()
    return is_released


@pytest.mark.parametrize("uses_second_writer", [False, True])
def test_write_in_a_callback_does_not_overtake_its_submission(proxy, uses_second_writer):
    client = spantree.Client(proxy.url, discover_nodes=False)
    writer, versions = client.create_batch_writer(), SimpleQueue()

    def write_twice(_):
        pending = writer.submit_update(Reprice(1, 2))
        if uses_second_writer:
            version = client.create_batch_writer().submit_update(Reprice(1, 3)).result()
        else:
            version = client.apply_updates([Reprice(1, 3)]).version
        versions.put((pending.result(0), version))

    is_released = hold_requests(proxy)
    writer.submit_update(Put(1, 1, 2, 1)).add_done_callback(write_twice)
    is_released.set()
    assert versions.get(timeout=TIMEOUT_S) == (2, 3)
    assert client.get_total().total_cost == 3


def test_callbacks_of_two_writers_may_write_through_each_other(proxy):
    client = spantree.Client(proxy.url, discover_nodes=False)
    writers = [client.create_batch_writer() for _ in range(2)]
    barrier, versions = threading.Barrier(2), SimpleQueue()

    def write_through_other(index):
        barrier.wait(TIMEOUT_S)
        pending = writers[1 - index].submit_update(Delete(1))
        version = client.apply_updates([Delete(1)]).version
        versions.put((pending.result(0), version))

    def submit_with_callback(index):
        pending = writers[index].submit_update(Delete(1))
        pending.add_done_callback(lambda _: write_through_other(index))

    is_released = hold_requests(proxy)
    threads = [threading.Thread(target=submit_with_callback, args=[index]) for index in range(2)]
    for thread in threads:
        thread.start()
        thread.join()
    is_released.set()
    pairs = [versions.get(timeout=TIMEOUT_S) for _ in writers]
    assert sorted(itertools.chain(*pairs)) == [3, 4, 5, 6]
    assert all(submitted < direct for submitted, direct in pairs)


def test_direct_write_does_not_wait_for_a_callback(proxy):
    client = spantree.Client(proxy.url, discover_nodes=False)
    writer, events = client.create_batch_writer(), SimpleQueue()
    has_written = threading.Event()

    def wait_for_write(_):
        events.put("started")
        events.put(has_written.wait(TIMEOUT_S))

    is_released = hold_requests(proxy)
    writer.submit_update(Delete(1)).add_done_callback(wait_for_write)
    is_released.set()
    assert events.get(timeout=TIMEOUT_S) == "started"
    writer.submit_update(Delete(2)).add_done_callback(lambda done: events.put(done.result()))
    assert client.apply_updates([Delete(3)]).version == 3
    has_written.set()
    assert [events.get(timeout=TIMEOUT_S) for _ in range(2)] == [True, 2]


def test_callbacks_of_two_queues_may_fill_each_other(proxy, monkeypatch):
    monkeypatch.setattr("spantree._batching.ROWS_PER_BATCH", 2)
    client = spantree.Client(proxy.url, discover_nodes=False)
    reader, writer = client.create_batch_reader(), client.create_batch_writer()
    barrier, last_results = threading.Barrier(2), SimpleQueue()

    def submit_query():
        return reader.submit_query(spantree.TotalQuery())

    def submit_update():
        return writer.submit_update(Delete(1))

    def fill_queue(submit_item):
        barrier.wait(TIMEOUT_S)
        last_results.put([submit_item() for _ in range(5)][-1])

    is_released = hold_requests(proxy)
    submit_query().add_done_callback(lambda _: fill_queue(submit_update))
    submit_update().add_done_callback(lambda _: fill_queue(submit_query))
    is_released.set()
    for _ in range(2):
        assert last_results.get(timeout=TIMEOUT_S).exception(TIMEOUT_S) is None
    assert client.get_total().version == 6


def test_session_whose_request_succeeds_during_the_listing_is_not_abandoned():
    class LockThatIsReleasedAtItsCheck:
        def locked(self):
            sessions.remove_session("1")
            return False

    sessions = UnacknowledgedSessions(["2"])
    sessions._locks["1"] = LockThatIsReleasedAtItsCheck()
    assert sessions.list_abandoned_ids() == ["2"]


def test_numbered_links_do_not_replace_those_of_a_concurrent_call(proxy):
    def put_competing_link(path, body, forward_request):
        if path.startswith("/v1/updates"):
            spantree.Client(proxy.endpoint).put_links([(7, 8, 5)], first_link_id=2)
        return forward_request()

    client = spantree.Client(proxy.url, discover_nodes=False)
    proxy.handle_request = put_competing_link
    with pytest.raises(spantree.WriteError, match="conflict.*stored_count=0, unknown_count=0"):
        client.put_links([(1, 2, 10), (2, 3, 20)])
    proxy.handle_request = lambda path, body, forward_request: forward_request()
    client.put_links([(site, site + 1, 1) for site in range(10, 20_011)], first_link_id=3)
    assert client.get_total().total_cost == 20_006


def submit_with_interrupt(writer, event_index):
    """Raises KeyboardInterrupt at a call or return, where Python runs signal handlers."""
    event_indices = itertools.count()

    def interrupt_at_event(frame, event, argument):
        caller = frame if event.startswith("c_") else frame.f_back
        if event != "c_call" and caller.f_code.co_filename.endswith("_batching.py"):
            if next(event_indices) == event_index:
                raise KeyboardInterrupt

    sys.setprofile(interrupt_at_event)
    try:
        writer.submit_update(Delete(2))
    except KeyboardInterrupt:
        return True
    finally:
        sys.setprofile(None)
    return False


def test_batch_writer_keeps_its_order_after_an_interrupt_anywhere(proxy):
    client = spantree.Client(proxy.url, discover_nodes=False)
    client.put_links([(1, 1, 2, 10)])
    has_first_request, has_second_request = threading.Event(), threading.Event()

    def delay_first_request(path, body, forward_request):
        if b'"5000"' in body:
            has_first_request.set()
            has_second_request.wait(0.05)
        response = forward_request()
        if b'"50"' in body:
            has_second_request.set()
        return response

    proxy.handle_request = delay_first_request
    for event_index in itertools.count():
        has_first_request.clear()
        has_second_request.clear()
        with client.create_batch_writer() as writer:
            was_interrupted = submit_with_interrupt(writer, event_index)
            results = [writer.submit_update(Reprice(1, 5000))]
            assert has_first_request.wait(TIMEOUT_S)
            results.append(writer.submit_update(Reprice(1, 50)))
        assert results[0].result(0) + 1 == results[1].result(0), event_index
        if not was_interrupted:
            break
    assert event_index > 10


@pytest.mark.parametrize("callback_name", ["exit", "wait"])
def test_callback_cannot_stop_the_sending_thread(proxy, caplog, callback_name):
    writer = spantree.Client(proxy.url, discover_nodes=False).create_batch_writer()
    has_request, has_callback = threading.Event(), threading.Event()

    def wait_for_callback(path, body, forward_request):
        has_request.set()
        has_callback.wait(TIMEOUT_S)
        return forward_request()

    proxy.handle_request = wait_for_callback
    first = writer.submit_update(Delete(1))
    assert has_request.wait(TIMEOUT_S)
    second = writer.submit_update(Delete(2))
    first.add_done_callback(sys.exit if callback_name == "exit" else lambda _: second.result(20))
    has_callback.set()
    assert second.result(10) == 2
    assert caplog.records[0].exc_info[0] is (
        SystemExit if callback_name == "exit" else RuntimeError
    )


def test_response_that_ends_anywhere_is_retried(proxy):
    client = spantree.Client(proxy.url, discover_nodes=False)
    client.put_links([(1, 1, 2, 10)])
    byte_counts = []

    def truncate_response(path, body, forward_request):
        return forward_request()[: byte_counts.pop() if byte_counts else None]

    proxy.handle_request = truncate_response
    for version, byte_count in enumerate(range(0, 90, 3), 2):
        byte_counts.append(byte_count)
        assert client.put_links([Put(1, 1, 2, version)]).version == version
        byte_counts.append(byte_count)
        assert client.get_total().total_cost == version


@pytest.mark.parametrize("status, code", [(504, "GatewayTimeout"), (502, "unavailable"), (503, 14)])
def test_error_object_of_a_proxy_leaves_the_outcome_unknown(proxy, monkeypatch, status, code):
    client = spantree.Client(proxy.url, discover_nodes=False)
    client.put_links([(1, 1, 2, 10)])

    def replace_response(path, body, forward_request):
        forward_request()
        error = json.dumps({"error": {"code": code, "message": "no response"}})
        return f"HTTP/1.1 {status} Error\r\nConnection: close\r\n\r\n{error}".encode()

    proxy.handle_request = replace_response
    monkeypatch.setattr(client._writer, "_timeout_s", 0)
    with pytest.raises(spantree.WriteError, match="outcome_unknown.*unknown_count=1"):
        client.apply_updates([Delete(1)])


def test_failed_read_of_put_links_raises_write_error(proxy, monkeypatch):
    monkeypatch.setattr("spantree._writer._MIN_BULK_ROW_COUNT", 2)
    client = spantree.Client(proxy.url, discover_nodes=False)
    refusal = b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
    proxy.handle_request = lambda path, body, forward_request: refusal
    for links in [(1, 2, 3)], [(1, 1, 2, 3), (2, 2, 3, 4)]:
        with pytest.raises(spantree.WriteError, match="forbidden.*stored_count=0, unknown_count=0"):
            client.put_links(links)
    proxy.handle_request = lambda path, body, forward_request: (
        refusal if "min_version=2" in path else forward_request()
    )
    with pytest.raises(spantree.WriteError, match="forbidden.*stored_count=2, unknown_count=0"):
        client.put_links(links)
