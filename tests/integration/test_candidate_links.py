"""The links of sites and the graph export, through HTTP, the commands and Python."""

import http.client
import io
import json
import os
import select
import signal
import subprocess
from decimal import Decimal

import pytest
import spantree
from api_client import open_connection, send_request
from cluster_processes import BINARY, TIMEOUT_S
from graph_model import index_links, parse_csv

# Their CSV exceeds the buffers of the sockets and the pages that a node reads ahead.
LARGE_LINK_COUNT = 600_000
FIRST_LARGE_ID = 10**18
NAMED_GRAPH = """link_id,site_a,site_b,cost
1,Zürich,"Portland, OR",1.5
2,Zürich,'=cmd,2
3,'=cmd,"Portland, OR",3
4,7,7,-4
5,7,Oslo,5
"""


def select_links(model, sites):
    return {
        link_id: link
        for link_id, link in model.links.items()
        if link["site_a"] in sites or link["site_b"] in sites
    }


def assert_csv_has_links(text, expected_links):
    rows = parse_csv(text)
    assert len(rows) == len(expected_links)
    assert index_links(rows) == expected_links


def run_export(cluster, *arguments):
    result = cluster.run_client_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def import_text(cluster, text, *flags):
    path = cluster.directory / "graph.csv"
    path.write_text(text)
    cluster.run_json_command("import", path, *flags)


def import_large_graph(cluster):
    """Returns its lines. Site 0 is a hub."""
    ids = range(FIRST_LARGE_ID, FIRST_LARGE_ID + LARGE_LINK_COUNT)
    lines = ["link_id,site_a,site_b,cost", *(f"{id},0,{id},{id % 997}.0123456789" for id in ids)]
    import_text(cluster, "\n".join(lines))
    cluster.client.wait_until_healthy()
    return lines


def start_download(cluster):
    connection = open_connection(cluster.endpoints[0])
    connection.request("GET", "/v1/links")
    response = connection.getresponse()
    assert response.status == 200, response.read()
    return response


def test_every_interface_matches_the_model(start_cluster):
    cluster = start_cluster(5)
    cluster.import_random_graph()
    cluster.write_random_updates(200)
    model = cluster.model
    sites = [link["site_a"] for link in list(model.links.values())[:30]] + ["123456789"]
    site_links = select_links(model, sites)
    assert 30 <= len(site_links) < len(model.links)

    body = json.dumps({"sites": [{"site": site} for site in sites]})
    response = cluster.client.send_with_retries("/v1/sites/links", body)
    assert int(response.headers["Spantree-Version"]) == model.version
    assert_csv_has_links(response.text, site_links)
    assert_csv_has_links(cluster.client.send_with_retries("/v1/links").text, model.links)

    assert_csv_has_links(run_export(cluster, "links", *sites), site_links)
    assert_csv_has_links(run_export(cluster, "export", "--graph"), model.links)
    assert index_links(cluster.run_json_command("links", *sites)["links"]) == site_links

    with spantree.Client(cluster.endpoints) as client:
        stream = client.export_site_links(map(int, sites))
        assert stream.version == model.version
        assert sorted(stream) == sorted(
            spantree.Link(int(link_id), int(site_a), int(site_b), Decimal(cost))
            for link_id, site_a, site_b, cost in (link.values() for link in site_links.values())
        )
        with pytest.raises(ValueError, match="only once"):
            list(stream)
        assert list(client.export_site_links([])) == []
        output = io.BytesIO()
        assert client.export_graph().write_csv(output) == len(model.links)
        assert_csv_has_links(output.getvalue().decode(), model.links)


def test_names_select_sites_and_survive_an_import(start_cluster, tmp_path):
    cluster = start_cluster(1)
    import_text(cluster, NAMED_GRAPH)
    links = index_links(parse_csv(NAMED_GRAPH))
    expected = {link_id: links[link_id] for link_id in "1235"}
    assert_csv_has_links(run_export(cluster, "links", "Zürich", "Portland, OR", "Oslo"), expected)

    path = tmp_path / "sites.csv"
    path.write_bytes('\ufeffSite\r\nZürich\r\n"Portland, OR"\r\n\r\n Oslo '.encode())
    assert_csv_has_links(run_export(cluster, "links", "--file", path), expected)
    path.write_bytes("Zürich\nPortland, OR\n".encode("windows-1252"))
    flags = ["--file", path, "--encoding", "windows-1252"]
    assert_csv_has_links(run_export(cluster, "links", "Oslo", *flags), expected)
    with spantree.Client(cluster.endpoints) as client:
        assert sorted(client.export_site_links(["=cmd"])) == [
            (2, "Zürich", "=cmd", 2),
            (3, "=cmd", "Portland, OR", 3),
        ]

    copy = start_cluster(1)
    import_text(copy, run_export(cluster, "links", "Zürich", "=cmd"))
    import_text(copy, run_export(cluster, "links", "7"), "--site-names")
    assert_csv_has_links(copy.client.send_with_retries("/v1/links?names=true").text, links)


@pytest.mark.parametrize("encoding", ["windows-1252", "utf-16"])
def test_encoding_error_of_a_site_file_names_a_valid_flag(start_cluster, tmp_path, encoding):
    cluster = start_cluster(1)
    import_text(cluster, NAMED_GRAPH)
    (path := tmp_path / "sites.txt").write_text("Zürich\n", encoding)
    assert f"--encoding {encoding}" in cluster.run_client_command("links", "--file", path).stderr
    text = run_export(cluster, "links", "--file", path, "--encoding", encoding)
    assert sorted(index_links(parse_csv(text))) == ["1", "2"]


