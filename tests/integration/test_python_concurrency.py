"""One client of the Python package in several threads and processes, and its sessions."""

import multiprocessing
import pickle
import queue
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import spantree
from cluster_processes import REPOSITORY, TIMEOUT_S, wait_until
from spantree import Delete, InTreeQuery, Link, PathMaxQuery, Put, Reprice


def wait_for_session_count(cluster, expected):
    def has_session_count():
        services = cluster.client.fetch_json("/v1/status")["services"]
        counts = [entry["metrics"]["sessions"] for entry in services if entry["role"] == "log"]
        return counts == [expected]

    wait_until(has_session_count, f"the cluster has {expected} sessions")


def run_in_forked_child(function):
    child = multiprocessing.get_context("fork").Process(target=function, daemon=True)
    child.start()
    child.join(TIMEOUT_S)
    assert child.exitcode == 0


def test_forked_children_use_their_own_connections_and_sessions(start_cluster):
    cluster = start_cluster(1)
    client = spantree.Client(cluster.endpoints)
    client.put_links([(0, 0, 1, 1)])

    def write_and_read_links(link_ids):
        for link_id in link_ids:
            client.put_links([(link_id, 0, link_id, link_id)])
            assert client.get_link(link_id).link == Link(link_id, 0, link_id, link_id)
        if link_ids.start % 2:
            client.close()

    children = [
        multiprocessing.get_context("fork").Process(
            target=write_and_read_links, args=[range(start, 101, 4)], daemon=True
        )
        for start in range(1, 5)
    ]
    for child in children:
        child.start()
    for child in children:
        child.join(TIMEOUT_S)
    assert [child.exitcode for child in children] == [0] * 4
    wait_for_session_count(cluster, 1)
    assert client.apply_updates([Delete(0)]).version == 102


def test_fork_inherits_no_lock_watch_or_pending_update(start_cluster):
    client = spantree.Client(start_cluster(1).endpoints)
    writer, changes = client.create_batch_writer(), client.watch_tree()
    assert writer.submit_update(Put(1, 1, 2, 1)).result() == next(changes).version == 1

    def use_inherited_objects():
        with pytest.raises(RuntimeError, match="pending at a fork"):
            unsent.result()
        assert writer.submit_update(Reprice(1, 3)).result() == 3
        assert [next(changes).version, next(changes).version] == [2, 3]

    # The sending thread blocks on this lock after its request, so the next update stays queued.
    lock = client._reader._lock.get_value()
    with ThreadPoolExecutor(1) as lock_holder:
        lock_holder.submit(lock.acquire).result()
        try:
            writer.submit_update(Reprice(1, 2))
            wait_until(lambda: client.get_status()["visible_version"] == 2, "version 2 is visible")
            unsent = writer.submit_update(Reprice(1, 4))
            run_in_forked_child(use_inherited_objects)
        finally:
            lock_holder.submit(lock.release)
    assert unsent.result() == 4
    assert [next(changes).total_cost for _ in range(3)] == [2, 3, 4]


def test_pickled_client_keeps_its_floor_and_releases_its_sessions(start_cluster):
    cluster = start_cluster(1)
    with spantree.Client(cluster.endpoints) as client:
        client.put_links([(0, 0, 1, 1)])
        assert pickle.loads(pickle.dumps(client)).version_floor == 1
        links = [Link(index, 0, index, index) for index in range(1, 41)]
        with multiprocessing.get_context("spawn").Pool(2) as pool:
            results = pool.map(client.put_links, [[link] for link in links])
            assert sorted(result.version for result in results) == list(range(2, 42))
            assert [answer.link for answer in pool.map(client.get_link, range(1, 41))] == links
            wait_for_session_count(cluster, 1)


def test_closed_dropped_and_exiting_clients_leave_no_session(start_cluster):
    cluster = start_cluster(1)
    client = spantree.Client(cluster.endpoints)
    for _ in range(3):
        with pytest.raises(spantree.WriteError, match="invalid_argument"):
            client.put_links([(1, "a\tb", 1, 1)])
    client.apply_updates([Delete(1)])
    spantree.Client(cluster.endpoints).apply_updates([Delete(1)])
    program = f"""
import spantree
writer = spantree.Client({cluster.endpoints}).create_batch_writer()
writer.submit_update(spantree.Delete(1))
"""
    subprocess.run([sys.executable, "-c", program], cwd=REPOSITORY / "clients/python", check=True)
    assert client.get_total().version == 3
    wait_for_session_count(cluster, 1)
    client.close()
    wait_for_session_count(cluster, 0)

    assert client.apply_updates([Delete(1)]).version == 4
    with cluster.pause_node(0):
        client.close()
    assert client.apply_updates([Delete(1)]).version == 5
    cluster.kill_node(0)
    client.close()


