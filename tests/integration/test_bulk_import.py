"""`spantree import --bulk` gives the same tree as ordinary writes, whatever happens meanwhile."""

import json
import random
import re
import signal
import subprocess

import pytest
from api_client import ApiClient
from cluster_processes import BINARY, TIMEOUT_S, wait_until
from graph_model import LINK_FIELDS, ExpectedTree, UpdateGenerator, format_csv

# A run has many batches, and may follow an ordinary write at once.
BULK_FLAGS = ["--min-bulk-batch-updates", "500", "--bulk-quiet-time", "0.001"]
LINK_COUNT = 12_000
ROWS_PER_REQUEST = 100
CLIENT_BUFFER_BYTES = 4 << 20


def write_graph(cluster, links):
    """With an op column, a link id may repeat."""
    path = cluster.directory / "graph.csv"
    path.write_text(format_csv(({"op": "put", **link} for link in links), ("op", *LINK_FIELDS)))
    return path


def import_links(cluster, links, rows_per_request=ROWS_PER_REQUEST):
    path = write_graph(cluster, links)
    result = cluster.run_json_command("import", path, "--bulk", "--batch-rows", rows_per_request)
    cluster.model.apply_updates(links)
    assert result["version"] == cluster.model.version


class PipedImport:
    """An import from standard input, so that the test decides when its rows arrive."""

    def __init__(self, cluster):
        self._cluster = cluster
        command = [
            BINARY,
            "import",
            "-",
            "--bulk",
            "--json",
            "--batch-rows",
            ROWS_PER_REQUEST,
            "--prefetch-rows",
            ROWS_PER_REQUEST,
        ]
        command += ["--endpoints", ",".join(cluster.endpoints)]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(
            list(map(str, command)), stdin=pipe, stdout=pipe, stderr=pipe, text=True
        )
        self.process.stdin.write(format_csv([], LINK_FIELDS))

    def send_links(self, links):
        """Returns once a further request is stored. Blank lines fill the client's input buffer."""
        previous_version = get_stored_version(self._cluster)
        self.process.stdin.write(format_csv(links, LINK_FIELDS).partition("\n")[2])
        self.process.stdin.write("\n" * CLIENT_BUFFER_BYTES)
        self.process.stdin.flush()
        wait_until(lambda: get_stored_version(self._cluster) > previous_version, "rows are stored")

    def finish_import(self):
        output, errors = self.process.communicate(timeout=TIMEOUT_S)
        assert self.process.returncode == 0, errors
        return json.loads(output)


def get_stored_version(cluster):
    return cluster.client.fetch_json("/v1/status")["version"]


def get_truncated_version(cluster):
    return cluster.client.fetch_json("/v1/status")["truncated_version"]


