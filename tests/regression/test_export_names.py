"""The export command, while a proxy refuses its requests for site names."""

import json

import pytest
from cluster_processes import run_command
from http_proxy import run_http_proxy

REFUSAL = json.dumps({"error": {"code": "overloaded", "message": "no free memory"}}).encode()


@pytest.fixture
def run_exports(make_cluster):
    """Returns a function that exports the tree and the graph, and refuses the selected targets."""
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    # The highest cost puts the only names after the first rows.
    for rows in (
        "".join(f"{i},0,{i},{i}\n" for i in range(100_000)),
        "100000,Oslo,Bergen,100000\n",
    ):
        assert cluster.run_command("import", "-", input="id,from,to,cost\n" + rows).returncode == 0

    def export_through_proxy(is_refused):
        def handle_request(target, forward):
            return (429, [], REFUSAL) if is_refused(target) else forward()

        with run_http_proxy(cluster.get_http_port(0), handle_request) as endpoint:
            return [
                run_command("export", *flags, "--timeout", "1", "--endpoints", endpoint)
                for flags in ([], ["--graph"])
            ]

    return export_through_proxy


def test_export_looks_up_names_by_id_if_their_list_is_refused(run_exports):
    for result in run_exports(lambda target: target == "/v1/sites"):
        assert result.returncode == 0, result.stderr
        assert '100000,"Oslo","Bergen",' in result.stdout[-100:]


def test_failed_name_lookup_marks_the_export_as_incomplete(run_exports):
    for result in run_exports(lambda target: target.startswith("/v1/sites")):
        assert result.returncode == 1, result.stderr
        assert result.stdout.startswith("link_id,site_a,site_b,cost\n")
        assert result.stdout.count("\n") > 1000
        assert result.stdout[-100:].endswith("\nerror: the export is incomplete\n")
