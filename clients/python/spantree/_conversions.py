"""Detects rows whose meaning changed when the caller converted a graph or a DataFrame to them."""

from array import array
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

_FLOAT32_MAX_DIGIT_COUNT = 9
_FLOAT32_EXACT_INTEGER_LIMIT = 1 << 24


class ConversionError(ValueError):
    """It concerns all rows of an input."""


def _are_float32(values: Sequence[float]) -> bool:
    return array("f", values) == array("d", values)


def _count_digits(value: float) -> int:
    return len(str(abs(value)).partition("e")[0].replace(".", "").strip("0"))


def check_float_widths(rows: Iterable[Sequence[Any]]) -> Iterator[Sequence[Any]]:
    """Yields `rows`, then raises ConversionError if their floats were widened from float32.

    A float64 with all its digits equals a float32 with probability 2^-29.
    """
    large_ids: list[float] = []
    costs: list[float] = []
    for row in rows:
        yield row
        _, link_id, site_a, site_b, cost = row
        if isinstance(cost, float):
            costs.append(cost)
        if isinstance(link_id, float) or isinstance(site_a, float) or isinstance(site_b, float):
            large_ids += [
                value
                for value in row[1:4]
                if isinstance(value, float) and value >= _FLOAT32_EXACT_INTEGER_LIMIT
            ]
    cause = "as itertuples(), iterrows() and to_dict() return it; pass the DataFrame itself, or"
    if large_ids and _are_float32(large_ids):
        raise ConversionError(f"id {large_ids[0]!r} may be a rounded float32, {cause} ids as int")
    for cost in set(costs) if _are_float32(costs) else ():
        if _count_digits(cost) > _FLOAT32_MAX_DIGIT_COUNT:
            raise ConversionError(f"cost {cost!r} may be a widened float32, {cause} costs as str")


def check_not_multigraph_keys(triples: Sequence[Sequence[Any]]) -> None:
    """Raises ConversionError if the third values of `triples` resemble NetworkX's edge keys.

    Those count from 0 for each pair of nodes, and have gaps only where edges were removed.
    """
    keys = [triple[2] for triple in triples]
    if 0 not in keys or any(type(key) is not int or key < 0 for key in keys):
        return
    edge_counts = Counter((site_a, site_b) for site_a, site_b, _ in triples)
    if 2 * keys.count(0) > len(edge_counts) and max(keys) <= max(edge_counts.values()):
        raise ConversionError(
            "the third values of the rows count the links of each pair of sites from 0, like the "
            "keys in list(multigraph.edges); pass the graph or graph.edges(data=True), or pass "
            "such costs as str"
        )
