"""A feed that stores its offset applies exactly once, whatever happens to its writers and nodes."""

import itertools
import json
import signal
import subprocess
import sys
from contextlib import contextmanager
from urllib.request import urlopen

import pytest
import spantree
from api_client import ApiClient
from cluster_processes import REPOSITORY, TIMEOUT_S, wait_until
from spantree import Put, Source

# Record N puts link N. The offset is the number of records, so it equals the graph's version.
WRITER_PROGRAM = """
import sys, spantree
source = spantree.Client(sys.argv[1:]).open_source("feed")
while True:
    start = int(source.offset or 0)
    end = start + 1 + start % 3
    puts = [spantree.Put(index, f"site {index}", "root", 1) for index in range(start, end)]
    source.apply_updates(puts, offset=str(end))
"""


def get_record_count(client):
    return sum(int(source.offset or 0) for source in client.list_sources())


def wait_for_records(client):
    """A request has at most 3 records, so an earlier writer's last one does not suffice."""
    start = get_record_count(client)
    wait_until(lambda: get_record_count(client) > start + 3, "the writer has stored records")


@contextmanager
def run_writer(cluster, client):
    command = [sys.executable, "-c", WRITER_PROGRAM, *cluster.endpoints]
    with subprocess.Popen(
        command, cwd=REPOSITORY / "clients/python", stderr=subprocess.PIPE, text=True
    ) as process:
        try:
            wait_for_records(client)
            yield process
        finally:
            process.kill()


def check_graph_matches_offset(client, source):
    """Writes the next record, which makes unacknowledged ones visible, and returns its version."""
    record_count = int(source.offset) + 1
    put = Put(record_count - 1, f"site {record_count - 1}", "root", 1)
    version = source.apply_updates([put], offset=str(record_count)).version
    assert client.get_total().link_count == record_count
    return version


def test_feed_applies_exactly_once_through_kills_of_writers_and_nodes(start_cluster):
    cluster = start_cluster(3, "--checkpoint-interval-updates", "20")
    with spantree.Client(cluster.endpoints) as client:
        for kills_writer_first in (False, True):
            with run_writer(cluster, client) as writer:
                leader = client.get_status()["leader"] or 0
                if kills_writer_first:
                    writer.kill()
                cluster.kill_node(leader)
                if not kills_writer_first:
                    wait_for_records(client)
            cluster.restart_node(leader)
            ApiClient(cluster.endpoints).wait_until_healthy()
        with run_writer(cluster, client):
            for node in range(3):
                cluster.kill_node(node)
        for node in range(3):
            cluster.restart_node(node)
        with client.open_source("feed") as source:
            assert check_graph_matches_offset(client, source) == int(source.offset)


def test_paused_predecessor_is_fenced(start_cluster):
    cluster = start_cluster(1)
    with spantree.Client(cluster.endpoints) as client, run_writer(cluster, client) as writer:
        writer.send_signal(signal.SIGSTOP)
        with client.open_source("feed") as source:
            writer.send_signal(signal.SIGCONT)
            assert "expired" in writer.communicate(timeout=TIMEOUT_S)[1]
            assert client.list_sources() == [Source("feed", source.offset, 0)]
            assert check_graph_matches_offset(client, source) == int(source.offset)


def test_backup_under_writes_has_the_offset_of_its_version(start_cluster, tmp_path):
    cluster = start_cluster(1)
    with spantree.Client(cluster.endpoints) as client, run_writer(cluster, client):
        for index in range(3):
            directory = tmp_path / f"backup-{index}"
            version = cluster.run_json_command("backup", directory)["version"]
            manifest = json.loads((directory / "manifest.json").read_text())
            assert [source["offset"] for source in manifest["sources"]] == [str(version)]
    restored = start_cluster(1)
    restored.run_json_command("restore", directory)
    with spantree.Client(restored.endpoints) as client, client.open_source("feed") as source:
        assert source.offset == str(version)
        check_graph_matches_offset(client, source)


def test_backup_command_of_an_earlier_release_cannot_omit_the_offsets(start_cluster):
    cluster = start_cluster(1)
    # The first BackupRequest of those commands: only the field `layout`.
    target, body = "/v1/admin/backup", "\x0a\x00"
    urlopen(cluster.endpoints[0] + target, body.encode(), TIMEOUT_S).close()
    with spantree.Client(cluster.endpoints) as client:
        client.open_source("feed").close()
    response = ApiClient(cluster.endpoints).send_with_retries(target, body)
    assert response.status == 400 and "has source offsets" in response.text