@pytest.mark.parametrize("body", [None, '{"sites": [{"site": 0}]}'])
def test_http10_response_has_a_length_and_a_link_count(start_cluster, body):
    cluster = start_cluster(3)
    # Several pages of each slot. Only a marker shows that the point of these costs is decimal.
    with spantree.Client(cluster.endpoints) as client:
        client.put_links((index, 0, index, Decimal("1.251")) for index in range(120_000))
    method, path = ("POST", "/v1/sites/links") if body else ("GET", "/v1/links")
    connection = open_connection(cluster.endpoints[0])
    connection.request(method, path, body, {"Via": "1.0 proxy"})
    response = connection.getresponse()
    text = response.read()
    assert response.status == 200, text
    assert int(response.headers["Content-Length"]) == len(text)
    assert response.headers["Spantree-Link-Count"] == "120000"
    assert "Spantree-Generation-Id" in response.headers
    assert sorted(int(row["link_id"]) for row in parse_csv(text.decode())) == list(range(120_000))

    copy = start_cluster(1)
    import_text(copy, text.decode())
    assert copy.client.fetch_json("/v1/links/7")["link"]["cost"] == "1.251"


def test_invalid_site_lists_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(1)
    import_text(cluster, NAMED_GRAPH)
    for sites, status, message in [
        (range(100_000), 200, "4,7,7,-4"),
        (range(100_001), 413, "more than 100000 sites"),
        (["Oslo", "Bergen"], 400, "row 2"),
        ([-1], 400, "-1"),
    ]:
        body = json.dumps({"sites": [{"site": site} for site in sites]})
        response = send_request(cluster.endpoints[0], "/v1/sites/links", body)
        assert (response.status, message in response.text) == (status, True), response.text

    path = tmp_path / "sites.txt"
    for text, message in [
        ("7\n" * 100_001, "more than 100000 sites"),
        ("Oslo\nBergen\n", 'line 2: site "Bergen"'),
        ("site,x\nOslo,1\n", "one site id or name per line"),
        ("7\t8\n", "line 1 has 2 columns"),
    ]:
        path.write_text(text)
        result = cluster.run_client_command("links", "--file", path)
        assert (result.returncode, result.stdout) == (1, "")
        assert message in result.stderr
    assert "export --graph" in cluster.run_client_command("links").stderr

    with spantree.Client(cluster.endpoints) as client:
        with pytest.raises(spantree.SpantreeError, match="more than 100000"):
            client.export_site_links(range(10**12))
        with pytest.raises(spantree.SpantreeError, match="Bergen"):
            client.export_site_links(["Bergen"])
        with pytest.raises(ValueError, match="not a collection"):
            client.export_site_links("Oslo")


def test_export_keeps_its_version_through_updates_and_a_shard_failure(start_cluster):
    cluster = start_cluster(3)
    lines = import_large_graph(cluster)
    response = start_download(cluster)
    deletes = [{"op": "delete", "link_id": line.split(",")[0]} for line in lines[1::100]]
    cluster.client.write_updates(deletes)
    cluster.kill_node(2)
    assert sorted(response.read().decode().splitlines()) == sorted(lines)

    del lines[1::100]
    assert sorted(run_export(cluster, "links", 0).splitlines()) == sorted(lines)


def test_export_that_is_cut_off_never_looks_complete(start_cluster, tmp_path):
    cluster = start_cluster(3)
    import_large_graph(cluster)
    response = start_download(cluster)
    command = [BINARY, "export", "--graph", "--endpoints", cluster.endpoints[0]]
    process = subprocess.Popen(command, stdout=subprocess.PIPE)
    header = process.stdout.readline()
    with spantree.Client(cluster.endpoints[0], discover_nodes=False) as client:
        iterated_stream, written_stream = client.export_graph(), client.export_graph()
        for node_id in range(3):
            cluster.kill_node(node_id)
        with pytest.raises(spantree.SpantreeError, match="incomplete"):
            list(iterated_stream)
        output = io.BytesIO()
        with pytest.raises(spantree.SpantreeError, match="incomplete"):
            written_stream.write_csv(output)
    with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
        response.read()

    empty_cluster = start_cluster(1)
    for text in (header + process.stdout.read(), output.getvalue()):
        (tmp_path / "part.csv").write_bytes(text)
        assert empty_cluster.run_client_command("import", tmp_path / "part.csv").returncode == 1
    assert process.wait() == 1
    assert empty_cluster.client.fetch_json("/v1/tree")["version"] == 0


def start_export_process(cluster, *arguments):
    """Returns once the command has printed its header and more. It then blocks on the full pipe."""
    command = [BINARY, *arguments, "--endpoints", cluster.endpoints[0]]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    assert process.stdout.readline() == b"link_id,site_a,site_b,cost\n"
    assert select.select([process.stdout], [], [], TIMEOUT_S)[0]
    return process


def test_signal_marks_the_export_as_incomplete(start_cluster):
    cluster = start_cluster(1)
    import_text(cluster, "id,from,to,cost\n" + "".join(f"{i},0,{i},{i}\n" for i in range(100_000)))
    process = start_export_process(cluster, "export", "--graph")
    # The pipe has free space when the signal arrives, however late this test is scheduled.
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    process.stdout.read(1 << 20)
    process.terminate()
    process.send_signal(signal.SIGCONT)
    output, _ = process.communicate()
    assert output[-100:].endswith(b"error: the export is incomplete\n")
    assert process.returncode == -signal.SIGTERM

    # The marker does not keep the process alive if the pipe has no active reader.
    with start_export_process(cluster, "links", "0") as process:
        process.terminate()
        assert process.wait(TIMEOUT_S) != 0