def test_linearizable_read_stays_at_a_floor_inside_a_bulk_run(start_cluster):
    cluster = start_cluster(1)
    updates = [{"op": "put", "link_id": 1, "site_a": 1, "site_b": 2, "cost": 3}]
    version = cluster.client.stage_updates(updates)
    client = spantree.Client(cluster.endpoints, linearizable=True, min_version=version)
    with ThreadPoolExecutor() as executor:
        answers = executor.map(lambda read: read(), [client.get_total, client.export_tree])
        assert [answer.version for answer in answers] == [1, 1]


def test_shared_client_stays_at_its_floor_during_its_bulk_import(start_cluster, monkeypatch):
    monkeypatch.setattr("spantree._writer._MIN_BULK_ROW_COUNT", 1)
    client = spantree.Client(start_cluster(1).endpoints, linearizable=True)
    with ThreadPoolExecutor() as executor:
        rows = [(index, index % 100, 100, index) for index in range(100_001)]
        write = executor.submit(client.put_links, rows)
        while not write.done():
            floor = client.version_floor or 0
            assert client.get_total().version >= floor
    assert write.result().version == client.version_floor == client.get_total().version == 100_001


def test_batch_writer_keeps_the_order_of_each_thread(start_cluster, monkeypatch):
    monkeypatch.setattr("spantree._batching.ROWS_PER_BATCH", 100)
    cluster = start_cluster(3)
    client = spantree.Client(cluster.endpoints)
    has_started = threading.Event()

    def submit_updates(link_id):
        results = [writer.submit_update(Put(link_id, link_id, 9, 0))]
        results[0].add_done_callback(lambda _: has_started.set())
        return results + [writer.submit_update(Reprice(link_id, cost)) for cost in range(1, 2000)]

    with client.create_batch_writer() as writer, ThreadPoolExecutor(4) as executor:
        thread_results = executor.map(submit_updates, range(4))
        assert has_started.wait(TIMEOUT_S)
        cluster.kill_node(0)
    versions = [[pending.result(0) for pending in results] for results in thread_results]
    assert versions == list(map(sorted, versions))
    assert sorted(sum(versions, [])) == list(range(1, 8001))
    assert client.get_total() == spantree.Total(8000, 4 * 1999, 4, 5, 1)


def test_batch_writer_stores_nothing_after_a_refused_update(start_cluster):
    client = spantree.Client(start_cluster(1).endpoints)
    writer = client.create_batch_writer()
    with pytest.raises(ValueError, match="cost nan"):
        writer.submit_update(Reprice(1, float("nan")))
    assert writer.submit_update(Delete(1)).result() == 1
    refused = writer.submit_update(Put(1, "a\tb", 2, 3))
    for call in refused.result, writer.flush, lambda: writer.submit_update(Delete(1)):
        with pytest.raises(spantree.WriteError, match="stored_count=1, unknown_count=0"):
            call()
    assert client.get_total().version == 1


def test_batch_reader_fails_only_the_invalid_query(start_cluster):
    cluster = start_cluster(1)
    client = spantree.Client(cluster.endpoints)
    client.put_links([(index, "hub", index, index) for index in range(0, 50, 2)])
    queries = [spantree.TotalQuery(), *map(InTreeQuery, range(50))]
    queries += [PathMaxQuery("hub", index) for index in range(50)]
    completed = queue.SimpleQueue()
    with client.create_batch_reader() as reader, cluster.pause_node(0):
        results = list(map(reader.submit_query, [*queries, PathMaxQuery("absent", 1), *queries]))
        invalid = results.pop(len(queries))
        invalid.add_done_callback(completed.put)
    assert [pending.result(0) for pending in results] == 2 * client.run_queries(queries)
    assert "absent" in completed.get(timeout=TIMEOUT_S).exception().message
