"""Each input of the Python package gives the clean input's links, or an error before any write."""

import csv
import functools
import io
import itertools
import random
import sys
import unicodedata
from decimal import Decimal

import networkx
import pandas
import pytest
import spantree
from api_client import send_request
from cluster_processes import Cluster
from spantree import Delete, Link

EDGES = [(1, 2, 1), (2, 3, 4), (2, 3, 7), (3, 4, 9)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("python") / "cluster", 1)
    cluster.start()
    yield cluster
    cluster.stop()


@pytest.fixture
def client(cluster):
    with spantree.Client(cluster.endpoints) as client:
        # Link 0 is always deleted, so that the client's version floor is the current version.
        link_ids = {0, *(link.link_id for link in client.export_graph())}
        client.apply_updates(map(Delete, link_ids))
        yield client


def get_links(client):
    return [link for link_id in range(10) if (link := client.get_link(link_id).link)]


def assert_refused(client, write, source, expected):
    version = client.version_floor
    with pytest.raises(ValueError, match=expected):
        write(source)
    assert client.get_total().version == version


@pytest.mark.parametrize("graph_name", ["Graph", "DiGraph", "MultiGraph", "MultiDiGraph"])
def test_every_edge_view_gives_its_edges(client, graph_name):
    graph = getattr(networkx, graph_name)()
    graph.add_weighted_edges_from(EDGES)
    key_options = [{"keys": False}, {"keys": True}] if graph.is_multigraph() else [{}]
    for view in [graph.edges, graph.in_edges] if graph.is_directed() else [graph.edges]:
        cases = [(view, None), (list(view(data=True, **key_options[-1])), None)]
        for nodes, data, keys in itertools.product(
            [None, [2]], [False, True, "weight"], key_options
        ):
            cases.append((view(nodes, data=data, **keys), nodes))
        for source, nodes in cases:
            client.put_links(source)
            expected = list(view(nodes, data="weight"))
            assert [link[1:] for link in get_links(client)] == expected, source
            client.apply_updates(map(Delete, range(10)))


def test_edge_view_keeps_its_default_cost_and_link_ids(client):
    graph = networkx.MultiGraph([(1, 2, {"id": 7, "km": 3})])
    client.put_links(graph.edges.data("weight", default=5, keys=True))
    client.put_links(graph.edges, columns={"cost": "km"})
    assert get_links(client) == [Link(1, 1, 2, 5), Link(7, 1, 2, 3)]


def test_tuples_with_ids_are_numbered_on_request(client):
    client.put_links([(7, 1, 2, 3), Link(8, 2, 3, 4)], columns={"link_id": None})
    assert get_links(client) == [Link(1, 1, 2, 3), Link(2, 2, 3, 4)]


def test_missing_or_ambiguous_field_is_named(client):
    graph = networkx.MultiGraph()
    graph.add_weighted_edges_from(EDGES, weight="length")
    frame = networkx.to_pandas_edgelist(graph)
    for source in graph, graph.edges, frame, frame.to_dict("records"):
        assert_refused(client, client.put_links, source, "length.* names cost; pass columns=")
    assert_refused(client, client.put_links, graph.edges(data="km"), "no attribute 'km'")
    costs = networkx.get_edge_attributes(graph, "length")
    assert_refused(client, client.put_links, costs, "one dict, whose values would be ignored")

    frame = pandas.DataFrame({"id": [1], "source": [1], "target": [2], "cost": [-1]})
    for write, extra_column, expected in [
        (client.put_links, {"reverse_cost": 5}, "cost -1 is negative.* reverse_cost"),
        (client.apply_updates, {"change": "delete"}, "change.* names op"),
    ]:
        table = frame.assign(**extra_column)
        for source in table, table.to_dict("records"), table.itertuples():
            assert_refused(client, write, source, expected)
    client.put_links(frame.assign(reverse_cost=5), columns={"cost": "cost"})
    client.apply_updates(frame.assign(id=2, note="new"), columns={"op": None})
    client.apply_updates(frame.assign(id=3).itertuples())
    client.put_links(frame.assign(id=4, edges=1, iloc=1))
    assert get_links(client) == [Link(link_id, 1, 2, -1) for link_id in (1, 2, 3, 4)]


