"""The Python client reports a version floor that a recovery has lost."""

import itertools

import functools

import pytest
import spantree
from spantree import Put
from spantree._errors import RetryableError
from spantree._transport import Transport
from spantree._writer import Writer


def test_client_reports_its_lost_floor_and_keeps_a_covered_one(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    covered_client, reading_client, writing_client = clients = [
        spantree.Client(cluster.get_endpoints()) for _ in range(3)
    ]
    for client in writing_client, covered_client:
        client.apply_updates([Put(1, 1, 2, 1)])
    cluster.kill_nodes([0])
    old_disk = cluster.copy_disk(0, "copy")
    cluster.start_and_wait([0])
    lost_version = reading_client.apply_updates([Put(2, 2, 3, 1)]).version
    assert writing_client.get_total().version == lost_version
    lose_later_writes(cluster, old_disk)

    with pytest.raises(spantree.WriteError, match="history_truncated"):
        writing_client.apply_updates([Put(4, 8, 9, 1)])
    assert cluster.list_link_ids(0, [4]) == []
    version = covered_client.apply_updates([Put(5, 7, 8, 1)]).version
    for client in reading_client, writing_client:
        for _ in range(2):
            with pytest.raises(spantree.SpantreeError, match="history_truncated"):
                client.is_in_tree(2)
        for read in (
            client.export_graph,
            functools.partial(client.export_site_links, [2]),
            functools.partial(client.run_what_if, [Put(7, 1, 3, 1)]),
        ):
            with pytest.raises(spantree.SpantreeError, match="history_truncated"):
                read()
        with pytest.raises(spantree.WriteError, match="history_truncated.*unknown_count=0"):
            client.apply_updates([Put(6, 6, 7, 1)])
    assert covered_client.get_total().version == version
    for client in clients:
        client.close()


def lose_later_writes(cluster, old_disk):
    cluster.kill_nodes([0])
    cluster.replace_disk(0, old_disk)
    cluster.recover_nodes([0])
    cluster.put_link(0, 3)


def test_client_reports_a_lost_version_below_or_between_its_floors(make_cluster, monkeypatch):
    monkeypatch.setattr("spantree._reader._MIN_VERSION_GAP", 100)
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    endpoints = cluster.get_endpoints()
    with spantree.Client(endpoints) as writing_client, spantree.Client(endpoints) as other_client:
        covered_version = writing_client.apply_updates([Put(1, 1, 2, 1)]).version
        cluster.kill_nodes([0])
        old_disk = cluster.copy_disk(0, "copy")
        cluster.start_and_wait([0])
        # This write is a jump of the floor too.
        lost_version = writing_client.apply_updates([Put(2, 2, 3, 1)] * 100).version
        lose_later_writes(cluster, old_disk)

        floor = other_client.get_total().version
        assert other_client.get_total(min_version=covered_version).version == floor
        with pytest.raises(spantree.SpantreeError, match="history_truncated"):
            other_client.is_in_tree(2, min_version=lost_version)
        with pytest.raises(spantree.SpantreeError, match="history_truncated"):
            writing_client.is_in_tree(2)


@pytest.mark.parametrize("is_bulk", [False, True])
@pytest.mark.parametrize("keeps_session", [False, True])
def test_put_links_reports_its_lost_request(make_cluster, monkeypatch, is_bulk, keeps_session):
    monkeypatch.setattr("spantree._writer.ROWS_PER_BATCH", 2)
    monkeypatch.setattr("spantree._writer._MIN_BULK_ROW_COUNT", 4 if is_bulk else 5)
    monkeypatch.setattr("spantree._writer._BULK_TIMEOUT_S", 30)
    # A timeout would make the outcome of the last request unknown.
    monkeypatch.setattr("spantree._transport.MIN_ATTEMPT_TIMEOUT_S", 30)
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    encode_body = Writer._encode_body
    request_indexes = itertools.count()

    def recover_before_last_request(writer, rows, literal_names):
        if next(request_indexes) == 1:
            lose_later_writes(cluster, old_disk)
        # A broken connection would make the outcome of the next request unknown.
        writer._transport.close_connections()
        return encode_body(writer, rows, literal_names)

    with spantree.Client(cluster.get_endpoints(), timeout_s=30) as client:
        if keeps_session:
            client.apply_updates([Put(1, 1, 2, 1)])
        cluster.kill_nodes([0])
        old_disk = cluster.copy_disk(0, "copy")
        cluster.start_and_wait([0])
        monkeypatch.setattr(Writer, "_encode_body", recover_before_last_request)
        with pytest.raises(spantree.WriteError, match="history_truncated") as error:
            client.put_links([(index, index, index + 1, 1) for index in range(10, 14)])
        assert error.value.stored_count == 0
        assert error.value.unknown_count == 2
        assert cluster.list_link_ids(0, range(10, 14)) == []
        with pytest.raises(spantree.WriteError, match="history_truncated.*unknown_count=0"):
            client.apply_updates([Put(6, 6, 7, 1)])


@pytest.mark.parametrize("keeps_session", [False, True])
def test_unknown_outcome_does_not_hide_lost_requests(make_cluster, monkeypatch, keeps_session):
    monkeypatch.setattr("spantree._writer.ROWS_PER_BATCH", 1)
    monkeypatch.setattr("spantree._transport.MIN_ATTEMPT_TIMEOUT_S", 30)
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    fetch_response = Transport.fetch_response
    # More lost requests than the window of a session.
    last_sequence = 40 + keeps_session

    open_response = Transport.open_response
    read_errors = []

    def fail_first_read(transport, request, *arguments):
        if request.target.startswith("/v1/tree") and read_errors:
            raise read_errors.pop()
        return open_response(transport, request, *arguments)

    def recover_during_last_request(transport, request, state, *arguments):
        if f"&sequence={last_sequence}&" in request.target:
            lose_later_writes(cluster, old_disk)
            state.may_be_applied = True
            read_errors.append(RetryableError("unavailable", "no forest replica serves yet"))
        return fetch_response(transport, request, state, *arguments)

    with spantree.Client(cluster.get_endpoints(), timeout_s=120) as client:
        if keeps_session:
            client.apply_updates([Put(1, 1, 2, 1)])
        cluster.kill_nodes([0])
        old_disk = cluster.copy_disk(0, "copy")
        cluster.start_and_wait([0])
        monkeypatch.setattr(Transport, "fetch_response", recover_during_last_request)
        monkeypatch.setattr(Transport, "open_response", fail_first_read)
        with pytest.raises(spantree.WriteError, match="history_truncated") as error:
            client.put_links([(index, index, index + 1, 1) for index in range(10, 50)])
        assert (error.value.stored_count, error.value.unknown_count) == (0, 40)


def test_write_error_counts_no_update_as_stored_after_a_loss():
    error = spantree.WriteError("history_truncated", "lost", stored_count=3, unknown_count=2)
    assert (error.stored_count, error.unknown_count) == (0, 5)
