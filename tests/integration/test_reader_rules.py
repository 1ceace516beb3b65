"""`diff` and the Python client read their input by the rules of `import`."""

import json
import unicodedata

import pandas
import pytest
import spantree
from cluster_processes import run_command

HEADER = "link_id,site_a,site_b,cost\n"
GRAPH = HEADER + "1,10,100000,5\n2,48200,12,6\n3,1200000,3000,7\n"
NAMED_GRAPH = HEADER + "1,Köln,Zürich,5\n2,Zürich,Bern,6\n"


@pytest.fixture
def write_file(tmp_path):
    def write_text(name, text):
        (tmp_path / name).write_text(text)
        return tmp_path / name

    return write_text


def count_changes(result):
    assert result.returncode == 0, result.stderr
    counts = json.loads(result.stdout)
    return counts["entered_count"] + counts["left_count"] + counts["repriced_count"]


def test_diff_reads_formatted_site_ids_as_a_what_if_does(start_cluster, write_file):
    cluster = start_cluster(1)
    clean_path = write_file("clean.csv", GRAPH)
    cluster.run_json_command("import", clean_path)
    for plain, formatted, is_accepted in [
        ("100000", "1e+05", True),
        (",10,", ",10.0,", True),
        ("1200000", '"1,200,000"', True),
        ("48200", '"48,200"', False),
        ("48200", "48.200", False),
        ("1200000", "1.2E+06", False),
        (",12,", ",012,", False),
        ("3000", "NA", False),
    ]:
        path = write_file("saved.csv", GRAPH.replace(plain, formatted))
        expected = cluster.run_client_command("what-if", path)
        assert (expected.returncode == 0) == is_accepted, formatted
        for result in (
            cluster.run_client_command("diff", path, "--json"),
            run_command("diff", path, clean_path, "--json"),
        ):
            assert result.stderr == expected.stderr
            assert count_changes(result) == 0 if is_accepted else result.returncode == 1
    path = write_file("saved.csv", GRAPH.replace(",12,", ",012,"))
    assert count_changes(cluster.run_client_command("diff", path, "--no-site-names", "--json")) == 0


def test_diff_converts_names_to_nfc(start_cluster, write_file):
    cluster = start_cluster(1)
    clean_path = write_file("clean.csv", NAMED_GRAPH)
    cluster.run_json_command("import", clean_path)
    path = write_file("saved.csv", unicodedata.normalize("NFD", NAMED_GRAPH))
    assert count_changes(cluster.run_client_command("diff", path, "--json")) == 0
    assert count_changes(run_command("diff", path, clean_path, "--json")) == 0


def test_diff_accepts_suspect_names_that_are_stored_or_literal(start_cluster, write_file):
    cluster = start_cluster(1)
    with spantree.Client(cluster.endpoints) as client:
        links = [(1, "NA", "Ko\u0308ln", 5), (2, "012", "NA", 6)]
        client.put_links(links, literal_names=True)
    path = write_file("export.csv", cluster.run_client_command("export").stdout)
    assert count_changes(cluster.run_client_command("diff", path, "--json")) == 0
    assert "--literal-names" in run_command("diff", path, path).stderr
    assert count_changes(run_command("diff", path, path, "--literal-names", "--json")) == 0


def test_link_that_has_left_in_a_diff_is_not_stored(start_cluster, write_file):
    cluster = start_cluster(1)
    path = write_file("diff.csv", HEADER.replace("\n", ",change\n") + "1,1,2,5,entered\n")
    path.write_text(path.read_text() + "2,2,3,6,left\n")
    refusal = cluster.run_client_command("apply", path)
    assert refusal.returncode == 1 and '("change") has "left"' in refusal.stderr
    with spantree.Client(cluster.endpoints) as client:
        with pytest.raises(ValueError, match="left"):
            client.put_links(pandas.read_csv(path))
        assert client.get_total().version == 0
        client.put_links([{"link_id": 1, "site_a": 1, "site_b": 2, "cost": 5, "bank": "left"}])


def test_python_reads_ids_from_a_column_and_not_from_labels(start_cluster):
    with spantree.Client(start_cluster(1).endpoints) as client:
        client.put_links([(7, 7, 8, 5)])
        for read_rows in (
            lambda ids: list(client.export_site_links(ids)),
            lambda ids: client.get_connecting_subtree([8, *ids] if ids.ndim == 1 else ids).links,
            lambda ids: client.get_subtrees(ids, 8),
            client.get_tolerances,
        ):
            with pytest.raises(ValueError, match="is a table; pass one of its columns"):
                read_rows(pandas.DataFrame([7]))
            assert len(read_rows(pandas.Series([7.0]))) == 1
        with pytest.raises(ValueError, match="may have lost digits"):
            client.get_tolerances(pandas.Series([2**24 + 1], dtype="float32"))
