"""The largest request that a cluster admits keeps every node within its memory limit.

A refusal names the size that src/cluster/topology/epoch_memory.h computes for the smallest node.
Each test sends that size. The bound is then the node's free memory and its reserve for an epoch.
"""

import json
import re
from pathlib import Path

import numpy
import pytest
from cluster_processes import TIMEOUT_S, run_command
from fault_cluster import wait_for_result
from test_admission_limits import read_peak_mib

COST_KEY_OF_ONE = 1 + 20 * 9 * 10**16  # docs/api.md has the encoding.
BINARY_HEADERS = {"Content-Type": "application/vnd.spantree.updates"}
PUT, DELETE, REPRICE = range(3)
SITE_COUNT = 500_000
LARGE_MIB = 4096
MIN_UPDATE_COUNT = 50_000


def encode_updates(operation, *columns):
    fields = [("operation", "u1"), *((f"field_{index}", "<u8") for index in range(len(columns)))]
    rows = numpy.empty(len(columns[0]), fields)
    rows["operation"] = operation
    for (name, _), column in zip(fields[1:], columns):
        rows[name] = column
    return rows.tobytes()


class Workload:
    """Draws the links of a graph, and requests that hit its tree."""

    def __init__(self, cluster, seed, site_count=SITE_COUNT):
        self.site_count = site_count
        self.cluster = cluster
        self.generator = numpy.random.default_rng(seed)

    def draw_ids(self, count):
        """Random ids and costs take the most bytes in messages."""
        return self.generator.integers(2**62, size=count)

    def draw_costs(self, count, rank):
        """All costs of a rank are below those of the next one."""
        return COST_KEY_OF_ONE + rank * 10**15 + self.generator.integers(10**15, size=count)

    def draw_sites(self, count):
        return self.generator.integers(self.site_count, size=(2, count))

    def send_request(self, target, body):
        """Returns the reply, or the error if the request is too large."""

        def try_request():
            status, reply = self.cluster.send_request(
                0, target, body, TIMEOUT_S, headers=BINARY_HEADERS
            )
            is_too_large = status == 503 and "smaller request" in reply["error"]["message"]
            return reply if status == 200 or is_too_large else None

        return wait_for_result(try_request, f"{target} answers")

    def store_graph(self, shape, link_count):
        """Returns the rows of link ids, costs, and the two sites."""
        sites = numpy.arange(1, self.site_count)
        parents = {
            "path": sites - 1,
            "star": 0 * sites,
            "random": self.generator.integers(sites),
        }[shape]
        ends = numpy.hstack([[sites, parents], self.draw_sites(link_count - len(sites))])
        costs = numpy.hstack(
            [self.draw_costs(len(sites), 1), self.draw_costs(link_count - len(sites), 2)]
        )
        columns = numpy.vstack([self.draw_ids(link_count), costs, ends])
        for part in numpy.array_split(columns, link_count // 50_000, axis=1):
            assert "error" not in self.send_request("/v1/updates", encode_updates(PUT, *part))
        return columns

    def list_tree_ids(self):
        lines = self.cluster.fetch_json(0, "/v1/tree/links")["csv"].splitlines()[1:]
        return self.generator.permutation([int(line.partition(",")[0]) for line in lines])

    def encode_request(self, kind, link_ids):
        count = len(link_ids)
        if kind == "delete":
            return encode_updates(DELETE, link_ids)
        if kind == "reprice":
            return encode_updates(REPRICE, link_ids, self.draw_costs(count, 3))
        if kind == "insert":
            link_ids = self.draw_ids(count)
        return encode_updates(PUT, link_ids, self.draw_costs(count, 0), *self.draw_sites(count))

    def send_largest_write(self, kind, link_ids=None, before_attempt=lambda: None):
        """Returns the number of updates that were stored."""
        if link_ids is None:
            link_ids = self.list_tree_ids()
        while True:
            body = self.encode_request(kind, link_ids)
            before_attempt()
            if "error" not in (reply := self.send_request("/v1/updates", body)):
                return len(link_ids)
            max_count = int(re.search(r"memory for (\d+) at once", reply["error"]["message"])[1])
            link_ids = link_ids[: max_count * 99 // 100]

    def send_largest_what_if(self):
        link_ids = self.list_tree_ids()
        while "error" in self.send_request("/v1/what-if", encode_updates(DELETE, link_ids)):
            link_ids = link_ids[: len(link_ids) * 2 // 3]
        return len(link_ids)


def start_cluster(make_cluster, nodes, flags=(), core_count=None):
    """`nodes` has the roles and the memory limit in MiB of each node."""
    cluster = make_cluster(len(nodes), flags, uses_proxy=False)
    if core_count:
        cluster.thread_flags = ["--cores", core_count, "--compute-threads", core_count]
    for node, (roles, limit_mib) in enumerate(nodes):
        cluster.node_flags[node] = ["--role", roles, "--memory-limit", f"{limit_mib}MiB"]
    cluster.start_and_wait(cluster.members)
    return cluster


def check_peaks(cluster, nodes, description):
    """A further epoch waits for the primaries to apply the last one."""
    cluster.fetch_json(0, "/v1/updates", {"updates": [{"op": "delete", "link_id": 0}]})
    peaks_mib = [read_peak_mib(cluster, node) for node in range(len(nodes))]
    print(f"{description}: peaks_mib={peaks_mib}")
    for peak_mib, (roles, limit_mib) in zip(peaks_mib, nodes):
        assert peak_mib <= limit_mib, f"a {roles} node after {description}"


class EpochMeter:
    """Compares the growth of the small nodes with the bound, without their other reserves."""

    def __init__(self, cluster, nodes):
        self.cluster = cluster
        self.roles, self.limit_mib = nodes[-1]
        self.nodes = [node for node, each in enumerate(nodes) if each == nodes[-1]]

    def start_measurement(self):
        services = self.cluster.fetch_json(0, "/v1/status")["services"]
        free_bytes = min(each["metrics"].get("free_memory_bytes", 2**62) for each in services)
        # docs/limits.md: the reserve is a quarter of the limit, and the margin a tenth.
        self.bound_mib = free_bytes / 2**20 + self.limit_mib * (0.25 + 0.1)
        for node in self.nodes:
            # This resets the peak to the resident memory.
            Path(f"/proc/{self.cluster.processes[node].pid}/clear_refs").write_text("5")
        self.start_mib = {node: read_peak_mib(self.cluster, node) for node in self.nodes}

    def check_growth(self, description):
        growth_mib = max(
            read_peak_mib(self.cluster, node) - self.start_mib[node] for node in self.nodes
        )
        print(f"{description}: growth_mib={growth_mib} bound_mib={self.bound_mib:.0f}")
        assert growth_mib <= self.bound_mib, f"a {self.roles} node after {description}"


def list_shard_nodes(limit_mib):
    return [("log+forest", LARGE_MIB), *[("shard", limit_mib)] * 6]


SMALL_FOREST = [("log+shard", LARGE_MIB), ("forest", 288)]
SMALL_NODE = [("log", LARGE_MIB), ("forest+shard", 448)]


# A full node refuses puts, so the shard nodes that get them are larger.
@pytest.mark.parametrize(
    "nodes, slot_count, shape, link_count, kinds",
    [
        pytest.param(list_shard_nodes(104), 6, "path", 550_000, "reprice,delete", id="shard-path"),
        pytest.param(list_shard_nodes(104), 24, "star", 550_000, "reprice,delete", id="shard-star"),
        pytest.param(list_shard_nodes(176), 6, "random", 750_000, "insert,move", id="shard-puts"),
        pytest.param(SMALL_FOREST, 24, "random", 2_000_000, "reprice,delete", id="forest"),
        pytest.param(SMALL_FOREST, 3, "path", 1_000_000, "move,insert", id="forest-puts"),
        pytest.param(SMALL_NODE, 1, "random", 1_000_000, "reprice,delete", id="both"),
        pytest.param(SMALL_NODE, 1, "star", 750_000, "move,insert", id="both-puts"),
    ],
)
def test_largest_write_fits(make_cluster, nodes, slot_count, shape, link_count, kinds):
    cluster = start_cluster(make_cluster, nodes, ["--slots", slot_count])
    workload = Workload(cluster, seed=slot_count)
    workload.store_graph(shape, link_count)
    check_peaks(cluster, nodes, "the import")
    meter = EpochMeter(cluster, nodes)
    for kind in kinds.split(","):
        update_count = workload.send_largest_write(kind, before_attempt=meter.start_measurement)
        description = f"kind={kind} update_count={update_count}"
        check_peaks(cluster, nodes, description)
        meter.check_growth(description)
        # Neither is everything refused, nor is the bound out of reach.
        assert MIN_UPDATE_COUNT <= update_count < SITE_COUNT - 1


def draw_ids_of_first_slot(workload, count, slot_count):
    """src/graph/slot.h has the hash function."""
    link_ids = workload.draw_ids(count * slot_count)
    hashes = link_ids.astype("u8")
    for factor in (0xFF51AFD7ED558CCD, 0xC4CEB9FE1A85EC53):
        hashes = (hashes ^ (hashes >> numpy.uint64(33))) * numpy.uint64(factor)
    return link_ids[hashes < numpy.uint64(2**64 // slot_count)][:count]


@pytest.mark.parametrize("is_link_repeated", [True, False])
def test_largest_write_to_a_single_slot_fits(make_cluster, is_link_repeated):
    """The graph has few sites, so the charge for cuts is negligible."""
    slot_count, link_count = 10, 1_000_000
    nodes = [("log+forest", LARGE_MIB), *[("shard", 104)] * slot_count]
    cluster = start_cluster(make_cluster, nodes, ["--slots", slot_count])
    workload = Workload(cluster, seed=1, site_count=5_000)
    workload.store_graph("random", 50_000)
    if is_link_repeated:
        link_ids = numpy.full(link_count, 5)
    else:
        link_ids = draw_ids_of_first_slot(workload, link_count, slot_count)
    update_count = workload.send_largest_write("move", link_ids)
    check_peaks(cluster, nodes, f"update_count={update_count}")
    assert update_count >= 100_000


def import_links(workload, tmp_path, link_ids):
    """Imports the links as far as the nodes have the memory."""
    cluster, link_count = workload.cluster, len(link_ids)
    costs = workload.generator.integers(10**6, size=link_count)
    rows = zip(link_ids, *workload.draw_sites(link_count).tolist(), costs.tolist())
    path = tmp_path / "graph.csv"
    path.write_text("link_id,site_a,site_b,cost\n" + "".join("%d,%d,%d,%d\n" % row for row in rows))
    cluster.run_command("import", path, "--timeout", 5)
    # This write ends the bulk run, and its reply follows the run's epoch.
    workload.send_request("/v1/updates", encode_updates(DELETE, [2**62]))


def test_import_into_a_single_slot_fits(make_cluster, tmp_path):
    slot_count, limit_mib = 10, 104
    nodes = [("log+forest", LARGE_MIB), *[("shard", limit_mib)] * slot_count]
    cluster = start_cluster(make_cluster, nodes, ["--slots", slot_count])
    workload = Workload(cluster, seed=1, site_count=5_000)
    import_links(
        workload, tmp_path, draw_ids_of_first_slot(workload, 1_500_000, slot_count).tolist()
    )
    peak_mib = max(read_peak_mib(cluster, node) for node in range(1, len(nodes)))
    print(f"peak_mib={peak_mib}")
    assert peak_mib <= limit_mib


def fill_with_puts(workload):
    cluster = workload.cluster

    def is_put_refused():
        body = workload.encode_request("insert", range(10_000))
        _, reply = cluster.send_request(0, "/v1/updates", body, headers=BINARY_HEADERS)
        return "of its memory" in str(reply)

    wait_for_result(is_put_refused, "a node is full")


@pytest.mark.parametrize("core_count", [8, 32])
def test_full_shard_nodes_take_a_default_batch_of_deletes(make_cluster, tmp_path, core_count):
    nodes = [("log+forest", LARGE_MIB), *[("shard", 150)] * 3]
    cluster = start_cluster(make_cluster, nodes, core_count=core_count)
    workload = Workload(cluster, seed=1, site_count=300_000)
    import_links(workload, tmp_path, range(1_500_000))
    assert workload.send_largest_write("delete", workload.list_tree_ids()[:100_000]) == 100_000
    check_peaks(cluster, nodes, "a batch of deletes")


@pytest.mark.parametrize(
    "nodes",
    [[("log+forest+shard", 384)], [("log+forest", LARGE_MIB), ("shard", 200)]],
    ids=["all-roles", "shard"],
)
def test_full_node_answers_a_what_if(make_cluster, tmp_path, nodes):
    cluster = start_cluster(make_cluster, nodes)
    workload = Workload(cluster, seed=1, site_count=100_000)
    import_links(workload, tmp_path, range(2_000_000))
    fill_with_puts(workload)
    body = encode_updates(DELETE, workload.list_tree_ids()[:50_000])
    assert "error" not in workload.send_request("/v1/what-if", body)
    check_peaks(cluster, nodes, "a what-if")


def compute_tree_ids(columns, site_count):
    """Kruskal's algorithm."""
    parents = list(range(site_count))

    def find_root(site):
        while parents[site] != site:
            parents[site] = parents[parents[site]]
            site = parents[site]
        return site

    tree_ids = set()
    for link_id, _, site_a, site_b in columns[:, numpy.lexsort(columns[:2])].T.tolist():
        root_a, root_b = find_root(site_a), find_root(site_b)
        if root_a != root_b:
            parents[root_a] = root_b
            tree_ids.add(link_id)
    return tree_ids


def test_certificates_that_are_merged_on_arrival_give_the_exact_tree(make_cluster):
    """The slots return about ten links per cut."""
    cluster = start_cluster(make_cluster, [("log+forest+shard", LARGE_MIB)], ["--slots", 24])
    workload = Workload(cluster, seed=1, site_count=60_000)
    columns = workload.store_graph("random", 700_000)
    link_ids = workload.list_tree_ids()
    body = encode_updates(DELETE, link_ids)
    preview = workload.send_request("/v1/what-if", body)
    assert "error" not in workload.send_request("/v1/updates", body)

    remaining = columns[:, ~numpy.isin(columns[0], link_ids)]
    assert set(workload.list_tree_ids()) == compute_tree_ids(remaining, workload.site_count)
    assert preview["after"]["total_cost"] == cluster.fetch_json(0)["total_cost"]


def test_largest_what_if_fits_into_the_shard_nodes(make_cluster):
    nodes = list_shard_nodes(104)
    cluster = start_cluster(make_cluster, nodes)
    workload = Workload(cluster, seed=1)
    workload.store_graph("random", 550_000)
    update_count = workload.send_largest_what_if()
    check_peaks(cluster, nodes, f"a what-if with update_count={update_count}")
    assert MIN_UPDATE_COUNT <= update_count < SITE_COUNT - 1


@pytest.mark.parametrize("node_count", [3, 8])
def test_planned_cluster_takes_a_burst_as_one_write(make_cluster, node_count):
    link_count = 1_500_000
    plan = run_command(
        "plan", "--sites", SITE_COUNT, "--links", link_count, "--nodes", node_count, "--json"
    )
    nodes = [
        ("+".join(group["roles"]), group["memory_bytes"] >> 20)
        for group in json.loads(plan.stdout)["groups"]
        for _ in range(group["nodes"])
    ]
    cluster = start_cluster(make_cluster, nodes)
    workload = Workload(cluster, seed=node_count)
    workload.store_graph("random", link_count)
    body = workload.encode_request("reprice", workload.list_tree_ids()[:400_000])
    assert "error" not in workload.send_request("/v1/updates", body)
    check_peaks(cluster, nodes, "the burst")
