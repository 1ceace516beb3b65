"""Short-lived clients and refused requests do not use up sessions or site names."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from api_client import open_connection, send_request
from cluster_processes import wait_until

HEADER = "link_id,site_a,site_b,cost\n"


def format_named_rows(prefix, row_count):
    return HEADER + "".join(f"{i},{prefix}-a{i},{prefix}-b{i},1\n" for i in range(row_count))


def fetch_names(cluster):
    return {site["name"] for site in cluster.client.fetch_json("/v1/sites")["sites"]}


def count_sessions(cluster):
    services = cluster.client.fetch_json("/v1/status")["services"]
    return next(entry["metrics"]["sessions"] for entry in services if entry["role"] == "log")


def send_on_connection(connection, method, path, body=None):
    connection.request(method, path, body)
    response = connection.getresponse()
    return response.status, json.load(response)


def test_closed_session_refuses_writes_and_commands_close_theirs(start_cluster, tmp_path):
    cluster = start_cluster(1)
    session = cluster.client.fetch_json("/v1/sessions", {})["session"]
    target = f"/v1/updates?session={session}&sequence=1"
    body = HEADER + "1,2,3,4\n"
    with closing(open_connection(cluster.endpoints[0])) as connection:
        assert send_on_connection(connection, "POST", target, body)[0] == 200
        wait_until(lambda: count_sessions(cluster) == 1, "the status counts the session")
        (tmp_path / "graph.csv").write_text(body)
        cluster.run_json_command("import", tmp_path / "graph.csv", "--job", "")
        for _ in range(2):
            assert send_on_connection(connection, "DELETE", f"/v1/sessions/{session}") == (200, {})
        status, answer = send_on_connection(connection, "POST", target, body)
        assert (status, answer["error"]["code"]) == (410, "session_expired")
        assert send_on_connection(connection, "DELETE", "/v1/sessions/abc")[0] == 400
    wait_until(lambda: count_sessions(cluster) == 0, "all sessions are closed")


def test_abandoned_sessions_block_no_writer_and_leave_retries_intact(start_cluster):
    cluster = start_cluster(1)
    updates = cluster.write_random_updates(7)

    def abandon_sessions(session_count):
        with closing(open_connection(cluster.endpoints[0])) as connection:
            for _ in range(session_count):
                assert send_on_connection(connection, "POST", "/v1/sessions")[0] == 200

    with ThreadPoolExecutor(64) as executor:
        list(executor.map(abandon_sessions, [260] * 64))
    assert cluster.client.repeat_last_write(updates) == {"first_version": 1, "version": 7}


def test_refused_requests_store_no_names(start_cluster):
    cluster = start_cluster(1)
    session = cluster.client.fetch_json("/v1/sessions", {})["session"]
    body = format_named_rows("refused", 3)
    for parameters, refused_body, expected_status in [
        ("", HEADER + "".join(f"{i},refused-a,refused-b,1\n" for i in range(1_000_001)), 413),
        ("", body + "9,Aachen,Bonn,x\n", 400),
        ("session=5&sequence=1", body, 410),
        (f"session={session}&sequence=99", body, 409),
        (f"session={session}&sequence=2", body, 503),
        ("name_bytes=999", body, 400),
        ("name_bytes=4", body + "Bonn", 400),
        ("name_bytes=6", body + "Bonn\n\n", 400),
        ("name_bytes=7", body + "Bonn\n7\n", 400),
    ]:
        target = f"/v1/updates?names=true&{parameters}"
        assert send_request(cluster.endpoints[0], target, refused_body).status == expected_status
    answer = cluster.client.fetch_json("/v1/sites/add?dry_run=true", {"sites": [{"name": "Bonn"}]})
    assert fetch_names(cluster) == set()

    body = f"{HEADER}1,Aachen,{answer['sites'][0]['site_id']},1\nBonn\n"
    response = cluster.client.send_with_retries("/v1/updates?names=true&name_bytes=5", body)
    assert response.parse_json() == {"first_version": 1, "version": 1}
    assert cluster.run_json_command("path-max", "Aachen", "Bonn")["connected"]


def test_import_whose_rows_are_refused_stores_no_names(start_cluster, tmp_path):
    cluster = start_cluster(1, "--max-memory-utilization", "0.01", "--memory-limit", "256MiB")
    wait_until(
        lambda: send_request(cluster.endpoints[0], "/v1/updates", HEADER + "1,2,3,4\n").status
        == 503,
        "the memory is full",
    )
    (tmp_path / "graph.csv").write_text(format_named_rows("refused", 3))
    result = cluster.run_client_command("import", tmp_path / "graph.csv", "--timeout", 1)
    assert "of its memory" in result.stderr and "no row was stored" in result.stderr
    assert "--history-size" in result.stderr
    assert fetch_names(cluster) == set()


def test_file_whose_names_do_not_fit_stores_nothing(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text(format_named_rows("first", 124_990))
    cluster.run_json_command("import", path)
    path.write_text(format_named_rows("refused", 11))
    assert "250000" in cluster.run_client_command("import", path, "--batch-rows", 2).stderr
    path.write_text(format_named_rows("last", 10))
    assert cluster.run_json_command("import", path, "--batch-rows", 2)["version"] == 125_000
    assert len(fetch_names(cluster)) == 250_000
