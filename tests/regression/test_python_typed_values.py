"""A program's own values keep their meaning, and the check of a table's names is local."""

from collections import namedtuple
from decimal import Decimal

import networkx
import pytest
import spantree
from http_proxy import run_http_proxy
from spantree import Link, Put, Reprice

Row = namedtuple("Row", "link_id site_a site_b cost")
# As rows of a table, each pair is refused.
ROW_PAIRS = [
    [(1, 1, 2, "950"), (2, 2, 3, "1.251")],
    [(1, "01067", "10115", 5), (2, "10115", "20095", 5)],
    [(1, "7", "Aachen", 5), (2, "7", "8", 5)],
    [(1, "+Nord", "Ulm", 5), (2, "'+Nord", "Ulm", 5)],
]


def make_graph(rows):
    return networkx.Graph([(a, b, {"link_id": link_id, "cost": c}) for link_id, a, b, c in rows])


CONTAINERS = {
    "puts": lambda rows: [Put(*row) for row in rows],
    "links": lambda rows: [Link(*row) for row in rows],
    "tuples": list,
    "named_tuples": lambda rows: [Row(*row) for row in rows],
    "graph": make_graph,
}


def make_table(rows):
    """Comments and totals are recognized only if a site is in the first column."""
    return [{"site_a": a, "site_b": b, "cost": c, "link_id": link_id} for link_id, a, b, c in rows]


@pytest.fixture
def port(make_cluster):
    cluster = make_cluster(1, uses_proxy=False)
    cluster.start_and_wait([0])
    return cluster.get_http_port(0)


@pytest.mark.parametrize("container", CONTAINERS)
def test_values_do_not_depend_on_other_rows(port, container):
    with spantree.Client(f"127.0.0.1:{port}") as client:
        for rows in ROW_PAIRS:
            with pytest.raises(ValueError):
                client.put_links(make_table(rows))
            client.put_links(CONTAINERS[container](rows))
            for link_id, site_a, site_b, cost in rows:
                link = client.get_link(link_id).link
                assert {str(link.site_a), str(link.site_b)} == {str(site_a), str(site_b)}
                assert link.cost == Decimal(cost)


def test_source_writer_stores_updates_in_any_batch(port):
    with spantree.Client(f"127.0.0.1:{port}") as client, client.open_source("feed") as source:
        for rows in ROW_PAIRS:
            source.apply_updates([Put(*row) for row in rows], offset=None)
        source.apply_updates([Reprice(1, "950"), Reprice(2, "1.251")], offset="1")
        assert client.get_link(2).link.cost == Decimal("1.251")


def test_check_of_a_table_fetches_only_its_suspect_names(port):
    targets = []

    def record_target(target, forward):
        targets.append(target)
        return forward()

    rows = [(1, "Ulm", "Jena", 5), *((n, f"#tag{n}", "Ulm", 5) for n in range(2, 600))]
    with run_http_proxy(port, record_target) as endpoint:
        with spantree.Client(endpoint, discover_nodes=False) as client:
            client.put_links([*rows, (600, "Köln", "Ulm", 5)])
            client.apply_updates([spantree.Delete(600)])
            targets.clear()
            client.apply_updates(make_table(rows))
            # The name is stored in NFC, and has no link.
            client.apply_updates(make_table([(600, "7", "Ko\u0308ln", 5)]))
            assert len(targets) < 20
            with pytest.raises(ValueError, match="'#new' seems to be commented out"):
                client.apply_updates(make_table([*rows, (601, "#new", "Ulm", 5)]))
    assert not any(target.startswith("/v1/sites") for target in targets)


def test_local_what_if_with_a_stored_name_needs_no_majority(make_cluster):
    cluster = make_cluster(3, uses_proxy=False)
    cluster.start_and_wait(range(3))
    endpoint = f"127.0.0.1:{cluster.get_http_port(0)}"
    rows = [(3, "7", "Aachen", 1)]
    with spantree.Client(endpoint, discover_nodes=False) as client:
        client.put_links([(1, "Aachen", "Bonn", 5), (2, "Bonn", 7, 5)])
        expected = client.run_what_if([Put(3, 7, "Aachen", 1)])
        assert client.run_what_if(rows, consistency="local") == expected
    cluster.kill_nodes([1, 2])
    with spantree.Client(endpoint, discover_nodes=False) as client:
        for scenario in ([Put(*rows[0])], rows, make_graph(rows), make_table(rows)):
            assert client.run_what_if(scenario, consistency="local") == expected


def test_failed_lookup_is_a_write_error_only_in_a_write(port):
    table = make_table([(3, "7", "Aachen", 1)])
    with run_http_proxy(port, lambda *_: (403, [], b"the proxy refuses")) as endpoint:
        with spantree.Client(endpoint, discover_nodes=False) as client:
            with pytest.raises(spantree.WriteError):
                client.apply_updates(table)
            with pytest.raises(spantree.SpantreeError) as error:
                client.run_what_if(table)
    assert not isinstance(error.value, spantree.WriteError)