def test_edge_attribute_op_is_applied_or_refused(client):
    client.put_links([(1, 1, 2, 10), (2, 2, 3, 20)])
    graph = networkx.Graph()
    graph.add_edge(1, 2, action="delete", id=1)
    graph.add_edge(2, 3, action="reprice", id=2, weight=5)
    graph.add_edge(3, 4, action="reprice", id=3, weight=6)
    graph.add_edge(4, 5, action="put", id=4, weight=7)
    assert_refused(client, client.put_links, graph, "op 'delete' is not put")
    client.apply_updates(graph)
    assert get_links(client) == [Link(2, 2, 3, 5), Link(4, 4, 5, 7)]
    client.apply_updates([(4, 5, {"id": 4, "weight": 7})])
    graph = networkx.Graph([(2, 3, {"change": "delete", "id": 2, "weight": 5})])
    assert_refused(client, client.apply_updates, graph, "change.* names op")


@pytest.mark.parametrize("order", [1, -1])
def test_absent_field_is_not_replaced_by_its_alias(client, order):
    attributes = [{"cost": 730, "weight": 7}, {"weight": 9}][::order]
    edges = [(1, 2, attributes[0]), (2, 3, attributes[1])]
    rows = [{"from": site_a, "to": site_b, **values} for site_a, site_b, values in edges]
    for source in networkx.Graph(edges), edges, rows:
        assert_refused(client, client.put_links, source, "some rows have cost as 'weight'")
    rows = [{"link_id": 1, "id": 5, "op": "delete"}, {"id": 6, "op": "delete"}][::order]
    assert_refused(client, client.apply_updates, rows, "some rows have link_id as 'id'")
    client.put_links(edges, columns={"cost": "weight"})
    assert sorted(link.cost for link in get_links(client)) == [7, 9]


def test_columns_are_used_or_refused(client):
    def put_with_columns(**columns):
        return lambda source: client.put_links(source, columns=columns)

    graph = networkx.Graph([(1, 2, {"weight": 3, "km": 4, "fid": 5})])
    for source in [(1, 2, 3)], [Link(1, 1, 2, 3)], graph.edges(data="weight"):
        assert_refused(client, put_with_columns(cost="km"), source, "'km'")
    assert_refused(client, put_with_columns(link_id="fid"), graph.edges(data="km"), "'fid'")
    indices = {"site_a": 0, "site_b": 1, "cost": 2}
    assert_refused(client, put_with_columns(**indices), [(9, 4, 5, 6)], "6 at index 3.* link_id")
    write = put_with_columns(**indices, link_id=3)
    assert_refused(client, write, [(1, 2, 3, 9, "delete")], "index 4, which may be op")
    assert_refused(client, put_with_columns(op=None), [("delete", 9, 1, 2, 3)], "op is 'delete'")
    client.put_links([(10, 20, 73, 400)], columns={**indices, "link_id": None})
    client.put_links(graph.edges(data="km"), columns={"cost": "km"}, first_link_id=2)
    client.put_links(graph, columns={"site_b": "km", "link_id": "fid"})
    rows = [{"op": "delete", "id": 7}, {"op": "reprice", "id": 2, "km": 8}, Link(6, 1, 2, 3)]
    client.apply_updates(rows, columns={"cost": "km"})
    expected = [Link(1, 10, 20, 73), Link(2, 1, 2, 8), Link(5, 1, 4, 3), Link(6, 1, 2, 3)]
    assert get_links(client) == expected


def test_edge_keys_are_not_taken_for_costs_or_sites(client):
    for edges in EDGES, EDGES[:2]:
        graph = networkx.MultiGraph()
        graph.add_weighted_edges_from(edges)
        assert_refused(client, client.put_links, list(graph.edges), "edge keys")
    client.put_links([(1, 2, 0), (2, 3, 0)], columns={"site_a": 0, "site_b": 1, "cost": 2})
    client.put_links([(1, 2, 0)], replace=True)
    client.put_links([(2, 5, 0, 7), (3, 6, 0, 7)])
    client.put_links([(2, 3, 0), (3, 4, 1)], first_link_id=2, replace=True)
    client.put_links(networkx.Graph([(4, 5, {"km": 0})]).edges(data="km"), first_link_id=4)
    assert [link.cost for link in get_links(client)] == [0, 0, 1, 0]


