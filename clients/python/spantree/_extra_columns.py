"""Refuses a row whose meaning an ignored column changes, as the CSV reader does."""

import re
import string
from collections.abc import Collection, Mapping
from contextlib import suppress
from decimal import Decimal, InvalidOperation
from typing import Any

# COST stands for a title of the cost. tests/integration/test_extra_columns.py keeps this table
# equal to those of docs/files.md and of the CSV reader.
TITLES_BY_KIND = {
    "change": "change change_type op op_code op_type operation operation_type action action_type "
    "event event_type cmd command diff",
    "status": "status",
    "deleted": "delete deleted deleted_at deleted_on to_delete fivetran_deleted remove removed "
    "removed_at disabled inactive",
    "active": "active enabled in_service aktiv actif",
    "unit": "unit uom unit_of_measure COST_unit COST_units currency currency_code COST_currency "
    "ccy curr währung devise moneda einheit",
    "unit_or_count": "units unit_name unit_code",
    "reverse_cost": "reverse_COST rev_COST r_COST COST_reverse",
}

# The CSV reader's words for a missing value. Punctuation may surround them, as in "<NA>".
_MISSING_WORDS = set(
    "na,nan,nat,nil,n/a,n.a,n. a,n/d,n.d,k.a,k. a,null,none,missing,undefined,undef,unknown,blank,"
    "empty,tbd,tba,nodata,no data,not available,not applicable".split(",")
)
_FALSE_WORDS = set("f false n no off falsch faux falso onwaar nein non nee".split())
_TRUE_WORDS = set(
    "t true y yes on x wahr vrai verdadero verdadeiro vero waar j ja oui si sí sim ✓ ✔".split()
)
_ACTIVE_WORDS = {"active", "enabled", "aktiv", "actif"}
_OTHER_OPERATIONS = {"delete", "deleted", "deletion", "remove", "removed", "reprice"}
_ABBREVIATIONS_BY_KIND = {"change": {"d", "del", "drop", "rm", "-", "left"}, "status": {"del"}}
_NUMBER_START = re.compile(r"[-+]?[.,]?[0-9]")
_TEXT_TITLE = re.compile(
    "^$|note|comment|remark|descr|bemerk|beschreib|kommentar|notiz|remarque|coment|observac|opmerk"
)
_COST_REMEDY = "or remove that column to store the costs as they are"


def _parse_flag(text: str) -> bool | None:
    """A number or a date is true unless it is zero, as in MySQL's 0000-00-00."""
    if text in _TRUE_WORDS or text in _FALSE_WORDS:
        return text in _TRUE_WORDS
    return bool(re.match("[^e]*[1-9]", text)) if _NUMBER_START.match(text) else None


def is_text_title(normalized_title: str) -> bool:
    return bool(_TEXT_TITLE.search(normalized_title))


def is_missing_value(value: Any) -> bool:
    text = str(value).strip().lower()
    return text in ("", "\\n") or text.strip(string.punctuation) in _MISSING_WORDS


def map_titles_to_kinds(cost_titles: Collection[str]) -> dict[str, str]:
    """All titles are normalized. `cost_titles` are those by which others may refer to the cost."""
    return {
        title.replace("COST", cost_title): kind
        for kind, titles in TITLES_BY_KIND.items()
        for title in titles.replace("_", "").split()
        for cost_title in cost_titles
    }


class ExtraColumn:
    """Checks the values of one ignored column in one call. `kind` is a key of TITLES_BY_KIND."""

    def __init__(
        self, title: Any, kind: str | None, has_op: bool, columns: Mapping[str, Any]
    ) -> None:
        self.title = title
        # A mapping that the titles do not need is the documented way to store such rows.
        is_confirmed = (kind in ("deleted", "active") and "op" in columns) or (
            kind == "reverse_cost" and str(columns.get("cost")).lower() == "cost"
        )
        self.kind = None if is_confirmed else kind
        self._operations = set[str]()
        if not has_op and "op" not in columns:
            self._operations = _OTHER_OPERATIONS | _ABBREVIATIONS_BY_KIND.get(kind or "", set())
        self._absent_link_defect = (
            "but the row would be stored as a put; remove it, give it an op for apply_updates, or "
            f"pass columns={{'op': {'TITLE' if has_op else None}}} to store it"
        )
        self._first_value = ""  # Of a unit or an active column.
        self._has_missing_value = False

    def is_operation(self, text: str) -> bool:
        """True if `text` names an operation other than put, which the row would not get."""
        return text.strip().lower() in self._operations

    def check_value(self, value: Any, operation: Any, cost: Any) -> Any:
        """Returns `cost`."""
        if self.kind is None and not (isinstance(value, str) and self.is_operation(value)):
            return cost
        # MySQL's BIT(1) is a byte.
        text = value.hex() if isinstance(value, bytes) else str(value).strip().lower()
        if is_missing_value(text):
            text = ""
        # A reprice need not repeat the attributes of its link.
        if (operation := str(operation).lower()) == "delete" or (
            operation == "reprice" and not text
        ):
            return cost
        if defect := self._find_defect(text, cost):
            raise ValueError(f"{self.title!r} is {value!r}, {defect}")
        return cost

    def _find_defect(self, text: str, cost: Any) -> str:
        if text in self._operations:
            return self._absent_link_defect
        if self.kind == "deleted":
            is_present = not text.strip("-.") or _parse_flag(text) is False or text in _ACTIVE_WORDS
            return "" if is_present else self._absent_link_defect
        if self.kind == "active":
            return self._find_inactive_link(text)
        if self.kind == "reverse_cost":
            return _find_directed_cost(text, cost)
        if self.kind == "unit" or (self.kind == "unit_or_count" and not _NUMBER_START.match(text)):
            return self._find_other_unit(text)
        return ""

    def _find_inactive_link(self, text: str) -> str:
        """A missing value means nothing in an unused column, but "no" beside a mark such as x."""
        if text and not _parse_flag(text) and text not in _ACTIVE_WORDS:
            return self._absent_link_defect
        self._has_missing_value |= not text
        self._first_value = self._first_value or text
        if not self._has_missing_value or not self._first_value:
            return ""
        return f"and a missing value may mark an absent link, {self._absent_link_defect}"

    def _find_other_unit(self, unit: str) -> str:
        if unit in ("", "-"):
            return ""
        self._first_value = self._first_value or unit
        if unit == self._first_value:
            return ""
        return f"but an earlier row has {self._first_value!r}; convert the costs, {_COST_REMEDY}"


def _find_directed_cost(reverse_cost: str, cost: Any) -> str:
    if str(cost).startswith("-"):
        return (
            f"and cost {cost!r} is negative, which in a pgRouting table with reverse_cost marks an "
            f"absent direction; correct the cost, {_COST_REMEDY}"
        )
    with suppress(InvalidOperation):
        if 0 <= Decimal(reverse_cost) < Decimal(str(cost)):
            return f"which is less than the cost {cost}; use the lower one, {_COST_REMEDY}"
    return ""
