"""Refuses the ambiguous texts of a table, as the CSV reader refuses those of a file."""

import re
from collections.abc import Callable, Sequence
from typing import Any

from ._row_checks import TableError
from ._values import decode_site, has_formula_guard, remove_formula_guard

# Returns whether all of the suspect names are literal or stored.
NameCheck = Callable[[Sequence[str]], bool]

_NAMES_PER_LOOKUP = 256
_TOTALS_LABELS = set(
    "total,totals,grand total,sum,summe,gesamt,ergebnis,gesamtergebnis,average,mittelwert".split(
        ","
    )
)
_COMMENT = re.compile(r"(?:[#%]|//)[#%/]*(?![#%/0-9])|--(?![-0-9])")  # Unlike "#12".
_NUMBER_LIKE_SITE = re.compile(r"(?![eE])[-+0-9.,eE '\u2019\u00a0\u202f]*")
_AMBIGUOUS_COST = re.compile(r"[-+]?[1-9][0-9]{0,2}\.[0-9]{3}")
_LITERAL_NAMES_REMEDY = "pass literal_names=True"


def _is_word(site: Any) -> bool:
    return isinstance(site, str) and not _NUMBER_LIKE_SITE.fullmatch(site)


class TextCheck:
    """Gets those rows of one call that may come from a table or a reader."""

    def __init__(self, accepts_name: NameCheck, delimiter: str | None) -> None:
        """`delimiter` is that of a csv.DictReader. Other rows may have been made by a program."""
        self._accepts_stored_names = accepts_name
        self._delimiter = delimiter
        self._names = set[str]()
        self._has_put = self._has_text_id = False
        # The names of the first link that has any, unless it is the first link and has two words.
        self._first_names: list[str] | None = None
        self._final_labels: list[str] = []  # Of the consecutive rows of totals up to the last row.
        self._comments: list[str] = []
        self._has_unmarked_row = False  # Otherwise the marker is part of the names, as of hashtags.
        self._ambiguous_cost = ""
        self._has_integer_cost = self._shows_decimal_point = False

    def add_row(self, fields: Sequence[Any], first_site_index: int | None) -> None:
        """`first_site_index` is that of the field in the first column, if that is a site."""
        operation, _, site_a, site_b, cost = fields
        operation = str(operation).lower()
        if isinstance(cost, str) and not self._shows_decimal_point and operation != "delete":
            self._add_cost(cost)
        # Most rows have two known names.
        if type(site_a) is type(site_b) is str and site_a in self._names and site_b in self._names:
            return self._final_labels.clear()
        if first_site_index and isinstance(fields[first_site_index], str):
            self._add_first_value(fields[first_site_index])
        else:
            self._has_unmarked_row = True
            self._final_labels.clear()
        if operation != "put":
            return
        if type(site_a) is type(site_b) is int:
            self._has_put = True
            return
        texts = [site for site in (site_a, site_b) if isinstance(site, str) and site]
        names = [text for text in texts if isinstance(decode_site(text), str)]
        self._has_text_id |= len(names) < len(texts)
        if names and self._first_names is None:
            has_two_words = not self._has_put and _is_word(site_a) and _is_word(site_b)
            self._first_names = [] if has_two_words else names
        self._names.update(names)
        self._has_put = True

    def _add_cost(self, cost: str) -> None:
        if _AMBIGUOUS_COST.fullmatch(cost):
            self._ambiguous_cost = self._ambiguous_cost or cost
        else:
            self._shows_decimal_point = "." in cost
            self._has_integer_cost |= cost.lstrip("+-").isdigit()

    def _add_first_value(self, value: str) -> None:
        is_new = value not in self._names
        if is_new and self._has_put and value.removesuffix(":").lower() in _TOTALS_LABELS:
            self._final_labels.append(value)
            return
        self._final_labels.clear()
        if not _COMMENT.match(value):
            self._has_unmarked_row = True
        elif is_new:
            self._comments.append(value)

    def _accepts_names(self, texts: list[str]) -> bool:
        names = list(map(remove_formula_guard, texts)) if self._delimiter else texts
        return self._accepts_stored_names(names)

    def _find_new_name(self, texts: list[str]) -> str | None:
        """Returns the first of `texts` that is neither literal nor stored."""
        for start in range(0, len(texts), _NAMES_PER_LOOKUP):
            if not self._accepts_names(batch := texts[start : start + _NAMES_PER_LOOKUP]):
                for text in batch:
                    if not self._accepts_names([text]):
                        return text
        return None

    def check_rows(self) -> None:
        if name := self._find_new_name(self._final_labels):
            raise TableError(
                f"a final row starts with {name!r}; remove the totals, or if that is a site, "
                + _LITERAL_NAMES_REMEDY
            )
        comments = self._comments if self._has_unmarked_row or self._delimiter else []
        if name := self._find_new_name(comments):
            raise TableError(
                f"the row that starts with {name!r} seems to be commented out; remove it, or "
                f"if that is a site, {_LITERAL_NAMES_REMEDY}"
            )
        # Only the rows of a csv.DictReader are certain to be from a file, and lose their guards.
        guarded_names = [] if self._delimiter else sorted(filter(has_formula_guard, self._names))
        if name := self._find_new_name(guarded_names):
            raise TableError(
                f"the site {name!r} starts with the apostrophe that a CSV export adds; remove "
                f"it, or if it is part of the name, {_LITERAL_NAMES_REMEDY}"
            )
        names = self._first_names
        if self._has_text_id and names and not any(self._accepts_names([each]) for each in names):
            raise TableError(
                f"the site {names[0]!r} is a name among ids; write the id in plain digits, or if "
                f"it is a name, {_LITERAL_NAMES_REMEDY}"
            )
        if self._ambiguous_cost and not self._shows_decimal_point and self._may_group_thousands():
            raise TableError(
                f"the point in cost {self._ambiguous_cost!r} may be a thousands separator; remove "
                "it, or if it is decimal, convert the costs to Decimal"
            )

    def _may_group_thousands(self) -> bool:
        return self._has_integer_cost or self._delimiter not in (None, ",")