def test_widened_float32_rows_are_refused(client):
    frame = pandas.DataFrame({"id": [1, 2], "source": 1, "target": 2, "cost": [0.5, 0.1]})
    narrow_frame = frame.astype({"cost": "float32"})
    for source in [
        narrow_frame.itertuples(index=False),
        narrow_frame.itertuples(index=False, name=None),
        narrow_frame.to_dict("records"),
        map(spantree.Put._make, narrow_frame.itertuples(index=False)),
        frame.assign(cost=730000.1).astype({"cost": "float32"}).itertuples(),
        frame.assign(target=2**24 + 1).astype({"target": "float32"}).itertuples(),
    ]:
        assert_refused(client, client.put_links, source, "may be a rounded float32")
    client.put_links(frame.itertuples())
    client.put_links([(3, 2e7, 1, 1234567.25), (4, 1, 2, 0.0625)])
    expected = [Decimal(text) for text in ("0.5", "0.1", "1234567.25", "0.0625")]
    assert [link.cost for link in get_links(client)] == expected


def test_widened_float32_costs_among_other_floats_are_refused(client):
    generator = random.Random(1)
    doubles = [generator.random() for _ in range(5000)]
    widened_costs = pandas.Series(doubles[:20], dtype="float32").tolist()
    for costs in [0.10000000149011612, 0.2], [*doubles, *widened_costs]:
        rows = [(index, 1, 2, cost) for index, cost in enumerate(costs)]
        assert_refused(client, client.put_links, rows, "may be a rounded float32")
    fixed_point_costs = [generator.getrandbits(32) / 2**32 for _ in range(5000)]
    for costs in doubles, fixed_point_costs, [0.1, 1234567.25, 2**-52, 33 / 2**14]:
        client.put_links([(index, 1, 2, cost) for index, cost in enumerate(costs)])
        assert client.get_link(1).link.cost == Decimal(repr(costs[1]))


def test_surplus_fields_of_a_dict_reader_are_refused(client):
    rows = csv.DictReader(io.StringIO("id,from,to,cost\n1,10,11,2,5\n"))
    assert_refused(client, client.put_links, rows, "have no title")
    client.put_links(csv.DictReader(io.StringIO("id,from,to,cost\n1,10,11,2,\n")))
    assert get_links(client) == [Link(1, 10, 11, 2)]


def test_result_does_not_depend_on_the_imported_modules(client, monkeypatch):
    for name in "networkx", "numpy", "pandas":
        monkeypatch.delitem(sys.modules, name)
    assert_refused(client, client.put_links, [(1, 2, 0), (2, 3, 0)], "edge keys")
    assert_refused(client, client.put_links, [(1, 2, 0.10000000149011612)], "rounded float32")
    client.put_links([(1, 2, 0.1), (2, 3, 0)])
    assert [link.cost for link in get_links(client)] == [Decimal("0.1"), 0]


@pytest.mark.parametrize("header_suffix, row_suffix", itertools.product(["", ","], repeat=2))
def test_shifted_row_of_a_dict_reader_is_refused(client, header_suffix, row_suffix):
    def read_rows(speeds):
        rows = [f"{index},1,2,{speed},0.5,{row_suffix}" for index, speed in enumerate(speeds)]
        return csv.DictReader([f"id,from,to,speed,cost,name{header_suffix}", *rows])

    for speeds in ["50,30", "50"], ["50", "50,30"], ["50,30", "50,30", "50"]:
        assert_refused(client, client.put_links, read_rows(speeds), "have no title")
    client.put_links(read_rows(["50", "30"]))
    assert [link.cost for link in get_links(client)] == [Decimal("0.5")] * 2


def test_shifted_row_among_the_deletes_of_a_dict_reader_is_refused(client):
    for rows in itertools.permutations(["delete,1,,,", "reprice,2,50,30,4,"]):
        reader = csv.DictReader(["op,id,speed,cost,name", *rows])
        assert_refused(client, client.apply_updates, reader, "have no title")


