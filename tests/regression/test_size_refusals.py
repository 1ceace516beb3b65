"""How the clients react to memory_full. A proxy in front of a large node sends the refusals."""

import concurrent.futures
import contextlib
import itertools
import json
import subprocess
import threading
import time

import pytest
import spantree
from cluster_processes import TIMEOUT_S
from http_proxy import run_http_proxy

SIZE_REFUSAL_TIMEOUT_S = 5


def make_refusal(status, code, message="refused by the proxy", **fields):
    return status, [], json.dumps({"error": {"code": code, "message": message, **fields}}).encode()


SIZE_REFUSAL = make_refusal(503, "memory_full", is_size_refusal=True)
OLD_SIZE_REFUSAL = make_refusal(503, "memory_full", "send a smaller request")
# The field takes precedence over the message.
FULL_NODE = make_refusal(503, "memory_full", "no smaller request helps", is_size_refusal=False)
OVERLOAD = make_refusal(429, "overloaded")


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    return cluster


def write_path_graph(path, link_count):
    rows = (f"{index},{index},{index + 1},1\n" for index in range(link_count))
    path.write_text("link_id,site_a,site_b,cost\n" + "".join(rows))
    return path


def run_import(cluster, path, endpoint, *flags):
    command = [cluster.binary, "import", path, "--endpoints", endpoint, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)


def run_refusing_proxy(cluster, isolated_refusal, lasting_refusal):
    """The first and the last refused write get `isolated_refusal`, and 6 s lie between them."""
    refusal_times = []

    def handle_request(target, forward):
        is_late = (
            refusal_times and refusal_times[-1] > refusal_times[0] + SIZE_REFUSAL_TIMEOUT_S + 1
        )
        if not target.startswith("/v1/updates") or is_late:
            return forward()
        refusal_times.append(time.monotonic())
        elapsed_s = refusal_times[-1] - refusal_times[0]
        return lasting_refusal if 0 < elapsed_s <= SIZE_REFUSAL_TIMEOUT_S + 1 else isolated_refusal

    return run_http_proxy(cluster.get_http_port(0), handle_request)


def test_only_lasting_size_refusals_end_the_retries(cluster, tmp_path, caplog):
    def import_file(name, *refusals):
        # Different contents are different jobs.
        path = write_path_graph(tmp_path / f"{name}.csv", len(name))
        with run_refusing_proxy(cluster, *refusals) as endpoint:
            result = run_import(cluster, path, endpoint)
        assert ("warning: retrying" in result.stderr) == (name == "full"), result.stderr
        return result.returncode == 0

    def put_link(name, *refusals):
        with (
            run_refusing_proxy(cluster, *refusals) as endpoint,
            spantree.Client(endpoint, discover_nodes=False, timeout_s=TIMEOUT_S) as client,
        ):
            try:
                return bool(client.apply_updates([spantree.Put(1, 1, 2, 1)]))
            except spantree.WriteError as error:
                assert error.code == "memory_full", name
                return False

    cases = {
        "isolated": (OLD_SIZE_REFUSAL, OVERLOAD, True),
        "full": (FULL_NODE, FULL_NODE, True),
        "lasting": (SIZE_REFUSAL, SIZE_REFUSAL, False),
        "old": (OLD_SIZE_REFUSAL, OLD_SIZE_REFUSAL, False),
    }
    with concurrent.futures.ThreadPoolExecutor(2 * len(cases)) as executor:
        futures = {
            (write.__name__, name): executor.submit(write, name, *case[:2])
            for name, case in cases.items()
            for write in (import_file, put_link)
        }
    results = {key: future.result() for key, future in futures.items()}
    assert results == {key: cases[key[1]][2] for key in futures}
    assert caplog.text.count("retrying until timeout_s expires") == 1


