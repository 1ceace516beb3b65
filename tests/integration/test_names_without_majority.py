"""Commands that read from any replica print site names without a log majority."""

import re

import pytest
import spantree
from api_client import send_request
from cluster_processes import run_command

LINK_COUNT = 1500


def test_commands_print_many_site_names_without_a_log_majority(start_cluster):
    cluster = start_cluster(3)
    links = [(index, f"POP {index}", f"POP {index + 1}", 5) for index in range(LINK_COUNT)]
    with spantree.Client(cluster.endpoints[:1]) as client:
        version = client.put_links(links).version
        # After this export, the first node has all links and names.
        assert len(client.export_tree(min_version=version).links) == LINK_COUNT
    with cluster.pause_node(1), cluster.pause_node(2):
        for arguments in [
            ("export", "--consistency=local", "--min-version", version),
            ("path", "POP 0", f"POP {LINK_COUNT}", "--consistency=local", "--min-version", version),
            ("watch", "--from-version", 0, "--until-version", version),
        ]:
            result = run_command(*arguments, "--endpoints", cluster.endpoints[0], "--timeout", 10)
            assert result.returncode == 0, result.stderr
            assert len(set(re.findall(r"POP \d+", result.stdout))) == LINK_COUNT + 1


def test_oversized_python_reads_with_names_need_no_majority(start_cluster, monkeypatch):
    cluster = start_cluster(3)
    sites = "a" * 200, "b" * 200
    client = spantree.Client(cluster.endpoints[0], discover_nodes=False, timeout_s=20)
    client.put_links([(1, *sites, 5)])
    client.export_tree()  # The node now has both names.
    for module in "_reader", "_link_stream", "_updates":
        monkeypatch.setattr(f"spantree.{module}.MAX_BODY_BYTES", 300)
    with cluster.pause_node(1), cluster.pause_node(2):
        (answer,) = client.run_queries([spantree.PathMaxQuery(*sites)], consistency="local")
        assert answer.link == (1, *sites, 5)
        assert list(client.export_site_links(sites, consistency="local")) == [answer.link]
        assert client.run_what_if([(2, *sites, 3)], consistency="local").after.total_cost == 3


def test_request_count_does_not_grow_with_the_names_while_a_majority_exists(start_cluster):
    endpoint = start_cluster(1).endpoints[0]
    link_count = 30_000
    links = [(index, f"POP {index}", f"POP {index + 1}", 5) for index in range(link_count)]
    with spantree.Client([endpoint]) as client:
        version = client.put_links(links).version
    for arguments in [
        ("export", "--consistency=local", "--min-version", version),
        ("path", "POP 0", f"POP {link_count}", "--consistency=local", "--min-version", version),
    ]:
        result = run_command(*arguments, "--endpoints", endpoint)
        assert len(set(re.findall(r"POP \d+", result.stdout))) == link_count + 1
    metrics = send_request(endpoint, "/metrics").text
    (request_count,) = re.findall(r'duration_seconds_count\{.*"/v1/sites".*\} (\d+)', metrics)
    # Lookups by id would take 200 requests per command.
    assert int(request_count) < 50


def test_what_if_and_link_exports_are_local_only_on_request(start_cluster, tmp_path):
    cluster = start_cluster(3)
    endpoint, scenario = cluster.endpoints[0], [(3, "Aue", "Hof", 1)]
    path = tmp_path / "scenario.csv"
    path.write_text("id,from,to,cost\n3,Aue,Ulm,1\n")
    client = spantree.Client(endpoint, discover_nodes=False, timeout_s=20)
    version = client.put_links([(1, "Aue", "Hof", 5), (2, "Hof", "Aue", 7)]).version
    commands = {
        ("what-if", path): "total_cost: 5 -> 6",
        ("links", "Aue"): "2,Hof,Aue,7",
        ("export", "--graph"): "2,Hof,Aue,7",
    }

    def check_local_reads():
        flags = "--consistency=local", "--min-version", version, "--endpoints", endpoint
        for arguments, expected in commands.items():
            result = run_command(*arguments, *flags, "--timeout", 20)
            assert expected in result.stdout, result.stderr
        assert client.run_what_if(scenario, consistency="local").after.total_cost == 1
        assert len(list(client.export_site_links(["Aue"], consistency="local"))) == 2
        assert len(list(client.export_graph(min_version=version, consistency="local"))) == 2

    check_local_reads()
    with cluster.pause_node(1), cluster.pause_node(2):
        check_local_reads()
        for arguments in commands:
            flags = "--min-version", version, "--endpoints", endpoint, "--timeout", 0.2
            result = run_command(*arguments, *flags)
            assert result.returncode == 1 and "unavailable" in result.stderr, result
        reader = spantree.Client(endpoint, discover_nodes=False, timeout_s=0.2)
        for read in (
            reader.export_graph,
            lambda: reader.export_site_links(["Aue"]),
            lambda: reader.run_what_if(scenario),
        ):
            with pytest.raises(spantree.SpantreeError, match="unavailable"):
                read()