def test_short_row_of_a_dict_reader_is_refused(client):
    lines = ["id,from,to,speed,cost,km", "1,5,6,50,4,9", "2,6,7,3,8"]
    assert_refused(client, client.put_links, csv.DictReader(lines), "restval")
    client.put_links(csv.DictReader(lines, restval=""))
    assert [link.cost for link in get_links(client)] == [4, 8]


def test_short_row_in_a_list_of_a_dict_reader_is_refused(client):
    lines = ["id,from,to,speed,cost,km", "1,5,6,50,4,9", "2,6,7,3,8"]
    for source in list(csv.DictReader(lines)), (dict(row) for row in csv.DictReader(lines)):
        assert_refused(client, client.put_links, source, "row at index 1: .*'km'.*restval")
    # A reader returns no number, and no None before a value.
    row = {"id": "1", "from": "5", "to": "6", "speed": "50", "cost": "4", "km": None}
    client.put_links([row, {**row, "id": 2}])
    client.put_links([{**row, "id": "3", "speed": None}])
    client.apply_updates([{"op": "reprice", "id": "3", "cost": "7", "from": None, "to": None}])
    assert [link.cost for link in get_links(client)] == [4, 4, 7]


def test_delete_and_reprice_may_repeat_the_whole_link(client):
    header = "op,link_id,site_a,site_b,cost"
    client.put_links([(index, index, index + 1, 1) for index in range(1, 6)])
    for row, expected in ("reprice,1,2,,4", "must be empty"), ("delete,5,6,1", "restval"):
        assert_refused(client, client.apply_updates, csv.DictReader([header, row]), expected)
    # The cost of a delete is unused, so its point is no thousands separator.
    client.apply_updates(csv.DictReader([header, "delete,1,1,2,1.251", "reprice,2,2,3,950"]))
    frame = pandas.DataFrame(client.export_site_links([5]))
    assert client.run_what_if(frame.assign(op="delete")).after.total_cost == 951
    client.apply_updates(frame.assign(op="reprice", cost=7))
    assert [link.cost for link in get_links(client)] == [950, 1, 7, 7]


def test_row_names_of_a_dict_reader_are_refused_and_short_deletes_are_not(client):
    lines = ["from,to,cost,note", "1,11,12,4,", "2,12,13,5,"]
    assert_refused(client, client.put_links, csv.DictReader(lines), "row name")
    assert_refused(client, client.put_links, csv.DictReader([*lines, "1,13,14,6,"]), "row name")
    client.put_links(csv.DictReader(lines[1:], fieldnames=["row", *lines[0].split(",")]))
    deletes = csv.DictReader(["op,duct,id,note", "delete,a,9,", "delete,a,2,9,"])
    assert_refused(client, client.apply_updates, deletes, "have no title")
    client.apply_updates(csv.DictReader(["op,id,cost", "delete,1", "reprice,2,6,", "delete,9"]))
    client.put_links(csv.DictReader(["id,from,to,cost,year", "3,1,2,0.5,2020,"]))
    assert get_links(client) == [Link(2, 12, 13, 6), Link(3, 1, 2, Decimal("0.5"))]


def test_column_that_changes_the_meaning_of_a_row_is_refused(client):
    for title, neutral_values, value, columns in [
        ("change", ["put", None], "DELETE", {"op": None}),
        ("is_deleted", [False, 0], True, {"op": None}),
        ("deleted_at", [None, pandas.NaT], pandas.Timestamp("2026-05-01"), {"op": None}),
        ("to_delete", ["nein", "-"], "x", {"op": None}),
        ("change_type", ["I", "U"], "D", {"op": None}),
        ("Active", [True, "x"], False, {"op": None}),
        ("reverse_cost", [9.1, -1], 2, {"cost": "cost"}),
    ]:
        rows = [
            {"id": index, "from": 1, "to": 2, "cost": 9.1, title: each}
            for index, each in enumerate([*neutral_values, value])
        ]
        for create_table in list, pandas.DataFrame:
            assert_refused(client, client.put_links, create_table(rows), f"index 2: '{title}' is")
            client.put_links(create_table(rows[:2]))
            client.put_links(create_table(rows), columns=columns)


