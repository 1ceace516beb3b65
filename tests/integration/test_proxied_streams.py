"""Exports, watches and errors behind a proxy that, like nginx by default, speaks HTTP/1.0."""

import contextlib
import http.client
import json
import re
import socket
import socketserver
import threading

import pytest
import spantree
from api_client import ApiClient, open_connection, send_request
from cluster_processes import REPOSITORY, run_command

MAX_REQUEST_LINE_BYTES = 8192


@contextlib.contextmanager
def run_http10_proxy(cluster, edit_response=lambda request_line, response: response):
    """Yields the address of a proxy for GET. It ends each body in order, a watch after 1 line."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            request_line = self.rfile.readline()
            http.client.parse_headers(self.rfile)
            if len(request_line) > MAX_REQUEST_LINE_BYTES:
                return self.wfile.write(b"HTTP/1.0 414 URI Too Long\r\n\r\n")
            with socket.create_connection(("127.0.0.1", cluster.base_port)) as upstream:
                upstream.sendall(request_line.replace(b"HTTP/1.1", b"HTTP/1.0") + b"\r\n")
                stream = upstream.makefile("rb")
                header = b"".join(iter(stream.readline, b"\r\n")) + b"\r\n"
                body = stream.readline() if b"/v1/watch" in request_line else stream.read()
            self.wfile.write(edit_response(request_line, header + body))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def put_path(cluster, link_count, name_format=""):
    links = [(index, index, index + 1, 125) for index in range(link_count)]
    if name_format:
        links = [(id, name_format % a, name_format % b, cost) for id, a, b, cost in links]
    with spantree.Client(cluster.endpoints) as client:
        client.put_links(links)


@pytest.mark.parametrize("omits_whole_row", [False, True])
def test_truncated_export_fails_in_every_client(start_cluster, omits_whole_row):
    cluster = start_cluster(1)
    put_path(cluster, 40_000)
    is_truncating, keeps_length = False, False

    def truncate_export(request_line, response):
        if not is_truncating or b"/v1/tree/links" not in request_line:
            return response
        if not keeps_length:
            response = re.sub(rb"Content-Length: \d+\r\n", b"", response)
        end = response.rindex(b"\n", 0, -1) + 1 if omits_whole_row else -2
        return response[:end]

    with run_http10_proxy(cluster, truncate_export) as address:
        expected = send_request(cluster.endpoints[0], "/v1/tree/links").text
        assert send_request(f"http://{address}", "/v1/tree/links").text == expected
        assert run_command("export", "--endpoints", address).stdout == expected
        with spantree.Client(address, discover_nodes=False) as client:
            assert len(client.export_tree().links) == 40_000

        is_truncating = True
        result = run_command("export", "--endpoints", address)
        assert result.returncode == 1 and "the export is incomplete" in result.stderr
        with spantree.Client(address, timeout_s=0, discover_nodes=False) as client:
            with pytest.raises(spantree.SpantreeError, match="IncompleteRead"):
                client.export_tree()
        keeps_length = True
        with pytest.raises(http.client.IncompleteRead):
            send_request(f"http://{address}", "/v1/tree/links")


@pytest.mark.parametrize("omitted_line_index", [1, 2])
def test_diff_without_one_of_its_lines_fails_in_every_client(start_cluster, omitted_line_index):
    cluster = start_cluster(1)
    version = cluster.run_json_command("snapshots", "create")["version"]
    put_path(cluster, 10)

    def omit_line(request_line, response):
        if b"/v1/tree/diff" not in request_line:
            return response
        header, separator, body = response.partition(b"\r\n\r\n")
        lines = body.splitlines(keepends=True)
        del lines[omitted_line_index]
        return header + separator + b"".join(lines)

    with run_http10_proxy(cluster, omit_line) as address:
        result = run_command("diff", version, "--endpoints", address)
        assert result.returncode == 1 and "the diff is incomplete" in result.stderr
        assert "links:" not in result.stdout
        with spantree.Client(address, timeout_s=0, discover_nodes=False) as client:
            with pytest.raises(spantree.SpantreeError, match="the diff is incomplete"):
                client.diff_trees(version)


@pytest.mark.parametrize("kept_line_count", [1, 3])
def test_truncated_graph_export_fails_in_every_client(start_cluster, kept_line_count):
    cluster = start_cluster(1)
    put_path(cluster, 3)

    def truncate_export(request_line, response):
        if b"/v1/links" not in request_line:
            return response
        header, body = re.sub(rb"Content-Length: \d+\r\n", b"", response).split(b"\r\n\r\n")
        return b"".join([header, b"\r\n\r\n", *body.splitlines(True)[:kept_line_count]])

    with run_http10_proxy(cluster, truncate_export) as address:
        result = run_command("export", "--graph", "--endpoints", address)
        assert result.returncode == 1 and "the export is incomplete" in result.stderr
        with spantree.Client(address, timeout_s=0, discover_nodes=False) as client:
            with pytest.raises(spantree.SpantreeError, match="Spantree-Link-Count header is 3"):
                list(client.export_graph())


@pytest.mark.parametrize("is_refused", [False, True])
def test_older_node_is_named_as_the_cause(start_cluster, is_refused):
    cluster = start_cluster(1)
    put_path(cluster, 2)
    refusal = send_request(cluster.endpoints[0], "/v1/tree?later_parameter=1").text.encode()

    def edit_export(request_line, response):
        if is_refused and b"/v1/tree/links" in request_line:
            return b"HTTP/1.0 400 Bad Request\r\n\r\n" + refusal
        return re.sub(rb"Spantree-Link-Count: \d+\r\n", b"", response)

    with run_http10_proxy(cluster, edit_export) as address:
        result = run_command("export", "--endpoints", address)
        assert result.returncode == 1 and "upgrade the nodes first" in result.stderr
        with spantree.Client(address, discover_nodes=False) as client:
            with pytest.raises(spantree.SpantreeError, match="upgrade the nodes first"):
                client.export_tree()


def test_watch_resumes_after_an_end_without_an_error_line(start_cluster):
    cluster = start_cluster(1)
    client = ApiClient(cluster.endpoints)
    for link_id in "123":
        client.write_updates([{"op": "delete", "link_id": link_id}])
    with run_http10_proxy(cluster) as address:
        flags = ["--from-version", 0, "--until-version", 3, "--endpoints", address]
        result = run_command("watch", *flags)
    assert result.returncode == 0, result.stderr
    assert re.findall(r"version (\d) to (\d)", result.stdout) == [
        ("0", "1"),
        ("1", "2"),
        ("2", "3"),
    ]


def test_name_lookup_fits_into_the_request_line(start_cluster):
    cluster = start_cluster(1)
    put_path(cluster, 480, "Town %d")
    with run_http10_proxy(cluster) as address:
        for last_site in ("Town 230", "Town 480"):
            result = run_command("path", "Town 0", last_site, "--endpoints", address)
            assert result.returncode == 0, result.stderr
            assert result.stdout == cluster.run_client_command("path", "Town 0", last_site).stdout


@pytest.mark.parametrize("status, code", [(504, "GatewayTimeout"), (502, "not_found"), (429, "x")])
def test_json_error_of_a_proxy_is_classified_by_its_status(start_cluster, status, code):
    cluster = start_cluster(1)
    body = json.dumps({"error": {"code": code, "message": "from the proxy"}})
    errors = iter([f"HTTP/1.0 {status} Error\r\n\r\n{body}".encode()])
    with run_http10_proxy(cluster, lambda _, response: next(errors, response)) as address:
        result = run_command("total", "--endpoints", address)
    assert "version: 0" in result.stdout, result.stderr


def test_export_has_a_length_if_a_proxy_serves_an_http10_client(start_cluster):
    cluster = start_cluster(1)
    put_path(cluster, 40_000)
    expected = send_request(cluster.endpoints[0], "/v1/tree/links").text.encode()
    manual = (REPOSITORY / "docs/operations.md").read_text()
    (nginx_value,) = re.findall(r'proxy_set_header Via "(.*)";', manual)
    for via_values, expects_length in [
        ([nginx_value.replace("$server_protocol", "HTTP/1.0")], True),
        (["1.1 first, 1.0 second"], True),
        (["1.1 first", "1.0 second"], True),
        ([nginx_value.replace("$server_protocol", "HTTP/1.1")], False),
        (["2.0 first (proxy 1.0 beta),, ", ""], False),
    ]:
        with contextlib.closing(open_connection(cluster.endpoints[0])) as connection:
            connection.putrequest("GET", "/v1/tree/links")
            for value in via_values:
                connection.putheader("Via", value)
            connection.endheaders()
            response = connection.getresponse()
            assert response.length == (len(expected) if expects_length else None), via_values
            assert response.read() == expected