def test_offsets_of_a_bulk_run_take_no_versions(start_cluster):
    cluster = start_cluster(1)
    api = ApiClient(cluster.endpoints)
    session = api.fetch_json("/v1/sessions", {})["session"]
    expected = {"name": "copy", "offset": None, "updates_after_offset": 0, "session": session}
    assert api.fetch_json(f"/v1/sources/copy?session={session}", {}) == expected
    sequences = itertools.count(1)

    def send_links(parameters, *link_ids):
        puts = [dict(op="put", link_id=link, site_a=0, site_b=link, cost=1) for link in link_ids]
        body = {"session": session, "sequence": next(sequences), "updates": puts}
        return api.send_with_retries(f"/v1/updates?{parameters}", json.dumps(body)).parse_json()

    assert send_links("bulk=stage&offset=a", 1, 2)["staged_version"] == 2
    assert send_links("bulk=stage&offset=b") == {}
    assert send_links("bulk=stage_last", 3)["staged_version"] == 3
    assert api.fetch_json("/v1/sources/copy") == expected | {
        "offset": "b",
        "updates_after_offset": 1,
    }
    assert api.fetch_json("/v1/tree?min_version=3")["link_count"] == 3


def test_invalid_requests_name_their_cause(start_cluster):
    api = ApiClient(start_cluster(1).endpoints)
    for target, expected_status, expected_text in [
        ("/v1/updates?offset=a", 400, "needs a session that has opened a source"),
        ("/v1/updates?offset=", 400, "offset has 0 bytes"),
        (f"/v1/updates?offset={'a' * 1025}", 400, "offset has 1025 bytes"),
        ("/v1/updates?offset=%FF", 400, "not UTF-8"),
        ("/v1/updates", 400, "updates is empty"),
        ("/v1/sources/a%20b?session=1", 400, "source name"),
        ("/v1/sources/?session=1", 400, "source name"),
        (f"/v1/sources/{'a' * 129}?session=1", 400, "source name"),
        ("/v1/sources/feed?session=1", 410, "session 1"),
    ]:
        response = api.send_with_retries(target, '{"updates":[]}')
        assert response.status == expected_status and expected_text in response.text, target
    assert api.send_with_retries("/v1/sources/feed").status == 404


def test_python_writer_and_commands(start_cluster):
    cluster = start_cluster(1)
    offset = '{"0/1": "a+b &é%41\0"}'.ljust(1023)
    with spantree.Client(cluster.endpoints) as client:
        with client.open_source("db:links") as source:
            source.store_offset(offset)
            assert client.version_floor is None
            source.put_links([(1, 1, 2, 5)], offset=None)
            with pytest.raises(ValueError, match="1025 bytes"):
                source.store_offset(offset + " ")
            with pytest.raises(ValueError, match="need a link_id"):
                source.put_links([(1, 2, 5)], offset="a")
            with pytest.raises(spantree.WriteError, match="call open_source again"):
                source.store_offset("b")
        with client.open_source("db:links") as source:
            with pytest.raises(spantree.WriteError, match="invalid_argument"):
                source.apply_updates([Put(2, "St John's", "St John’s", 1)], offset="a")
            with pytest.raises(spantree.WriteError, match="call open_source again"):
                source.store_offset("b")
        assert client.list_sources() == [Source("db:links", offset, 1)]
        assert cluster.run_json_command("sources", "list")["sources"][0]["offset"] == offset

        with client.open_source("db:links") as source:
            assert (source.offset, source.updates_after_offset) == (offset, 1)
            cluster.run_json_command("sources", "delete", "db:links")
            with pytest.raises(spantree.WriteError, match="session_expired"):
                source.store_offset("c")
        assert (
            "does not exist" in cluster.run_client_command("sources", "delete", "db:links").stderr
        )
        with pytest.raises(ValueError, match="has a slash"):
            client.open_source("db/links")
        client.open_source("other").close()
        client.delete_source("other")
        assert client.list_sources() == []
        assert client.get_total().link_count == 1


def test_only_the_last_request_of_a_large_write_stores_the_offset(start_cluster, monkeypatch):
    monkeypatch.setattr(spantree._writer, "ROWS_PER_BATCH", 2)
    send_write = spantree._sessions.SessionPool.send_write_in_session
    states = []

    def record_state_after_write(*arguments):
        versions = send_write(*arguments)
        states.extend(client.list_sources())
        return versions

    monkeypatch.setattr(
        spantree._sessions.SessionPool, "send_write_in_session", record_state_after_write
    )
    with spantree.Client(start_cluster(1).endpoints) as client, client.open_source("a") as source:
        source.apply_updates([spantree.Delete(1)] * 5, offset="end")
    assert states == [Source("a", None, 2), Source("a", None, 4), Source("a", "end", 0)]