def test_extra_columns_are_checked_beside_a_mapped_cost_and_a_repeated_title(client):
    frame = pandas.DataFrame({"id": [1, 2], "from": 1, "to": 2, "price": 5, "status": "open"})
    frame = pandas.concat([frame, frame[["status"]]], axis=1)

    def put_priced_links(table):
        client.put_links(table, columns={"cost": "price"})

    put_priced_links(frame)
    assert_refused(client, put_priced_links, frame.assign(currency=["EUR", "HUF"]), "earlier row")
    assert_refused(client, put_priced_links, frame.assign(reverse_cost=1), "less than the cost")
    put_priced_links(frame.assign(cost=1, reverse_cost=1))  # The reverse of the ignored column.


def test_no_mapping_of_the_cost_disables_an_unrelated_check(client):
    for values, cost_title, expected in [
        ({"Cost": 5, "currency": ["EUR", "eur", "HUF"]}, "Cost", "earlier row"),
        ({"cost": 1, "weight": 5, "currency": [978, 978, 348]}, "weight", "earlier row"),
        ({"Length": 5, "length_unit": ["km", "km", "m"]}, "Length", "earlier row"),
        ({"cost": 1, "weight": 5, "reverse_weight": [5, 6, 1]}, "weight", "less than"),
        ({"cost": 5, "cost %": 30, "reverse_cost": [5, 6, 1]}, None, "less than"),
        ({"cost": 5, "type": ["put", "fibre", "delete"]}, None, "stored as a put"),
    ]:
        frame = pandas.DataFrame({"id": range(3), "from": 1, "to": 2, **values})
        columns = {"cost": cost_title} if cost_title else {}
        put_links = functools.partial(client.put_links, columns=columns)
        for table in frame, frame.to_dict("records"):
            assert_refused(client, put_links, table, f"index 2: .*{expected}")
            put_links(table[:2])


def test_column_that_only_resembles_a_unit_or_an_operation_is_ignored(client):
    for cost, values in enumerate(
        [
            {"units": [12, 48]},
            {"state": ["DEL", "MH"]},
            {"weight": 3, "weight_unit": ["kg", "t"]},
            {"deleted": [Decimal("0.00"), b"\0"]},
        ]
    ):
        client.put_links(
            pandas.DataFrame({"id": [1, 2], "from": 1, "to": 2, "cost": cost} | values)
        )
        assert get_links(client) == [Link(1, 1, 2, cost), Link(2, 1, 2, cost)]


def test_abbreviated_delete_and_numeric_unit_are_refused(client) -> None:
    for values, expected in [
        ({"status": ["ok", "del"]}, "stored as a put"),
        ({"unit": [1, 1000]}, "earlier row"),
    ]:
        frame = pandas.DataFrame({"id": [1, 2], "from": 1, "to": 2, "cost": 5, **values})
        assert_refused(client, client.put_links, frame, expected)


def test_short_float32_of_renamed_itertuples_is_refused(client) -> None:
    frame = pandas.DataFrame({"id": [1], "source": 1, "target": 2, "cost": 12345.67})
    rows = list(frame.astype({"cost": "float32"}).itertuples(name="Row"))
    assert_refused(client, client.put_links, rows, "float32")


def test_short_float_that_is_also_a_float32_is_stored(client):
    for cost in 1234.25 * 45.75, 100 * 1.5**10, 12345 / 1024, 20000.0625, 2**-52:
        client.put_links([(1, 1, 2, cost), (2, 1, 2, 0)])
        client.apply_updates([spantree.Reprice(2, cost)])
        assert [link.cost for link in get_links(client)] == [Decimal(repr(cost))] * 2


def test_link_ids_without_a_title_are_not_replaced_by_numbers(client):
    frame = pandas.DataFrame({"Link ID": [7, 9], "source": 1, "target": 2, "cost": 3})
    for name in "Pandas", "Row":
        for table, has_index in (frame, False), (frame.set_index("Link ID"), True):
            source = table.itertuples(index=has_index, name=name)
            assert_refused(client, client.put_links, source, "may be the link id")
    client.put_links(frame.drop(columns="Link ID").itertuples())
    client.put_links(frame.set_index("Link ID").itertuples(), columns={"link_id": "Index"})
    assert [link.link_id for link in get_links(client)] == [1, 2, 7, 9]


