"""Spellings of a name that look alike neither split one site nor merge two."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import spantree
from api_client import send_request
from cluster_processes import BINARY

VARIANT, PLAIN = "St John\N{RIGHT SINGLE QUOTATION MARK}s", "St John's"
GRAPH_HEADER = "link_id,site_a,site_b,cost\n"


def add_names(endpoint, names, parameters=""):
    body = json.dumps({"sites": [{"name": name} for name in names]})
    return send_request(endpoint, f"/v1/sites/add?{parameters}", body)


def test_every_interface_refuses_the_plain_spelling_of_a_stored_variant(start_cluster):
    cluster = start_cluster(3)
    with spantree.Client(cluster.endpoints) as client:
        # The variant follows several pages of names, and a node's first lookup.
        client.put_links([(index, "Core", f"Site number {index}", 1) for index in range(40_000)])
        version = client.put_links([(0, "Core", VARIANT, 1)]).version
        with pytest.raises(spantree.WriteError, match="U\\+0027 where that has U\\+2019"):
            client.put_links([(1, "Core", "Hof", 1), (2, "Core", PLAIN, 1)])
        update = {"op": "put", "link_id": 1, "site_a": "Core", "site_b": PLAIN, "cost": 1}
        for endpoint in cluster.endpoints:
            for body in json.dumps({"updates": [update]}), f"id,from,to,cost\n1,Core,{PLAIN},1\n":
                response = send_request(endpoint, "/v1/updates?names=true", body)
                assert response.status == 400 and "row 1" in response.text
            assert add_names(endpoint, [PLAIN], "dry_run=true").status == 400
        assert client.get_total().version == version

        assert add_names(cluster.endpoints[0], [PLAIN], "literal_names=true").status == 200
        client.put_links([(1, "Core", PLAIN, 2), (2, "Core", VARIANT, 3), (3, "Core", "Hof", 4)])
        assert client.get_path_max(PLAIN, VARIANT).link.link_id == 1


def test_export_with_both_normal_forms_of_a_name_keeps_two_sites(start_cluster, tmp_path):
    source, target = start_cluster(1), start_cluster(1)
    names = ["Ko\u0308ln", "K\u00f6ln"]
    lines = "".join(f"{name}\n" for name in names)
    body = (json.dumps({"updates": [{"op": "delete", "link_id": 1}]}) + lines).encode()
    parameter = f"name_bytes={len(lines.encode())}"
    assert send_request(source.endpoints[0], f"/v1/updates?{parameter}", body).status == 200
    with spantree.Client(source.endpoints) as client:
        client.put_links([(1, "Bonn", names[0], "1.251"), (2, "Bonn", names[1], 950)])
        links = sorted(client.export_tree().links)
    assert [link.site_b for link in links] == names

    path = tmp_path / "tree.csv"
    path.write_text(source.run_client_command("export").stdout, encoding="utf-8")
    assert "pass --literal-names" in target.run_client_command("import", path).stderr
    text = send_request(source.endpoints[0], "/v1/tree/links?names=true").text.encode()
    response = send_request(target.endpoints[0], "/v1/updates?names=true", text)
    assert response.status == 400 and "literal_names=true" in response.text
    assert target.run_json_command("import", path, "--literal-names")["site_count"] == 3
    assert send_request(target.endpoints[0], "/v1/updates?names=true", text).status == 200
    with spantree.Client(target.endpoints) as client:
        assert sorted(client.export_tree().links) == links


@pytest.mark.parametrize("is_normal_form_first", [True, False])
def test_literal_name_beside_a_quoted_cost_matches_its_normal_form(
    start_cluster, tmp_path, is_normal_form_first
):
    cluster = start_cluster(1)
    rows = ["1,Bonn,K\u00f6ln,1\n", '2,"Ko\u0308ln","NA","2.5"\n']
    path = tmp_path / "graph.csv"
    for row in rows if is_normal_form_first else reversed(rows):
        path.write_text(GRAPH_HEADER + row, encoding="utf-8")
        result = cluster.run_json_command("import", path, "--literal-names")
    assert result["site_count"] == 3
    body = f'{GRAPH_HEADER}3,Ko\u0308ln,NA,"4"\n'.encode()
    target = "/v1/updates?names=true&literal_names=true"
    assert send_request(cluster.endpoints[0], target, body).status == 200
    assert cluster.client.fetch_json("/v1/tree")["site_count"] == 3


def test_second_spelling_of_an_export_is_never_merged_with_the_first(start_cluster):
    cluster = start_cluster(1)
    text = f'{GRAPH_HEADER}1,Bonn,Ko\u0308ln,"1"\n2,Bonn,K\u00f6ln,2\n'
    command = [BINARY, "import", "-", "--literal-names", "--endpoints", cluster.endpoints[0]]
    result = subprocess.run(command, input=text, capture_output=True, encoding="utf-8")
    assert "save the pipe" in result.stderr and "no row was stored" in result.stderr
    target = "/v1/updates?names=true&literal_names=true"
    assert send_request(cluster.endpoints[0], target, text.encode()).status == 200
    assert cluster.client.fetch_json("/v1/tree")["site_count"] == 3


@pytest.mark.parametrize("node_count", [1, 3])
def test_concurrent_writes_store_one_of_two_look_alike_names(start_cluster, node_count):
    cluster = start_cluster(node_count)

    def store_name(endpoint, name, uses_update):
        if not uses_update:
            return add_names(endpoint, [name]).status
        body = f"{GRAPH_HEADER}1,Bonn,{name},1\n".encode()
        return send_request(endpoint, "/v1/updates?names=true", body).status

    endpoints = cluster.endpoints[0], cluster.endpoints[-1]
    with ThreadPoolExecutor(2) as executor:
        for index in range(40):
            names = f"{PLAIN} {index}", f"{VARIANT} {index}"
            statuses = executor.map(store_name, endpoints, names, [index & 1, index & 2])
            assert sorted(statuses) == [200, 400]
        # Neither equal nor unrelated names conflict.
        for index in range(20):
            names = f"{VARIANT} A{index}", f"{VARIANT} {'AB'[index % 2]}{index}"
            assert list(executor.map(store_name, endpoints, names, [True, True])) == [200, 200]


def test_import_refuses_a_look_alike_that_was_stored_after_its_start(start_cluster):
    cluster = start_cluster(1)
    command = [BINARY, "import", "-", "--endpoints", cluster.endpoints[0]]
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, encoding="utf-8", **pipes) as process:
        # It parses the first row, and so fetches the names, before it reads a second 4 MiB.
        process.stdin.write(f"from,to,cost,note\nBonn,{PLAIN},1,\n")
        process.stdin.write(f"Bonn,Hof,1,{'x' * 1000}\n" * 6000)
        process.stdin.flush()
        assert add_names(cluster.endpoints[0], [VARIANT]).status == 200
        message = process.communicate()[1]
    assert "looks like the site" in message and "no row was stored" in message
    assert [site["name"] for site in cluster.client.fetch_json("/v1/sites")["sites"]] == [VARIANT]


def test_appended_names_are_checked_only_on_request(start_cluster):
    endpoint = start_cluster(1).endpoints[0]

    def append_name(name, is_checked):
        line = f"{name}\n".encode()
        body = json.dumps({"updates": [{"op": "delete", "link_id": 1}]}).encode() + line
        parameters = f"name_bytes={len(line)}&check_appended_names={json.dumps(is_checked)}"
        return send_request(endpoint, f"/v1/updates?{parameters}", body).status

    assert append_name(VARIANT, True) == 200
    for name in PLAIN, "NA", "Ko\u0308ln":
        assert [append_name(name, flag) for flag in (True, False, True)] == [400, 200, 200]
