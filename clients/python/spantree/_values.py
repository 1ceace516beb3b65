"""Converts ids, sites and costs to JSON and back. A value is exact, or a ValueError is raised."""

import csv
import dataclasses
import json
import math
import re
import unicodedata
from collections.abc import Callable, Iterable, Iterator
from decimal import Decimal
from functools import partial
from itertools import chain, repeat
from numbers import Integral, Real
from operator import itemgetter
from typing import Any, TypeVar

from ._model import Link, RepricedLink, Site, SiteComponent, TreeSummary

Answer = TypeVar("Answer")

_SITE_FIELDS = ("site_a", "site_b")
_ID_LIMIT = 1 << 64
# By the size of a float: the first integer that another one may have been rounded to.
_EXACT_FLOAT_LIMITS = {2: 1 << 11, 4: 1 << 24, 8: 1 << 53}
_PLAIN_COST = re.compile(r"-?[0-9]+\.?[0-9]*")
_DECIMAL_COST = re.compile(r"[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]{1,4})?")
_SURROGATE = re.compile(r"[\ud800-\udfff]")

encode_json = json.JSONEncoder(ensure_ascii=False, separators=(",", ":")).encode


def convert_id(field: str, value: Any) -> int:
    if type(value) is int and 0 <= value < _ID_LIMIT:
        return value
    if isinstance(value, str):
        is_integer = value.isascii() and value.isdigit()
    else:
        is_integer = isinstance(value, (Real, Decimal)) and not isinstance(value, bool)
        is_integer = is_integer and value == value and 0 <= value < math.inf and int(value) == value
    if not is_integer or int(value) >= _ID_LIMIT:
        raise ValueError(f"{field} {value!r} is not an unsigned 64-bit integer")
    is_float = not isinstance(value, (str, Integral, Decimal))
    if is_float and value >= _EXACT_FLOAT_LIMITS.get(getattr(value, "itemsize", 8), 0):
        raise ValueError(
            f"{field} {value!r} is a float that may have lost digits; use the dtype UInt64 or str"
        )
    return int(value)


def convert_site(field: str, value: Any) -> Site:
    if not isinstance(value, str) or not value:
        return convert_id(field, value)
    if not value.isascii() and _SURROGATE.search(value):
        raise ValueError(f"{field} {value!r} has a surrogate, which UTF-8 cannot encode")
    return value


def iterate_values(name: str, values: Any, element_kind: str) -> Iterator[Any]:
    """Returns the elements of the argument `name`, which is a collection of ids or sites."""
    if isinstance(values, (str, bytes)) or not isinstance(values, Iterable):
        raise ValueError(
            f"{name} {values!r} is not a collection of {element_kind}; pass [{values!r}]"
        )
    # Iterating over a DataFrame yields its column labels.
    if getattr(values, "ndim", 1) > 1:
        raise ValueError(f"{name} is a table; pass one of its columns, as in frame.iloc[:, 0]")
    # Iterating over a Series turns float32 into float, whose limit for an exact id is higher.
    is_float_column = getattr(getattr(values, "dtype", None), "kind", None) == "f"
    return iter(getattr(values, "array", values) if is_float_column else values)


def encode_site(field: str, value: Any, encoded_texts: dict[str, str]) -> str:
    """`encoded_texts` collects the strings among the values, with their JSON."""
    if not isinstance(value, str) or not value:
        return str(convert_id(field, value))
    if value not in encoded_texts:
        encoded_texts[value] = encode_json(convert_site(field, value))
    return encoded_texts[value]


def collect_site_texts(rows: list[dict[str, Any]]) -> set[str]:
    return {row[key] for row in rows for key in _SITE_FIELDS if isinstance(row.get(key), str)}


def replace_site_names(
    rows: list[dict[str, Any]], sites: list[dict[str, str]], is_complete: bool = True
) -> list[dict[str, Any]]:
    """Returns the rows with the ids of the names in `sites`, which are matched as by a node.

    A name stands for its NFC form unless it is stored itself, which only a complete list shows.
    """
    ids_by_name = {site["name"]: site["site_id"] for site in sites}
    site_ids = {}
    for text in collect_site_texts(rows):
        is_exact = text in ids_by_name or not is_complete
        name = text if is_exact else unicodedata.normalize("NFC", text)
        site_ids[text] = ids_by_name.get(name, text)
    return [
        row | {key: site_ids[row[key]] for key in _SITE_FIELDS if row.get(key) in site_ids}
        for row in rows
    ]


def is_empty_field(value: Any) -> bool:
    return value is None or str(value) in ("", "nan", "<NA>")


