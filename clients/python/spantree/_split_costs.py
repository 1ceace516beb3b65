"""Detects a cost such as 2,5 that a CSV parser has split, as the service's CSV reader does.

Such a row has the right field count if it omits its last field. Its only sign is a number in a
column that holds text, according to its title or its other values.
"""

import re
from collections.abc import Collection, Mapping, Sequence
from decimal import Decimal
from numbers import Real
from typing import Any

from ._extra_columns import is_missing_value
from ._row_checks import TableError

_INTEGER = re.compile(r"[-+]?[0-9]+")
_PLAIN_NUMBER = re.compile(r"([0-9]+)(\.[0-9]+)?")


def _format_value(value: Any) -> str:
    """Returns the text that a parser has converted to `value`. pandas widens 2 to 2.0."""
    if isinstance(value, str):
        return value
    is_number = isinstance(value, (Real, Decimal)) and not isinstance(value, bool)
    return str(value).removesuffix(".0") if is_number else ""


class SplitCostCheck:
    """Compares the rows with the same titles."""

    def __init__(
        self,
        titles: Sequence[Any],
        cost_title: Any,
        extra_titles: Collection[Any],
        text_titles: Collection[Any],
    ) -> None:
        """`text_titles` are those of `extra_titles` that show that their column holds text."""
        later_titles = titles[titles.index(cost_title) + 1 :]
        self._cost_title = cost_title
        self._next_title = later_titles[0] if later_titles else None
        self._text_titles = [title for title in later_titles if title in text_titles]
        self._is_next_column_extra = self._next_title in extra_titles
        # Of the columns that add_row reads. It is empty if no row can have a split cost.
        self.titles: list[Any] = []
        if self._next_title is not None and (self._text_titles or self._is_next_column_extra):
            self.titles = list(dict.fromkeys([cost_title, self._next_title, *self._text_titles]))
        self._has_text_after_cost = False
        self._has_decimal_point = False
        # The first possible cost, by whether a column is known to hold text, and by whether the
        # comma may group thousands.
        self._split_costs: dict[tuple[bool, bool], str] = {}

    def add_row(self, row: Mapping[Any, Any], operation: Any) -> None:
        if str(operation).lower() == "delete":
            return
        next_value = row[self._next_title]
        if isinstance(next_value, str) and not self._has_text_after_cost:
            self._has_text_after_cost = next_value[:1].isalpha() and not is_missing_value(
                next_value
            )
        cost = _format_value(row[self._cost_title])
        if "." in cost:
            self._has_decimal_point = True
        elif (match := _PLAIN_NUMBER.fullmatch(_format_value(next_value))) and _INTEGER.fullmatch(
            cost
        ):
            is_text = bool(row.get(None)) or any(
                _PLAIN_NUMBER.fullmatch(_format_value(row[title])) for title in self._text_titles
            )
            if is_text or self._is_next_column_extra:
                self._split_costs.setdefault((is_text, len(match[1]) == 3), f"{cost},{match[0]}")

    def check_rows(self) -> None:
        for (is_text, may_group_thousands), cost in self._split_costs.items():
            if (is_text or self._has_text_after_cost) and (
                may_group_thousands or not self._has_decimal_point
            ):
                raise TableError(
                    f"a number in a column of text suggests that {cost!r} under "
                    f"{self._cost_title!r} and {self._next_title!r} is one cost with an unquoted "
                    "decimal comma or thousands separator; quote such costs in the file, or store "
                    f"the values as they are with columns={{'cost': {self._cost_title!r}}}"
                )