def test_title_with_a_symbol_ranks_as_an_alias(client):
    row = {"source": 1, "target": 2, "cost %": 43.75}
    for create_table in list, pandas.DataFrame:
        assert_refused(client, client.put_links, create_table([{**row, "weight": 7}]), "all name")
    client.put_links([{**row, "Cost": 700}, {"source": 1, "target": 2, "Cost €": 900}])
    assert [link.cost for link in get_links(client)] == [700, 900]


def convert_column(values, conversions):
    column = pandas.Series(values)
    for conversion in conversions.split():
        if conversion.startswith("arrow"):
            array = pytest.importorskip("pyarrow").array(column)
            if encoding := conversion.partition(":")[2]:
                array = getattr(pytest.importorskip("pyarrow.compute"), encoding)(array)
            column = pandas.Series(pandas.arrays.ArrowExtensionArray(array))
        else:
            column = column.astype(conversion)
    return column


@pytest.mark.parametrize(
    "conversions",
    [
        "float32",
        "float16",
        "Float32",
        "Sparse[float32]",
        "float32 category",
        "Float32 category",
        "float32 arrow",
        "float16 arrow",
        "float32 arrow category",
        "float32 arrow:dictionary_encode",
        "float32 arrow:run_end_encode",
    ],
)
def test_narrow_float_column_is_not_widened(client, conversions):
    frame = pandas.DataFrame({"id": [1], "from": [1], "to": [2], "cost": [3]})
    rounded_ids = convert_column([2049 if "16" in conversions else 2**24 + 1], conversions)
    for title in "id", "from", "to":
        source = frame.assign(**{title: rounded_ids})
        assert_refused(client, client.put_links, source, "lost digits|rounded float32")

    frame = frame.assign(
        id=convert_column([5], conversions), cost=convert_column([0.1], conversions)
    )
    if conversions == "float32 category" and frame["cost"].cat.categories.dtype == "float64":
        assert_refused(client, client.put_links, frame, "'cost' .* rounded float32")
    else:
        client.put_links(frame)
        assert get_links(client) == [Link(5, 1, 2, Decimal("0.1"))]


def test_float32_index_is_refused_and_float64_categories_are_exact(client):
    frame = pandas.DataFrame({"id": [1], "from": [2.0**24 + 1], "to": [2], "cost": [0.1]})
    for titles in ["from"], ["from", "to"]:
        source = frame.astype({"from": "float32"}).set_index(titles)
        assert_refused(client, client.put_links, source, "lost digits|rounded float32")
    client.put_links(frame.astype("category").set_index(["from", "to"]))
    assert get_links(client) == [Link(1, 2**24 + 1, 2, Decimal("0.1"))]


def test_suspect_names_need_literal_names(start_cluster):
    with spantree.Client(start_cluster(1).endpoints) as client:
        with pytest.raises(spantree.WriteError, match="literal_names"):
            client.put_links([(1, "NA", "A", 1)])
        client.put_links([(1, "NA", "A", 1)], literal_names=True)
        client.apply_updates([Link(2, "12.0", "A", 1)] * 100_001, literal_names=True)
        with client.create_batch_writer(literal_names=True) as writer:
            writer.submit_update(spantree.Put(3, "null", "A", 1))
        with client.open_source("feed", literal_names=True) as source:
            source.put_links([(4, "none", "A", 1)], offset="1")
        assert [link.site_a for link in get_links(client)] == ["NA", "12.0", "null", "none"]


def test_tree_converts_costs_on_request():
    tree = spantree.Tree(1, [Link(2**64 - 1, "A", 2, Decimal("0.5"))])
    frame = tree.to_dataframe(cost_type=float)
    assert (frame["cost"] * 1.5).tolist() == [0.75] and frame.iloc[0]["link_id"] == 2**64 - 1
    networkx.write_graphml(tree.to_networkx(cost_type=float), output := io.BytesIO())
    assert list(networkx.parse_graphml(output.getvalue()).edges(data="weight")) == [("A", "2", 0.5)]
    assert type(tree.to_dataframe()["cost"][0]) is Decimal
    assert tree.to_dataframe(cost_type=lambda cost: int(100 * cost))["cost"].tolist() == [50]


