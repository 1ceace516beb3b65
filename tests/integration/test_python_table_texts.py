"""Python refuses the ambiguous texts of a table that `import` refuses in its file."""

import csv
import io

import numpy
import pandas
import pytest
import spantree


def read_frame(text):
    return pandas.read_csv(io.StringIO(text), sep=";", dtype=str)


def read_lists(text):
    return list(csv.reader(io.StringIO(text), delimiter=";"))[1:]


READERS = [
    lambda text: csv.DictReader(io.StringIO(text), delimiter=";"),
    lambda text: list(csv.DictReader(io.StringIO(text), delimiter=";")),
    read_frame,
    lambda text: read_frame(text).set_axis(["source", "target", "cost"], axis=1).itertuples(),
    lambda text: read_frame(text).to_dict("records"),
    read_lists,
    lambda text: [list(map(numpy.str_, row)) for row in read_lists(text)],
]
REFUSED_ROWS = {
    "1;2;950\n1;2;1.250\n": "thousands separator",
    "1;2;950\n1;2;1.251\n": "thousands separator",
    "20;30;5\n3O;40;5\n": "'3O' is a name among ids",
    "6;7;5\n007;8;5\n": "'007' is a name among ids",
    "Aachen;Bonn;73\nBonn;Essen;90\nTotal;2;163\n": "a final row starts with 'Total'",
    "Aachen;Bonn;73\nSum:;1;73\nAverage;1;73\n": "a final row starts with 'Sum:'",
    "Aachen;Bonn;73\n#Bonn;Essen;90\n": "'#Bonn' seems to be commented out",
}
ACCEPTED_ROWS = [
    "1;2;950\n1;2;1.250\n2;3;4.5\n",
    "Ulm;Jena;5\n7;Gera;5\n",
    "Ulm;Jena;5\nSum;Jena;5\nUlm;Gera;5\n",
    "Ulm;Gesamt;5\nGesamt;Jena;5\n",
    "#1;#2;5\n#2;#3;5\n",
    "8;9;5\n9;Ulm;5\n",  # A stored name.
]


def test_python_and_import_refuse_the_same_tables(start_cluster, tmp_path):
    cluster, path = start_cluster(1), tmp_path / "links.csv"
    with spantree.Client(cluster.endpoints) as client:
        for rows, expected in REFUSED_ROWS.items():
            path.write_text("from;to;cost\n" + rows)
            assert cluster.run_client_command("import", path).returncode == 1, rows
            for read_table in READERS:
                with pytest.raises(ValueError, match=expected):
                    client.put_links(read_table(path.read_text()))
        assert client.get_total().version == 0
        for rows in ACCEPTED_ROWS:
            path.write_text("from;to;cost\n" + rows)
            for read_table in READERS:
                client.put_links(read_table(path.read_text()), replace=True)
            cluster.run_json_command("import", path, "--replace")


def test_literal_names_and_stored_names_settle_a_suspect_site(start_cluster):
    text = "from;to;cost\n6;7;5\n007;8;5\nTotal;2;10\n"
    with spantree.Client(start_cluster(1).endpoints) as client:
        with pytest.raises(ValueError, match="literal_names=True"):
            client.run_what_if(READERS[0](text), first_link_id=1)
        client.put_links(READERS[0](text), literal_names=True)
        client.put_links(READERS[0](text), replace=True)
        assert client.get_link(2).link.site_a == "007"


def test_indexed_lists_get_the_same_rules(start_cluster):
    with spantree.Client(start_cluster(1).endpoints) as client:
        with pytest.raises(ValueError, match="a final row starts with 'Total'"):
            rows = [["Ulm", 5, "Jena"], ["Total", 5, "1"]]
            client.put_links(rows, columns={"site_a": 0, "cost": 1, "site_b": 2})
        assert client.get_total().version == 0


def test_unambiguous_values_of_a_program_are_stored(start_cluster):
    with spantree.Client(start_cluster(1).endpoints) as client:
        for rows in [
            [(1, 2, 950), (2, 3, "1.251")],
            [(1, 2, "2.304"), (2, 3, "1.251")],
            [(1, 2, 5), (2, "Bonn", 5)],
            [("#python", "#java", 5), ("#rust", "#java", 5)],
        ]:
            client.put_links(map(list, rows), replace=True)
            assert client.get_link(2).link[1:3] == rows[1][:2]


def test_repeated_link_id_needs_an_operation(start_cluster, tmp_path):
    cluster, path = start_cluster(1), tmp_path / "links.csv"
    path.write_text(text := "id;source;target;cost\n1;1;2;5\n1;2;3;6\n")
    assert cluster.run_client_command("apply", path).returncode == 1
    with spantree.Client(cluster.endpoints) as client:
        for method in (client.apply_updates, client.run_what_if):
            for read_table in (*READERS[:3], read_lists):
                with pytest.raises(ValueError, match="index 1: link_id 1 appears twice"):
                    method(read_table(text))
        assert client.get_total().version == 0
        rows = read_lists(text)
        client.apply_updates(read_frame(text).assign(op="put"))
        client.apply_updates([spantree.Put(*row) for row in rows])
        assert client.apply_updates([*rows, spantree.Delete(2)]).version == 7


def test_formula_guard_of_an_export_splits_no_site(start_cluster):
    cluster = start_cluster(1)
    with spantree.Client(cluster.endpoints) as client:
        client.put_links([(1, "+Nord", "Ulm", 5)])
        text = cluster.run_client_command("export").stdout.replace(",", ";")
        assert "'+Nord" in text
        client.put_links(READERS[0](text))
        for read_table in (READERS[1], read_frame, read_lists):
            with pytest.raises(ValueError, match="apostrophe"):
                client.put_links(read_table(text))
        assert client.get_link(1).link.site_a == "+Nord"
        client.put_links(read_lists(text), literal_names=True)
        assert client.get_link(1).link.site_a == "'+Nord"
