"""Detects rows whose meaning was lost when pandas, NetworkX or csv converted them to Python values.

No single row shows that, so each check compares the rows of one call.
"""

import re
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

from ._columns import find_widened_value, select_widened_costs
from ._values import is_empty_field

_NUMBER = re.compile(r"\s*[-+]?[.,]?[0-9][-+.,eE0-9]*\s*")
_LONG_ROW_DEFECT = (
    "has extra fields that have no title; quote any value that contains the delimiter, such as a "
    "cost with a comma"
)
_FRACTION = re.compile(r"[0-9]+[.,]0*[1-9][0-9]*")


class TableError(ValueError):
    """An error of all rows together."""


class FieldCountCheck:
    """csv.DictReader lists the fields beyond the header under the key None. If the header ends with
    a delimiter, the last key is "", whose value is None in a row without that delimiter."""

    def __init__(self, is_dict_reader: bool) -> None:
        self._is_dict_reader = is_dict_reader
        # Elsewhere None is a value, unless all rows look like those of a reader, as a list of it.
        self._may_be_from_reader = True
        self._short_row_error = ""  # Of the first short row.
        self._untitled_count: int | None = None  # Of every put and reprice.
        self._max_untitled_count = 0  # Including the deletes.
        self._delete_counts = set[int]()  # Of the deletes that have a field for each title.
        self._has_shifted_cost = False
        self._has_fractional_id = False
        self._has_shifted_fractional_id = False

    def add_row(
        self, row_index: int, row: Mapping[Any, Any], operation: Any, field_titles: list[Any]
    ) -> None:
        if self._may_be_from_reader:
            self._add_short_row(row_index, row, operation, field_titles)
        surplus_fields = row.get(None) or ()
        count = len(surplus_fields)
        if row.get("") is not None and [title for title in row if title is not None][-1] == "":
            count += 1
        if count == 0 == self._untitled_count:
            return
        is_delete = str(operation).lower() == "delete"
        is_complete = not is_delete
        if is_delete and all(value is not None for title, value in row.items() if title):
            self._delete_counts.add(count)
            # If the last column holds a field, a shifted row has a surplus value in any case.
            is_complete = list(row)[-1] not in (None, "", *field_titles)
        if self._untitled_count is None and is_complete:
            self._untitled_count = count
        self._max_untitled_count = max(self._max_untitled_count, count)
        if (
            any(each and str(each).strip() for each in surplus_fields)
            or self._untitled_count not in (None, self._max_untitled_count)
            or (count != self._untitled_count and is_complete)
        ):
            raise ValueError(
                f"this row, {list(row.values())!r}, or an earlier one {_LONG_ROW_DEFECT}"
            )
        if len(surplus_fields) == 1 and field_titles[0] is None:
            self._add_shifted_row(row, field_titles)

    def _add_short_row(
        self, row_index: int, row: Mapping[Any, Any], operation: Any, field_titles: list[Any]
    ) -> None:
        """A reader's row has a str for each of its fields, and then None for the other titles."""
        if all(type(value) is str for value in row.values()):
            return
        values = [value for title, value in row.items() if title is not None]
        while values and values[-1] is None:
            values.pop()
        self._may_be_from_reader = self._is_dict_reader or all(type(each) is str for each in values)
        absent_titles = [title for title in row if title and row[title] is None]
        # A program may well give None for the sites of a reprice.
        is_short = set(absent_titles) - set([] if self._is_dict_reader else field_titles[2:4])
        if not is_short or self._short_row_error:
            return
        unused_values = (row[title] for title in field_titles[2:] if title is not None)
        if str(operation).lower() == "delete" and all(map(is_empty_field, unused_values)):
            return
        message = (
            f"the row has no fields for {absent_titles}, so its values may be in the wrong "
            "columns; complete it, or pass restval='' to csv.DictReader"
        )
        if self._is_dict_reader:
            raise ValueError(message)
        self._short_row_error = (
            f"row at index {row_index}: {message}; in other rows, replace None by ''"
        )

    def _add_shifted_row(self, row: Mapping[Any, Any], field_titles: list[Any]) -> None:
        """With an empty last column, R's rows with names look like rows with a final delimiter."""
        titles = [title for title in row if title is not None]
        if titles[-1] in field_titles:
            return
        shifted_row = {title: str(row[next_title]) for title, next_title in zip(titles, titles[1:])}
        *ids, cost = (shifted_row.get(title, "") for title in field_titles[1:])
        self._has_shifted_cost |= bool(_NUMBER.fullmatch(cost))
        self._has_shifted_fractional_id |= any(map(_FRACTION.fullmatch, ids))
        self._has_fractional_id |= any(
            _FRACTION.fullmatch(str(row.get(title))) for title in field_titles[1:4]
        )

    def check_rows(self) -> None:
        if self._may_be_from_reader and self._short_row_error:
            raise TableError(self._short_row_error)
        if self._untitled_count is None and len(self._delete_counts) > 1:
            raise TableError(f"a delete {_LONG_ROW_DEFECT}")
        has_valid_ids = self._has_fractional_id or not self._has_shifted_fractional_id
        if self._has_shifted_cost and has_valid_ids:
            raise TableError(
                "each row has one field more than the header, so the columns are ambiguous; pass "
                "fieldnames to csv.DictReader, with an additional first title if the rows start "
                "with a row name, as R writes it, and otherwise with an additional last one"
            )


class EdgeKeyCheck:
    """A multigraph's edges are (u, v, key), with the keys 0, 1, ... for each u and v."""

    def __init__(self) -> None:
        self._may_have_keys = True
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
        self._floats: dict[str, list[float]] = {
            name: [] for name in ("link_id", "site_a", "site_b", "cost")
        }

    def add_row(self, fields: Sequence[Any]) -> None:
        _, link_id, site_a, site_b, cost = fields
        if isinstance(cost, float):
            self._floats["cost"].append(cost)
        if isinstance(link_id, float) or isinstance(site_a, float) or isinstance(site_b, float):
            for values, value in zip(self._floats.values(), (link_id, site_a, site_b)):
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
