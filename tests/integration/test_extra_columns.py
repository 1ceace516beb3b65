"""The CSV reader, the Python package and docs/files.md have one table of extra columns."""

import csv
import io
import re
from pathlib import Path

import pandas
import pytest
import spantree
from api_client import send_request
from spantree._extra_columns import TITLES_BY_KIND

ROOT = Path(__file__).parents[2]
# Pairs of values that are accepted, and pairs that are refused. Both rows have the cost 5.
VALUES_BY_KIND = {
    "change": (["I|U", "|"], ["I|D", "I|DEL", "+|-"]),
    "status": (["A|D"], ["ok|del"]),
    "deleted": (["0|false", "|NULL", "nein|-", "|0000-00-00"], ["0|-1", "|2026-05-01", "|?"]),
    "active": (
        ["True|1", "x|WAHR", "|NA", "ja|2019-05-01"],
        ["True|False", "1|0.0", "x|", "y|nej"],
    ),
    "unit": (["EUR|eur", "km|NA", "km|-"], ["EUR|HUF", "1|1000"]),
    "unit_or_count": (["4|14", "km|km"], ["km|m"]),
    "reverse_cost": (["5|-1", "|6"], ["5|4"]),
    None: (["BOM|DEL", "D|-", "0|3", "True|False", "km|m", "|to delete"], ["|Removed", "a|delete"]),
}
OTHER_TITLES = "iata trees_removed deleted_by active_fibres business_unit exchange changed unit_id"


def test_reader_package_and_manual_have_the_same_titles():
    expected = [titles.split() for titles in TITLES_BY_KIND.values()]
    source = (ROOT / "src/format/extra_columns.cc").read_text(encoding="utf-8")
    entries = re.findall(r'\{Kind::k\w+,((?:\s*"[^"]*")+)\}', source)
    assert ["".join(re.findall('"([^"]*)"', entry)).split() for entry in entries] == expected
    manual = (ROOT / "docs/files.md").read_text(encoding="utf-8")
    section = manual.partition("### Extra columns")[2].partition("\n#")[0]
    cells = re.findall(r"^\| (`[^|]*) \|", section, re.MULTILINE)
    assert [re.findall("`([^`]*)`", cell) for cell in cells] == expected


def find_refusals(cluster, client, title, values):
    """Returns whether an HTTP body and the same rows in Python are refused."""
    lines = [f"id;from;to;cost;{title}"]
    lines += [f"{index};1;2;5;{value}" for index, value in enumerate(values.split("|"))]
    response = send_request(cluster.endpoints[0], "/v1/updates", "\n".join(lines).encode())
    assert response.status == 200 or "ignore_extra_columns" in response.text
    try:
        client.put_links(csv.DictReader(lines, delimiter=";"))
    except ValueError as error:
        assert f"{title!r} is" in str(error)
        return [response.status != 200, True]
    return [response.status != 200, False]


def test_reader_and_package_refuse_the_same_values(start_cluster):
    cluster = start_cluster(1)
    with spantree.Client(cluster.endpoints) as client:
        for kind, (accepted_values, refused_values) in VALUES_BY_KIND.items():
            titles = TITLES_BY_KIND.get(kind, OTHER_TITLES).replace("COST", "Cost").split()
            # The affixes also keep a title such as action from being the op column.
            for title in [titles[0], *(f"Is {title}_flag" for title in titles)]:
                for values in accepted_values + refused_values:
                    expected = [values in refused_values] * 2
                    assert find_refusals(cluster, client, title, values) == expected, (
                        title,
                        values,
                    )


def test_reader_and_package_accept_the_same_missing_values(start_cluster):
    cluster = start_cluster(1)
    markers = "unknown|nil|(null)|n.a.|k. A.|TBD|(blank)|#N/A|<NA>|\\N"
    with spantree.Client(cluster.endpoints) as client:
        for title, value in ("currency", "EUR"), ("deleted", "no"):
            assert find_refusals(cluster, client, title, f"{value}|{markers}") == [False, False]


def test_summary_names_the_ignored_columns(start_cluster, tmp_path):
    cluster, path = start_cluster(1), tmp_path / "links.csv"
    path.write_bytes(b"id,Owner,from,to,cost,poles_removed,l\xe4nge,\n1,city,5,6,7,2,9\n")
    summary = cluster.run_json_command("import", path)
    assert summary["ignored_columns"] == ["Owner", "poles_removed", "7"]
    assert "poles_removed" in cluster.run_client_command("import", path).stdout
    path.write_text("id,from,to,cost\n1,5,6,7\n")
    assert "ignored_columns" not in cluster.run_json_command("import", path)


# The columns after "id,source,target,", in lines that are separated by "|".
SPLIT_COST_TABLES = [
    "cost,note|2,5|4,75",
    "cost,Bemerkung|2,|4,75",
    "cost,duct|2,5|4,steel",
    "cost,duct|4,steel|2,5",
    "cost,currency|2,5",
    "cost,km,note|2,5,9",
    "cost,note|0.5,|1,250.75",
    "cost,duct|1,250|0.5,steel",
]
UNSPLIT_COST_TABLES = [
    "cost,km|2,5|4,75",
    "cost,km|2,5|4,NA",
    "cost,note|2,5|0.5,",
    "cost,note|2,5 ducts",
    "cost,km,note|2,5,steel",
    "note,cost|5,2",
]


def check_split_cost_table(endpoint, table):
    titles, *rows = table.split("|")
    lines = [
        f"id,source,target,{titles}",
        *(f"{index},1,2,{row}" for index, row in enumerate(rows)),
    ]
    text = "\n".join(lines)
    response = send_request(endpoint, "/v1/updates", text.encode())
    assert response.status == 200 or "unquoted decimal comma" in response.text
    assert (response.status != 200) == (table in SPLIT_COST_TABLES)
    frame = pandas.read_csv(io.StringIO(text))
    sources = csv.DictReader(lines), list(csv.DictReader(lines)), frame, frame.itertuples()
    with spantree.Client(endpoint) as client:
        for source in sources:
            if table in SPLIT_COST_TABLES:
                with pytest.raises(ValueError, match="unquoted decimal comma"):
                    client.put_links(source)
            else:
                client.put_links(source)
        client.put_links(frame, columns={"cost": "cost"})
        client.put_links(csv.DictReader([line.replace(",", ";") for line in lines], delimiter=";"))


def test_reader_and_package_refuse_the_same_unquoted_decimal_commas(start_cluster):
    endpoint = start_cluster(1).endpoints[0]
    for table in SPLIT_COST_TABLES + UNSPLIT_COST_TABLES:
        print(table)
        check_split_cost_table(endpoint, table)
