"""Commands that read from any replica print site names without a log majority."""

import re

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