def test_size_refusals_that_alternate_with_overload_end_the_retries(cluster, tmp_path):
    @contextlib.contextmanager
    def run_alternating_proxy():
        refusals = itertools.cycle([SIZE_REFUSAL, SIZE_REFUSAL, OVERLOAD])

        def handle_request(target, forward):
            return next(refusals) if target.startswith("/v1/updates") else forward()

        with run_http_proxy(cluster.get_http_port(0), handle_request) as endpoint:
            yield endpoint

    path = write_path_graph(tmp_path / "graph.csv", 1)
    with (
        run_alternating_proxy() as import_endpoint,
        run_alternating_proxy() as endpoint,
        concurrent.futures.ThreadPoolExecutor() as executor,
        spantree.Client(endpoint, discover_nodes=False, timeout_s=TIMEOUT_S) as client,
    ):
        start_time = time.monotonic()
        future = executor.submit(run_import, cluster, path, import_endpoint)
        with pytest.raises(spantree.WriteError, match="memory_full"):
            client.apply_updates([spantree.Put(1, 1, 2, 1)])
        assert time.monotonic() - start_time < TIMEOUT_S
        assert future.result().returncode == 1


def test_later_write_does_not_starve_its_predecessor(cluster, tmp_path):
    """As on a full node, the second write holds the memory while it waits for the first."""
    path = write_path_graph(tmp_path / "graph.csv", 2)
    hold_s, release_s = 0.5, 0.5
    release_times = []
    is_first_stored = threading.Event()

    def handle_request(target, forward):
        if "&sequence=2&" in target and not is_first_stored.is_set():
            release_times.append(time.monotonic() + hold_s + release_s)
            time.sleep(hold_s)
            return make_refusal(503, "unavailable")
        if "&sequence=1&" in target:
            if not release_times or time.monotonic() < release_times[-1]:
                return OVERLOAD
            is_first_stored.set()
        return forward()

    with run_http_proxy(cluster.get_http_port(0), handle_request) as endpoint:
        result = run_import(cluster, path, endpoint, "--batch-rows", "1", "--timeout", "30")
    assert result.returncode == 0, result.stderr


def test_job_resumes_after_a_part_of_a_divided_request(cluster, tmp_path):
    path = write_path_graph(tmp_path / "graph.csv", 150_000)
    first_targets = []

    def handle_request(target, forward):
        if not target.startswith("/v1/updates"):
            return forward()
        if "&sequence=1&" in target and target not in first_targets:
            first_targets.append(target)
        # The job_checksum tells the first request from its first half.
        if len(first_targets) < 2:
            return SIZE_REFUSAL if "&sequence=1&" in target else OVERLOAD
        return forward() if target == first_targets[1] else make_refusal(403, "forbidden")

    with run_http_proxy(cluster.get_http_port(0), handle_request) as endpoint:
        assert "rows 1 to 50000 were stored" in run_import(cluster, path, endpoint).stderr
    result = cluster.run_command("import", path)
    assert "resuming after row 50000" in result.stderr and result.returncode == 0, result.stderr
    tree = cluster.fetch_json(0)
    assert tree["version"] == tree["link_count"] == 150_000


def run_small_node_proxy(cluster, delivery_step):
    """Resets the first attempt of the first write, and refuses every later write of its size.

    The reset attempt reaches the node "before" or "after" the next accepted request.
    """
    lock = threading.Lock()
    reset_attempts, refusal_times = [], []

    def handle_request(target, forward):
        with lock:
            if "&sequence=1&" in target and not reset_attempts:
                reset_attempts.append(forward)
                return None
            is_write = target.startswith("/v1/updates")
            if is_write and not reset_attempts:
                return OVERLOAD
            if is_write and len(forward.body) > 0.6 * len(reset_attempts[0].body):
                refusal_times.append(time.monotonic())
                return SIZE_REFUSAL if "&sequence=1&" in target else OVERLOAD
            if not refusal_times or not (is_write or target.startswith("/v1/jobs?")):
                return forward()
            if delivery_step == "before":
                reset_attempts[0]()
            response = forward()
            reset_attempts[0]()
            return response

    return run_http_proxy(cluster.get_http_port(0), handle_request)


