"""Python refuses the ambiguous texts of a table that `import` refuses in its file."""

import csv
import io

import pandas
import pytest
import spantree

READERS = [
    lambda text: csv.DictReader(io.StringIO(text), delimiter=";"),
    lambda text: list(csv.DictReader(io.StringIO(text), delimiter=";")),
    lambda text: pandas.read_csv(io.StringIO(text), sep=";", dtype=str),
]
REFUSED_ROWS = {
    "1;2;950\n1;2;1.250\n": "thousands separator",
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