def generate_links(cluster, link_count=LINK_COUNT):
    generator = UpdateGenerator(cluster.model, cluster.model.version + 1, link_count // 6)
    return generator.generate_links(link_count)


def verify_tree_layers(cluster):
    """Deleting the tree exposes the links that only the shards hold."""
    cluster.generator = UpdateGenerator(cluster.model, cluster.model.version, 20)
    cluster.verify_state()
    for _ in range(3):
        deletes = [{"op": "delete", "link_id": key} for key in ExpectedTree(cluster.model).links]
        if not deletes:
            break  # An import that was killed early has fewer layers.
        cluster.client.write_updates(deletes)
        cluster.model.apply_updates(deletes)
        cluster.verify_state()


def has_applied_bulk_run(cluster):
    return "applied the bulk run" in cluster.read_logs()


@pytest.mark.parametrize("node_count", [1, 9])
def test_import_into_a_graph_that_has_links(start_cluster, node_count):
    cluster = start_cluster(node_count, *BULK_FLAGS)
    cluster.import_random_graph()
    cluster.write_random_updates()
    cluster.verify_state()
    import_links(cluster, generate_links(cluster))
    verify_tree_layers(cluster)
    assert has_applied_bulk_run(cluster)


def test_cluster_is_available_as_soon_as_the_import_answers(start_cluster):
    cluster = start_cluster(3, *BULK_FLAGS)
    path = write_graph(cluster, generate_links(cluster))
    cluster.run_json_command("import", path, "--bulk", "--batch-rows", 1000)
    assert cluster.client.fetch_json("/v1/status")["available"]
    assert has_applied_bulk_run(cluster)


@pytest.mark.parametrize("duplicate_count", [1, 30, LINK_COUNT // 2])
def test_last_put_of_a_link_id_wins(start_cluster, duplicate_count):
    cluster = start_cluster(3, *BULK_FLAGS)
    links = generate_links(cluster)
    generator = random.Random(duplicate_count)
    for index in generator.sample(range(LINK_COUNT // 2, LINK_COUNT), duplicate_count):
        links[index]["link_id"] = links[generator.randrange(index)]["link_id"]
    import_links(cluster, links)
    verify_tree_layers(cluster)


@pytest.mark.parametrize("id_limit", [1 << 49, 1 << 64])
def test_large_requests_keep_every_digit(start_cluster, id_limit):
    """The log stores such requests in another encoding, with one exponent for all costs."""
    cluster = start_cluster(3, *BULK_FLAGS)
    costs_by_request = [
        ["0", "1e-20", "-9.2e-2", "9.2e-2", "1.1e-19"],
        ["0", "1e20", "-1e20", "100"],
        ["0"],
        ["1.0000000000000001e-20", "-9.2233720368547758e-18", "9.2233720368547758e-18"],
        ["1e-20", "1e20", "99999999999999999", "-0.5"],
    ]
    links = generate_links(cluster, 2400 * len(costs_by_request))
    for index, link in enumerate(links):
        costs = costs_by_request[index // 2400]
        link.update({name: str(int(link[name]) % id_limit) for name in LINK_FIELDS[:3]})
        link["cost"] = costs[index % len(costs)]
    import_links(cluster, links, 2400)
    verify_tree_layers(cluster)


def test_import_above_the_run_limit_takes_several_runs(start_cluster):
    cluster = start_cluster(3, *BULK_FLAGS, "--max-bulk-run-updates", "3000")
    links = generate_links(cluster)
    importer = PipedImport(cluster)
    for start in range(0, LINK_COUNT, 4000):
        importer.send_links(links[start:][:4000])
        wait_until(
            lambda limit=start + 3000: get_truncated_version(cluster) >= limit,
            "the log is truncated",
        )
    assert importer.finish_import()["version"] == len(links)
    cluster.model.apply_updates(links)
    verify_tree_layers(cluster)
    assert (
        len(set(re.findall(r"applied the bulk run of versions \((\d+)", cluster.read_logs()))) > 1
    )


def test_repeated_import_changes_nothing(start_cluster):
    cluster = start_cluster(3, *BULK_FLAGS, "--checkpoint-interval", "0.2")
    links = generate_links(cluster)
    for _ in range(3):
        import_links(cluster, links)
        cluster.verify_state()
    verify_tree_layers(cluster)


@pytest.mark.parametrize("disk_state", ["intact", "empty"])
@pytest.mark.parametrize("node_count", [3, 9])
def test_every_node_is_killed_during_an_import(start_cluster, node_count, disk_state):
    cluster = start_cluster(node_count, *BULK_FLAGS)
    chunk_size = 3000
    links = generate_links(cluster, chunk_size * (node_count + 1))
    chunks = [links[start:][:chunk_size] for start in range(0, len(links), chunk_size)]
    importer = PipedImport(cluster)
    importer.send_links(chunks.pop(0))
    for node_id, chunk in enumerate(chunks):
        cluster.kill_node(node_id)
        importer.send_links(chunk)
        if disk_state == "empty":
            cluster.empty_data_directory(node_id)
        cluster.restart_node(node_id)
        cluster.client.wait_until_healthy()
    assert importer.finish_import()["version"] == len(links)
    cluster.model.apply_updates(links)
    verify_tree_layers(cluster)
    assert has_applied_bulk_run(cluster)


def test_all_nodes_and_the_client_are_killed_during_an_import(start_cluster):
    cluster = start_cluster(9, *BULK_FLAGS)
    links = generate_links(cluster)
    importer = PipedImport(cluster)
    importer.send_links(links)
    stored_version = get_stored_version(cluster)
    importer.process.kill()
    importer.process.communicate()
    for node_id in range(cluster.node_count):
        cluster.kill_node(node_id)
    cluster.stop()
    cluster.start()
    cluster.client.wait_until_healthy()
    version = get_stored_version(cluster)
    assert version >= stored_version and version % ROWS_PER_REQUEST == 0
    # No write follows, so the idle timeout must end the run.
    cluster.client.fetch_json(f"/v1/tree?consistency=local&min_version={version}")
    cluster.model.apply_updates(links[:version])
    verify_tree_layers(cluster)
    assert has_applied_bulk_run(cluster)


def test_interrupted_import_resumes_without_repeating_a_row(start_cluster):
    cluster = start_cluster(3, *BULK_FLAGS)
    links = generate_links(cluster, 60_000)
    path = write_graph(cluster, links)
    command = [BINARY, "import", path, "--bulk", "--batch-rows", "10"]
    command += ["--endpoints", ",".join(cluster.endpoints)]
    process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    wait_until(lambda: get_stored_version(cluster) > 0, "the import has started")
    process.send_signal(signal.SIGINT)
    assert "same command again" in process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 1
    flags = ["--bulk", "--batch-rows", ROWS_PER_REQUEST]
    assert cluster.run_json_command("import", path, *flags)["version"] == len(links)
    cluster.model.apply_updates(links)
    verify_tree_layers(cluster)


def test_ordinary_writes_are_visible_during_an_import(start_cluster):
    cluster = start_cluster(5, *BULK_FLAGS, "--bulk-backoff", "0.001")
    links = generate_links(cluster)
    importer = PipedImport(cluster)
    writer = ApiClient(cluster.endpoints)
    applied_count = 0
    for start in range(0, LINK_COUNT, 3000):
        importer.send_links(links[start:][:3000])
        updates = cluster.generator.generate_updates(20)
        updates += [{"op": "delete", "link_id": link["link_id"]} for link in links[start:][:50]]
        versions = writer.write_updates(updates)
        assert cluster.client.fetch_json("/v1/tree")["version"] >= versions["version"]
        row_count = versions["first_version"] - 1 - cluster.model.version
        cluster.model.apply_updates(links[applied_count:][:row_count] + updates)
        applied_count += row_count
    importer.finish_import()
    cluster.model.apply_updates(links[applied_count:])
    verify_tree_layers(cluster)
    assert has_applied_bulk_run(cluster)


def test_status_200_acknowledges_a_bulk_request_and_202_does_not(start_cluster):
    cluster = start_cluster(1, "--bulk-idle-timeout", "1000")
    body = {"updates": [{"op": "put", "link_id": 1, "site_a": 1, "site_b": 2, "cost": 3}]}
    response = cluster.client.send_with_retries("/v1/updates?bulk=stage", json.dumps(body))
    assert response.status == 202
    assert response.parse_json() == {"first_staged_version": 1, "staged_version": 1}
    assert cluster.client.fetch_json("/v1/tree")["version"] == 0

    cluster = start_cluster(1, "--bulk-idle-timeout", "1000")
    for mode in ("true", "true", "last"):
        version = cluster.client.fetch_json(f"/v1/updates?bulk={mode}", body)["version"]
        assert cluster.client.fetch_json("/v1/tree")["version"] == version
