"""The rows that a cluster stores are the rows that were given and validated."""

import gzip
import json
import subprocess

from api_client import send_request
from cluster_processes import BINARY
from test_planner_files import get_stored_version, run_with_pipe


def test_gzip_pipe_is_verified_before_any_row_is_stored(start_cluster, tmp_path):
    cluster = start_cluster(1)
    row_count = 1_000_000  # Several read blocks.
    # Level 0 stores the text verbatim.
    content = gzip.compress(
        b"op,id,from,to,cost\nput,1,5,6,900\n" + b"delete,2,,,\n" * (row_count - 1), compresslevel=0
    )
    path = tmp_path / "updates.csv.gz"
    path.write_bytes(content.replace(b"6,900", b"6,100"))
    errors = run_with_pipe(cluster, path, "apply", "-", "--no-bulk")[1]
    assert "gzip data: incorrect data check" in errors and "no row was stored" in errors
    assert get_stored_version(cluster) == 0

    path.write_bytes(content)
    summary = json.loads(run_with_pipe(cluster, path, "apply", "-", "--no-bulk")[0])
    assert (summary["version"], summary["total_cost"]) == (row_count, "900")


def test_request_body_never_reads_a_name_as_an_id(start_cluster):
    cluster = start_cluster(1)

    def post_site(site, parameters=""):
        body = f"link_id,site_a,site_b,cost\n1,{site},5,1\n"
        response = send_request(cluster.endpoints[0], f"/v1/updates{parameters}", body)
        if response.status != 200:
            return response.text
        return cluster.client.fetch_json("/v1/links/1?names=true")["link"]["site_a"]

    assert "has a leading zero" in post_site("01067")
    assert post_site("01067", "?names=true") == "01067"
    assert "has a leading zero" in post_site("01067")
    assert post_site("01067", "?names=false") == "1067"
    assert post_site("12.0") == "12"
    assert post_site("12.0", "?names=true&literal_names=true") == "12.0"
    assert "both an id and a stored name" in post_site("12.0")


def test_export_is_imported_by_another_cluster_without_options(start_cluster, tmp_path):
    source, target = start_cluster(1), start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text("id,from,to,cost\n1,7,8,950\n2,8,01067,1.251\n3,01067,9,2.304\n")
    source.run_json_command("import", path, "--site-names", "--decimal-separator=point")
    for text in [
        source.run_client_command("export").stdout,
        send_request(source.endpoints[0], "/v1/tree/links?names=true").text,
    ]:
        path.write_text(text)
        assert target.run_json_command("import", path)["total_cost"] == "953.555"
        assert target.run_json_command("link", 2)["link"]["site_b"] == "01067"


def test_csv_parameter_is_refused_for_another_body(start_cluster):
    cluster = start_cluster(1)
    update = {"op": "put", "link_id": 1, "site_a": 5, "site_b": 6, "cost": "1.250"}
    json_body = json.dumps({"updates": [update]})
    for body, content_type in [
        (json_body, "application/json"),
        (b"\x01" + bytes(8), "application/vnd.spantree.updates"),
    ]:
        for parameter in ["decimal_separator=comma", "cost=7", "columns=cost=km", "header=false"]:
            target = f"/v1/updates?{parameter}"
            response = send_request(cluster.endpoints[0], target, body, content_type)
            assert response.status == 400 and "only to a CSV body" in response.text
    assert get_stored_version(cluster) == 0
    target = "/v1/updates?decimal_separator=point"
    assert send_request(cluster.endpoints[0], target, json_body).status == 200


def test_appended_names_are_limited_in_bytes(start_cluster):
    cluster = start_cluster(1)
    update = b'{"updates": [{"op": "delete", "link_id": 1}]}'
    for byte_count, expected_status in [((8 << 20) + 2, 400), (8 << 20, 200)]:
        body = update + b"a\n" * (byte_count // 2)
        response = send_request(cluster.endpoints[0], f"/v1/updates?name_bytes={byte_count}", body)
        assert response.status == expected_status


def test_import_refuses_the_plain_spelling_of_a_stored_variant(start_cluster, tmp_path):
    cluster = start_cluster(1)
    path = tmp_path / "graph.csv"
    path.write_text("id,from,to,cost\n1,Core,St John\u2019s,1\n")
    for _ in range(2):
        assert cluster.run_json_command("import", path)["site_count"] == 2
    path.write_text("id,from,to,cost\n2,Core,St John's,1\n")
    assert "has U+0027 where that has U+2019" in cluster.run_client_command("import", path).stderr
    assert cluster.run_json_command("import", path, "--literal-names")["site_count"] == 3


def test_import_of_a_closed_standard_input_fails(start_cluster):
    command = [BINARY, "import", "-", "--endpoints", start_cluster(1).endpoints[0]]
    result = subprocess.run(
        ["sh", "-c", 'exec "$@" <&-', "sh", *command], capture_output=True, text=True, timeout=20
    )
    assert result.returncode == 1 and "no row was stored" in result.stderr


def test_http_export_has_uniform_line_ends_and_only_a_necessary_marker(start_cluster):
    endpoint = start_cluster(1).endpoints[0]
    header = "link_id,site_a,site_b,cost"
    for rows, expected_rows in [
        ("1,5,6,1.251\n", ["1,5,6,1.251"]),
        ("2,6,7,950\n", ["1,5,6,01.251", "2,6,7,950"]),
        ("1,5,6,-1.251\n", ["1,5,6,-01.251", "2,6,7,950"]),
        ("3,7,8,4.5\n", ["1,5,6,-1.251", "2,6,7,950", "3,7,8,4.5"]),
    ]:
        target = "/v1/updates?decimal_separator=point"
        assert send_request(endpoint, target, f"{header}\n{rows}").status == 200
        text = send_request(endpoint, "/v1/tree/links").text
        assert sorted(text.split("\n")) == ["", *expected_rows, header]
        assert send_request(endpoint, "/v1/updates", text).status == 200
        assert sorted(send_request(endpoint, "/v1/tree/links").text.split()) == sorted(text.split())
