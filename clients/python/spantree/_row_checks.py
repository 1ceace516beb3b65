"""Detects rows whose meaning was lost when pandas or NetworkX converted them to Python values.

No single row shows that, so each check has its result only after the last row.
"""

import sys
from collections import Counter
from collections.abc import Sequence
from typing import Any

from ._columns import find_widened_value, select_widened_costs


class TableError(ValueError):
    """An error of all rows together."""


class EdgeKeyCheck:
    """A multigraph's edges are (u, v, key), with the keys 0, 1, ... for each u and v."""

    def __init__(self) -> None:
        self._may_have_keys = "networkx" in sys.modules
        self._edge_counts = Counter[tuple[Any, ...]]()

    def add_tuple(self, row: Sequence[Any]) -> None:
        if self._may_have_keys:
            sites = repr(row[0]), repr(row[1])  # An invalid site need not be hashable.
            self._may_have_keys = type(row[2]) is int and row[2] == self._edge_counts[sites]
            self._edge_counts[sites] += 1

    def check_rows(self, row_count: int) -> None:
        if self._may_have_keys and 1 < row_count == self._edge_counts.total():
            raise TableError(
                "the costs are 0, 1, ... for each pair of sites, like the edge keys of a NetworkX "
                "multigraph; pass the graph itself, or name the indices, as in "
                "columns={'site_a': 0, 'site_b': 1, 'cost': 2}"
            )


class WidenedFloatCheck:
    """itertuples(), to_dict() and tolist() convert a float32 to a Python float with more digits."""

    def __init__(self) -> None:
        self.is_enabled = "numpy" in sys.modules
        self._floats: dict[str, list[float]] = {
            name: [] for name in ("link_id", "site_a", "site_b", "cost")
        }

    def add_row(self, fields: Sequence[Any]) -> None:
        for values, value in zip(self._floats.values(), fields[1:]):
            if isinstance(value, float):
                values.append(value)

    def check_rows(self, is_from_pandas: bool) -> None:
        for name, values in self._floats.items():
            # 1234567.25 and 20000000.0 are float32 values too, but also ordinary costs and ids.
            value = find_widened_value(values, name == "cost") if is_from_pandas else None
            if values and not value and name == "cost":
                value = next(iter(select_widened_costs(values)), None)
            if value:
                raise TableError(
                    f"{name} {value!r} may be a rounded float32 that was converted to a Python "
                    "float; pass the DataFrame itself, or the values as "
                    + ("str" if name == "cost" else "int")
                )