def test_request_with_long_names_remains_atomic(start_cluster):
    names = [f"{index}o\N{COMBINING DIAERESIS}".ljust(200, "x") for index in range(3)]
    rows = [(index, names[0], names[1 + index % 2], index) for index in range(100_000)]
    with spantree.Client(start_cluster(1).endpoints) as client:
        assert client.put_links(rows).version_ranges == [range(1, 100_001)]
        answers = client.run_queries([spantree.PathMaxQuery(*names[1:])] * 100_000)
    expected = Link(1, *(unicodedata.normalize("NFC", name) for name in names[::2]), 1)
    assert [answer.link for answer in answers] == [expected] * 100_000


@pytest.mark.parametrize("name_length, row_count", [(200, 100_000), (2, 100_001)])
def test_refused_write_stores_no_name(cluster, client, monkeypatch, name_length, row_count):
    def refuse_write(*arguments):
        raise spantree.SpantreeError("memory_full", "injected")

    monkeypatch.setattr("spantree._sessions.SessionPool.send_write", refuse_write)
    with pytest.raises(spantree.WriteError, match="memory_full.*stored_count=0"):
        client.apply_updates([Link(1, "a" * name_length, "b" * name_length, 1)] * row_count)
    assert send_request(cluster.endpoints[0], "/v1/sites").parse_json() == {"sites": []}


def test_columns_may_name_the_site_columns_of_a_graphs_source_table(client):
    columns = {"site_a": "Start", "site_b": "End", "cost": "km"}
    write = functools.partial(client.put_links, columns=columns, replace=True)
    graph = networkx.Graph([(1, 2, {"km": 5})])
    for source in graph, graph.edges(data="km"), list(graph.edges(data=True)):
        write(source)
        assert get_links(client) == [Link(1, 1, 2, 5)]
    edges = [(1, 2, {"km": 5, "Start": 7, "End": 8}), (2, 3, {"km": 6})]
    for source in edges, edges[::-1]:
        assert_refused(client, write, source, "only some edges have the attributes")
    assert_refused(client, write, [(1, 2, {"km": 5, "Start": 7})], "'End'")
    write(edges[:1])
    assert get_links(client) == [Link(1, 7, 8, 5)]


@pytest.mark.parametrize("order", [1, -1])
def test_alias_with_an_equal_value_is_no_conflict(client, order):
    edges = [(1, 2, {"weight": 5}), (2, 3, {"weight": 6, "cost": 6.0})]
    for weight in 7, pandas.NA:
        source = [*edges, (3, 4, {"weight": weight, "cost": 8})][::order]
        assert_refused(client, client.put_links, source, "some rows have cost as 'weight'")
    client.put_links(networkx.Graph(edges[::order]))
    assert sorted(link.cost for link in get_links(client)) == [5, 6]


def test_blank_surplus_field_of_a_dict_reader_is_ignored(client):
    client.put_links(csv.DictReader(["id,from,to,cost", "1,1,2,5, "]))
    assert get_links(client) == [Link(1, 1, 2, 5)]


def test_cost_with_a_currency_makes_its_alias_ambiguous(client):
    row = {"id": 1, "from": 1, "to": 2, "Weight": 40}
    for source in [{**row, "Cost (EUR)": 3}], pandas.DataFrame([{**row, "cost in USD": 3}]):
        assert_refused(client, client.put_links, source, "all name cost")
    client.put_links([{**row, "Cost (EUR)": 3}], columns={"cost": "Cost (EUR)"})
    client.put_links([{**row, "id": 2, "Costa": 3}])
    client.put_links([{**row, "id": 3, "Cost (EUR)": 3, "cost": 4}])
    assert [link.cost for link in get_links(client)] == [3, 40, 4]


def test_mistyped_site_titles_of_edges_are_refused(client):
    columns = {"site_a": "Start", "site_b": "End", "cost": "km"}
    write = functools.partial(client.put_links, columns=columns)
    edges = [(0, 1, {"km": 5, "start": 70, "end": 80})]
    for source in edges, networkx.Graph(edges), [(2, 3, {"km": 5}), *edges]:
        assert_refused(client, write, source, "not among the edge attributes")
    write = functools.partial(client.put_links, columns={"site_a": "name", "site_b": "name"})
    assert_refused(client, write, [(0, 1, {"cost": 5})], "'name', not one of")