def format_cost(value: Any) -> str:
    # The text of another type need not be exact: an Arrow float32 scalar prints as a float64.
    if not isinstance(value, (float, int, str, Decimal, Real)):
        raise ValueError(f"cost {value!r} is not a Decimal, an int, a float or a str")
    text = str(value)
    if len(text) <= 17 and _PLAIN_COST.fullmatch(text):
        return text
    if not (match := _DECIMAL_COST.fullmatch(text)):
        raise ValueError(f"cost {value!r} is not a decimal number")
    if len(match[1].replace(".", "").strip("0")) > 17:
        raise ValueError(f"cost {value!r} has more than 17 significant digits")
    magnitude = Decimal(text).copy_abs()
    if magnitude and not Decimal("1e-20") <= magnitude <= Decimal("1e20"):
        raise ValueError(f"cost {value!r} has a magnitude outside 1e-20 to 1e20")
    return text


def decode_site(text: str) -> Site:
    if text.isdigit() and text.isascii() and (text[0] != "0" or text == "0"):
        site_id = int(text)
        return site_id if site_id < _ID_LIMIT else text
    return text


def has_formula_guard(text: str) -> bool:
    """In a CSV file, an apostrophe guards a name that a spreadsheet would evaluate."""
    return text[:1] == "'" and text.lstrip("'").startswith(("=", "+", "-", "@"))


def remove_formula_guard(site: Any) -> Any:
    return site[1:] if isinstance(site, str) and has_formula_guard(site) else site


def decode_csv_site(text: str) -> Site:
    return text[1:] if text[0] == "'" and has_formula_guard(text) else decode_site(text)


def _decode_link(link: dict[str, str]) -> Link:
    site_a, site_b = decode_site(link["site_a"]), decode_site(link["site_b"])
    return Link(int(link["link_id"]), site_a, site_b, Decimal(link["cost"]))


def _decode_sites(texts: list[str], decode_text: Callable[[str], Site]) -> Iterable[Site]:
    digits = "".join(texts)
    # Text order puts a name with a leading zero first.
    if digits.isascii() and digits.encode().isdigit() and not min(texts).startswith("0"):
        if max(site_ids := list(map(int, texts))) < _ID_LIMIT:
            return site_ids
    return map(decode_text, texts)


def _decode_columns(
    link_type: type[Link | RepricedLink],
    columns: Iterable[list[str]],
    decode_text: Callable[[str], Site],
) -> Iterator[Any]:
    """Calls no Python function per link, unless the sites have names."""
    ids, sites_a, sites_b, *costs = columns
    sites = _decode_sites(sites_a, decode_text), _decode_sites(sites_b, decode_text)
    rows = zip(map(int, ids), *sites, *(map(Decimal, texts) for texts in costs))
    return map(partial(tuple.__new__, link_type), rows)


def _decode_links(link_type: type[Link | RepricedLink], links: list[dict[str, str]]) -> list[Any]:
    columns = (list(map(itemgetter(name), links)) for name in link_type._fields)
    return list(_decode_columns(link_type, columns, decode_site))


def _split_csv_columns(block: bytes, column_count: int) -> Iterator[list[str]]:
    """`block` has whole rows of an export, each with its line feed, and no header."""
    text = block.decode()
    if '"' in text:
        # A name has no line break, but may have characters at which str.splitlines splits.
        fields = list(chain.from_iterable(csv.reader(text.split("\n"))))
    else:
        fields = text.replace("\n", ",").split(",")[:-1]
    return (fields[index::column_count] for index in range(column_count))


def decode_csv_links(block: bytes) -> Iterator[Link]:
    return _decode_columns(Link, _split_csv_columns(block, 4), decode_csv_site)


def decode_csv_components(block: bytes) -> Iterator[SiteComponent]:
    columns = (_decode_sites(texts, decode_csv_site) for texts in _split_csv_columns(block, 2))
    return map(tuple.__new__, repeat(SiteComponent), zip(*columns))


_FIELD_DECODERS: dict[str, Callable[[Any], object]] = {
    **dict.fromkeys(["link", "swap_link"], _decode_link),
    **dict.fromkeys(["links", "removed", "added", "entered", "left"], partial(_decode_links, Link)),
    "repriced": partial(_decode_links, RepricedLink),
    **dict.fromkeys(["before", "after"], lambda summary: make_decoder(TreeSummary)(summary)),
    **dict.fromkeys(["total_cost", "swap_cost"], Decimal),
}


def make_decoder(answer_type: type[Answer]) -> Callable[[Any], Answer]:
    """The fields of the dataclass `answer_type` have the names of the response's."""
    decoders = [
        (field.name, _FIELD_DECODERS.get(field.name)) for field in dataclasses.fields(answer_type)
    ]

    def decode_answer(response: Any) -> Answer:
        values = []
        for name, decode in decoders:
            value = response[name]
            values.append(value if decode is None or value is None else decode(value))
        return answer_type(*values)

    return decode_answer