@pytest.mark.parametrize("delivery_step", ["before", "after"])
def test_import_halves_a_request_with_an_unknown_outcome(cluster, tmp_path, delivery_step):
    path = write_path_graph(tmp_path / "graph.csv", 200_000)
    with run_small_node_proxy(cluster, delivery_step) as endpoint:
        result = run_import(cluster, path, endpoint)
    if delivery_step == "before":
        assert "is unknown" in result.stderr and result.returncode == 1, result.stderr
        result = cluster.run_command("import", path)
        assert "resuming after row 100000" in result.stderr
    assert result.returncode == 0 and "warning" not in result.stderr, result.stderr
    tree = cluster.fetch_json(0)
    assert tree["version"] == tree["link_count"] == 200_000
    # The job has ended, in its new session.
    assert "resuming" not in cluster.run_command("import", path).stderr


@pytest.mark.parametrize("delivery_step", ["before", "after"])
def test_python_halves_a_request_with_an_unknown_outcome(cluster, monkeypatch, delivery_step):
    monkeypatch.setattr("spantree._transport._SIZE_REFUSAL_TIMEOUT_S", 0.1)
    monkeypatch.setattr("spantree._writer.ROWS_PER_BATCH", 2000)
    links = [(index, index, index + 1, 1) for index in range(10_000, 14_000)]
    with (
        run_small_node_proxy(cluster, delivery_step) as endpoint,
        spantree.Client(endpoint, discover_nodes=False, timeout_s=TIMEOUT_S) as client,
    ):
        if delivery_step == "after":
            assert list(map(len, client.put_links(links).version_ranges)) == [1000] * 4
        else:
            with pytest.raises(spantree.WriteError, match="outcome_unknown") as error:
                client.put_links(links)
            assert (error.value.stored_count, error.value.unknown_count) == (0, 2000)
    tree = cluster.fetch_json(0)
    assert tree["version"] == tree["link_count"] == {"before": 2000, "after": 4000}[delivery_step]


def test_only_a_file_of_one_batch_stays_whole(cluster, tmp_path):
    """The proxy refuses the first write until it is halved."""

    def import_file(path, *flags):
        body_sizes = []

        def handle_request(target, forward):
            if not target.startswith("/v1/updates"):
                return forward()
            body_sizes.append(len(forward.body))
            return SIZE_REFUSAL if body_sizes[-1] == body_sizes[0] else forward()

        with run_http_proxy(cluster.get_http_port(0), handle_request) as endpoint:
            return run_import(cluster, path, endpoint, *flags)

    whole_path = write_path_graph(tmp_path / "whole.csv", 100_000)
    whole_path.write_text(whole_path.read_text() + "\n")
    longer_path = write_path_graph(tmp_path / "longer.csv", 104_000)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        whole_result = executor.submit(import_file, whole_path)
        rest_result = import_file(longer_path, "--skip-rows", "100000")
    assert rest_result.returncode == 0, rest_result.stderr
    assert whole_result.result().returncode == 1
    assert cluster.fetch_json(0)["version"] == 4000


def test_python_declares_names_only_for_a_request_that_has_one(cluster):
    """A node reserves memory for two names per update of a request with names=true."""
    targets = []

    def handle_request(target, forward):
        if target.startswith("/v1/updates"):
            targets.append(target)
        return forward()

    with (
        run_http_proxy(cluster.get_http_port(0), handle_request) as endpoint,
        spantree.Client(endpoint, discover_nodes=False, timeout_s=TIMEOUT_S) as client,
    ):
        for site in 2, "2", "Aue", "007", "9" * 20:
            client.apply_updates([spantree.Put(1, 1, site, 1)], literal_names=True)
            assert str(client.get_link(1).link.site_b) == str(site)
    declares_names = {target: "&names=true" in target for target in targets}
    assert list(declares_names.values()) == [False, False, True, True, True]
