"""Refuses a row whose meaning an ignored column changes, as the CSV reader does."""

import re
from collections.abc import Callable, Mapping
from contextlib import suppress
from decimal import Decimal, InvalidOperation
from typing import Any

# Takes the value of an ignored column and the row's cost. Returns a defect, or an empty text.
FindDefect = Callable[[str, Any], str]

_MISSING_VALUES = {"", "none", "nan", "nat", "<na>", "na", "n/a", "null", "\\n", "-"}
_FALSE_VALUES = {"0", "0.0", "f", "false", "n", "no", "off", "falsch", "faux", "falso"}
_FALSE_VALUES |= {"nein", "non", "nee", "0.00", r"b'\x00'"}  # The last is MySQL's BIT(1).
_OTHER_OPERATIONS = {"delete", "deleted", "remove", "removed", "reprice"}
_OPERATION_REMEDY = (
    "but the row would be stored as a put; remove it, give it an op for apply_updates, or pass "
    "columns={'op': None} to store it"
)
_COST_REMEDY = "or remove that column to store the costs as they are"


def _find_other_operation(value: str, cost: Any) -> str:
    return _OPERATION_REMEDY if value in _OTHER_OPERATIONS else ""


def _find_other_status(value: str, cost: Any) -> str:
    return _OPERATION_REMEDY if value == "del" else _find_other_operation(value, cost)


def _find_other_change(value: str, cost: Any) -> str:
    return _OPERATION_REMEDY if value == "d" else _find_other_status(value, cost)


def _find_deleted_link(value: str, cost: Any) -> str:
    return "" if value in _FALSE_VALUES or value.startswith("0000-") else _OPERATION_REMEDY


def _find_inactive_link(value: str, cost: Any) -> str:
    is_inactive = value in _FALSE_VALUES or value in ("inactive", "disabled")
    return _OPERATION_REMEDY if is_inactive else ""


def _find_lower_reverse_cost(value: str, cost: Any) -> str:
    with suppress(InvalidOperation):
        if 0 <= Decimal(value) < Decimal(str(cost)):
            return f"which is less than the cost {cost}; use the lower one, {_COST_REMEDY}"
    return ""


_OPERATION_CHECKS = [
    (
        "(is|to|fivetran)?(deleted?|removed?|disabled|inactive)(at|on|date|flag)?",
        _find_deleted_link,
    ),
    ("(is)?(active|enabled)(flag)?", _find_inactive_link),
    ("(change|op|operation|action|event)(type|code)?|cmd|command|diff", _find_other_change),
    ("status", _find_other_status),
    ("state|type", _find_other_operation),
]


class ExtraColumnChecks:
    """Holds the state of one call, whose rows may have different titles."""

    def __init__(self, columns: Mapping[str, Any]) -> None:
        self._columns = columns
        self._first_units: dict[str, str] = {}

    def select_check(
        self, normalized_title: str, has_op: bool, cost_titles: set[str]
    ) -> FindDefect | None:
        """`cost_titles` are the normalized words by which other titles may refer to the cost."""
        if not has_op and "op" not in self._columns:
            for pattern, find_defect in _OPERATION_CHECKS:
                if re.fullmatch(pattern, normalized_title):
                    return find_defect
        # The documented way to store a pgRouting table is a mapping that its title does not need.
        is_confirmed = str(self._columns.get("cost")).lower() in ("cost", "weight")
        if normalized_title == "reversecost" and is_confirmed:
            return None
        reverse_title = re.fullmatch("reverse(cost|weight)", normalized_title)
        if reverse_title and reverse_title[1] in cost_titles:
            return _find_lower_reverse_cost
        unit_title = re.fullmatch("(.*)(currency(code)?|units?)", normalized_title)
        if unit_title and unit_title[1] in {"", *cost_titles}:
            return lambda value, _: self._find_other_unit(normalized_title, value)
        return None

    def _find_other_unit(self, title: str, unit: str) -> str:
        # A number is a count, but under another title it may be the code or the scale of a unit.
        if title == "units" and re.fullmatch(r"[-+.,e\d]+", unit):
            return ""
        if (first_unit := self._first_units.setdefault(title, unit)) == unit:
            return ""
        return f"but an earlier row has {first_unit!r}; convert the costs, {_COST_REMEDY}"


def check_extra_value(find_defect: FindDefect, title: Any, value: Any, cost: Any) -> Any:
    """Returns `cost`."""
    text = str(value).strip().lower()
    if text not in _MISSING_VALUES and (defect := find_defect(text, cost)):
        raise ValueError(f"{title!r} is {value!r}, {defect}")
    return cost
