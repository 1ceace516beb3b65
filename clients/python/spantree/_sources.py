"""Reads updates from rows, a pandas DataFrame or a NetworkX graph, without importing either."""

import csv
import os
import re
import sys
import unicodedata
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from types import NoneType
from typing import Any

from ._columns import read_column
from ._extra_columns import ExtraColumn, is_text_title, map_titles_to_kinds
from ._model import Delete, Link, Put, Reprice
from ._row_checks import EdgeKeyCheck, FieldCountCheck, TableError, WidenedFloatCheck
from ._split_costs import SplitCostCheck
from ._text_checks import NameCheck, TextCheck
from ._values import decode_site, remove_formula_guard

# A row is a sequence of these five fields. The aliases are those of CSV files.
_FIELD_ALIASES = {
    "op": ("operation", "action"),
    "link_id": ("id", "edgeid"),
    "site_a": ("source", "from"),
    "site_b": ("target", "to"),
    "cost": ("weight",),
}


class _ImpliedOperation(str):
    """Distinguishes the op of a row that has none from a literal "put"."""


IMPLIED_PUT = _ImpliedOperation("put")
NO_LINK_ID = object()
_ABSENT_FIELD_VALUES = (IMPLIED_PUT, NO_LINK_ID, None, None, None)

Columns = Mapping[str, Any]


def _normalize_title(title: object) -> str:
    return re.sub(r"[\W_]", "", str(title).lower())


def _has_symbol(title: object) -> bool:
    return any(each == "%" or unicodedata.category(each)[0] == "S" for each in str(title))


def _has_cost_word(title: object) -> bool:
    """A word is a run of ASCII letters, which camel case also ends, as in the CSV reader."""
    words = re.findall("[A-Z]+(?![a-z])|[A-Z]?[a-z]+", str(title))
    return any(word.lower().endswith(("cost", "costs", "price", "prices")) for word in words)


def _are_values_equal(left: Any, right: Any) -> bool:
    try:
        return bool(left == right)
    except (
        TypeError,
        ValueError,
        ArithmeticError,
    ):  # pandas.NA, an array or a signaling NaN.
        return False


def _find_titles(
    titles: Sequence[Any], columns: Columns, field_names: Iterable[str] = _FIELD_ALIASES
) -> list[Any]:
    """Returns the title of each field, or None."""
    free_titles = {
        title: _normalize_title(title) for title in titles if title not in columns.values()
    }
    found_titles = []
    for name in field_names:
        aliases = _FIELD_ALIASES[name]
        if name in columns:
            matches = [title for title in titles if title == columns[name]]
            if not matches and columns[name] is not None:
                raise ValueError(f"columns[{name!r}] is {columns[name]!r}, not one of {titles}")
        else:
            # With a symbol, as in "cost %", the name may mean something else, like an alias.
            names = _normalize_title(name), *aliases
            matches = [title for title in titles if free_titles.get(title) in names]
            exact_matches = [
                title
                for title in matches
                if free_titles[title] == names[0] and not _has_symbol(title)
            ]
            matches = exact_matches or matches
            # A title such as cost_eur selects no column, but it makes an alias ambiguous.
            if name == "cost" and matches and not exact_matches:
                other_titles = [title for title in free_titles if title not in matches]
                matches.extend(filter(_has_cost_word, other_titles))
        if len(matches) > 1:
            raise ValueError(f"{matches} all name {name}; select one by the parameter columns")
        found_titles.append(matches[0] if matches else None)
    return found_titles


def _check_titles(
    titles: Sequence[Any], found_titles: Sequence[Any], columns: Columns, is_graph: bool
) -> None:
    """Rows without an op are puts, which need two sites and a cost."""
    if found_titles[0] is not None:
        return
    missing_fields = [
        name
        for name, title in list(zip(_FIELD_ALIASES, found_titles))[2:]
        if title is None and name not in columns
    ]
    # An ignored column could hold the operation, and a delete would be applied as a put.
    if not is_graph and (missing_fields or set(titles) - {*found_titles, "Index"}):
        missing_fields.insert(0, "op")
    for name in missing_fields:
        if name not in columns:
            raise ValueError(
                f"no column, key or edge attribute among {list(titles)} names {name}; pass "
                f"columns={{{name!r}: TITLE}}"
                + (", or columns={'op': None} if all rows are puts" if name == "op" else "")
            )


class _Layout:
    """Maps the titles of a table, or the keys of a row, to the five fields."""

    def __init__(
        self,
        titles: Sequence[Any],
        columns: Columns,
        is_graph: bool,
        known_columns: dict[Any, ExtraColumn],
        are_edge_attributes: bool = False,
    ) -> None:
        """The layouts of one call share `known_columns`."""
        found_titles = _find_titles(titles, columns)
        _check_titles(titles, found_titles, columns, is_graph)
        self.field_titles = found_titles
        # itertuples() puts the index, which the table did not have, before the first column.
        first_title = next((each for each in titles if each != "Index"), None)
        # The index of the site field in the first column, where totals and comments begin.
        self.first_site_index = next(
            (index for index in (2, 3) if titles and found_titles[index] == first_title), None
        )
        # The title of each field or None, and its value in the second case.
        self.fields = list(zip(found_titles, _ABSENT_FIELD_VALUES))
        # The index of a field, and a title of that field which another title takes precedence over.
        self.shadowed_titles = [
            (index, title)
            for index, (name, aliases) in enumerate(_FIELD_ALIASES.items())
            for title in titles
            if found_titles[index] not in (None, title)
            and _normalize_title(title) in (_normalize_title(name), *aliases)
        ]
        ignored_titles = {_normalize_title(title) for title in titles if title not in found_titles}
        # Other columns may refer to the cost by a generic word, unless that is a title too.
        cost_titles = {"cost", "weight", "price"} - ignored_titles
        cost_titles.add(_normalize_title(found_titles[4]))
        has_op = found_titles[0] is not None
        kinds_by_title = map_titles_to_kinds(cost_titles)
        cost_title = found_titles[4]
        self.extra_columns: list[ExtraColumn] = []
        text_titles = []
        for title in dict.fromkeys(titles):
            if title in found_titles:
                continue
            name = _normalize_title(title)
            kind = kinds_by_title.get(name.removeprefix("is").removesuffix("flag"))
            if kind == "unit" or (kind is None and is_text_title(name)):
                text_titles.append(title)
            key = title, kind, has_op
            self.extra_columns.append(known_columns.setdefault(key, ExtraColumn(*key, columns)))
        self.split_cost_check: SplitCostCheck | None = None
        if cost_title is not None and "cost" not in columns and not are_edge_attributes:
            extra_titles = [column.title for column in self.extra_columns]
            check = SplitCostCheck(titles, cost_title, extra_titles, text_titles)
            self.split_cost_check = check if check.titles else None


def _read_data_frame(
    frame: Any, columns: Columns, is_graph: bool, accepts_name: NameCheck
) -> Iterator[Sequence[Any]]:
    if len(frame) == 0:
        return iter(())
    index_titles = [title for title in frame.index.names if title and title not in frame]
    layout = _Layout([*index_titles, *frame.columns], columns, is_graph, {})

    def get_columns(title: Any) -> list[Any]:
        """Ignored columns may share a title."""
        if title in index_titles:
            return [frame.index.get_level_values(title)]
        selection = frame[title] if frame.columns.nlevels == 1 else frame[[title]]
        return [selection] if selection.ndim == 1 else [each for _, each in selection.items()]

    # Column by column, because pandas converts the ids of a row to the cost's float type.
    series: list[Iterable[Any]] = []
    for name, (title, default) in zip(_FIELD_ALIASES, layout.fields):
        if title is None:
            series.append([default] * len(frame))
        else:
            series.append(read_column(get_columns(title)[0], is_cost=name == "cost"))
    has_texts = any(issubclass(each, str) for values in series[2:] for each in {*map(type, values)})
    text_rows = zip(*series) if has_texts else ()
    for extra_column in layout.extra_columns:
        for column in get_columns(extra_column.title):
            if extra_column.kind:
                values = read_column(column, is_cost=False)
            else:
                # A number or a date names no operation.
                values = [] if column.dtype.kind in "biufmM" else column.tolist()
                texts = {value for value in values if isinstance(value, str)}
                if not any(map(extra_column.is_operation, texts)):
                    continue
            series[4] = map(extra_column.check_value, values, series[0], series[4])

    def iterate_rows() -> Iterator[Sequence[Any]]:
        yield from zip(*series)
        text_check = TextCheck(accepts_name, delimiter=None)
        for fields in text_rows:
            text_check.add_row(fields, layout.first_site_index)
        text_check.check_rows()
        if check := layout.split_cost_check:
            checked_columns = [get_columns(title)[0].tolist() for title in check.titles]
            for operation, *values in zip(series[0], *checked_columns):
                check.add_row(dict(zip(check.titles, values)), operation)
            check.check_rows()

    return iterate_rows()


class _MappingReader:
    """Reads rows with keys, which may differ from row to row."""

    _reads_edge_attributes = False

    def __init__(self, columns: Columns, is_graph: bool) -> None:
        self._columns = columns
        self._is_graph = is_graph
        self._extra_columns: dict[Any, ExtraColumn] = {}
        self.layouts: dict[tuple[Any, ...], _Layout] = {}
        self.last_field_titles: list[Any] = []
        self.last_first_site_index: int | None = None
        # By field: the titles that rows use for it, and the shadowed ones with another value.
        self._titles = [(set[Any](), set[Any]()) for _ in _FIELD_ALIASES]

    def read_fields(self, values: Mapping[Any, Any]) -> list[Any]:
        if (layout := self.layouts.get(titles := tuple(values))) is None:
            layout = self.layouts[titles] = self._create_layout(titles)
        self.last_field_titles = layout.field_titles
        self.last_first_site_index = layout.first_site_index
        fields = [default if title is None else values[title] for title, default in layout.fields]
        for index, title in layout.shadowed_titles:
            unused = self._titles[index][1]
            if title not in unused and not _are_values_equal(values[title], fields[index]):
                unused.add(title)
                self._check_title_conflicts()
        for column in layout.extra_columns:
            column.check_value(values[column.title], fields[0], fields[4])
        if layout.split_cost_check:
            layout.split_cost_check.add_row(values, fields[0])
        return fields

    def check_split_costs(self) -> None:
        for layout in self.layouts.values():
            if layout.split_cost_check:
                layout.split_cost_check.check_rows()

    def _select_columns(self, titles: Sequence[Any]) -> dict[str, Any]:
        columns = dict(self._columns)
        # A delete or a reprice need not have the keys of the other fields.
        if _find_titles(titles, columns, ["op"]) != [None]:
            for name in ("site_a", "site_b", "cost"):
                if name in columns and columns[name] not in titles:
                    columns[name] = None
        return columns

    def _create_layout(self, titles: Sequence[Any]) -> _Layout:
        layout = _Layout(
            titles,
            self._select_columns(titles),
            self._is_graph,
            self._extra_columns,
            self._reads_edge_attributes,
        )
        for (title, _), (used, _) in zip(layout.fields, self._titles):
            if title is not None:
                used.add(title)
        self._check_title_conflicts()
        return layout

    def _check_title_conflicts(self) -> None:
        for name, (used, unused) in zip(_FIELD_ALIASES, self._titles):
            if conflicts := used & unused:
                raise ValueError(
                    f"some rows have {name} as {conflicts.pop()!r}, which other rows have beside "
                    f"it; complete the rows, or pass columns={{{name!r}: TITLE}}"
                )


class _EdgeReader(_MappingReader):
    """Reads edge attributes. `columns` may name the site columns of the graph's source table."""

    _reads_edge_attributes = True

    def __init__(self, columns: Columns, is_graph: bool) -> None:
        super().__init__({"site_a": None, "site_b": None, **columns}, is_graph)
        self._site_titles = [columns.get("site_a"), columns.get("site_b")]
        self._has_site_attributes: bool | None = None

    def _select_columns(self, titles: Sequence[Any]) -> dict[str, Any]:
        columns = super()._select_columns(titles)
        if not all(isinstance(columns[name], str) for name in ("site_a", "site_b")):
            return columns
        has_site_attributes = any(title in titles for title in self._site_titles)
        if self._has_site_attributes not in (None, has_site_attributes):
            raise ValueError(
                f"only some edges have the attributes {self._site_titles}; complete the edges, or "
                "omit site_a and site_b from columns to use their nodes"
            )
        self._has_site_attributes = has_site_attributes
        # One title for both sites is no pair of source columns.
        if has_site_attributes or columns["site_a"] == columns["site_b"]:
            return columns
        columns.update(site_a=None, site_b=None)
        # An unused attribute may be a site whose title is mistyped in `columns`.
        if set(titles) - set(_find_titles(titles, columns)):
            raise ValueError(
                f"the site titles {self._site_titles} are not among the edge attributes {titles}; "
                "correct them, or omit site_a and site_b from columns to use the nodes"
            )
        return columns

    def read_edge(self, edge: Sequence[Any]) -> list[Any]:
        """`edge` is (u, v, [key,] attributes)."""
        fields = self.read_fields(edge[-1])
        if str(fields[0]).lower() == "put":
            for index, title in enumerate(self._site_titles):
                if title is None or (self._has_site_attributes is False and title not in edge[-1]):
                    fields[2 + index] = edge[index]
        return fields


def _check_no_untitled_ids(row: Any, row_index: int, used_titles: Sequence[Any]) -> None:
    """itertuples() names the index Index, and a column whose title is no identifier _N."""
    for title, value in row._asdict().items():
        is_untitled = title.startswith("_") or (title == "Index" and str(value) != str(row_index))
        if is_untitled and title not in used_titles:
            raise ValueError(
                f"the field {title}, whose title itertuples() has removed, may be the link id; "
                f"pass the DataFrame itself, or columns={{'link_id': {title!r}}}, or None for it"
            )


def _check_unmapped_values(row: Sequence[Any], columns: Columns) -> None:
    """A tuple has no titles that would show an ignored op or link id."""
    for index, value in enumerate(row):
        if index not in columns.values():
            name = "op" if str(value).lower() in ("delete", "reprice") else "link_id"
            if name not in columns and all(
                type(each) in (int, NoneType) for each in columns.values()
            ):
                raise ValueError(
                    f"columns omits the value {value!r} at index {index}, which may be {name}; add "
                    f"{{{name!r}: {index}}}, or {{{name!r}: None}} to ignore it"
                )


def _read_rows(
    rows: Iterable[Any], columns: Columns, is_graph: bool, accepts_name: NameCheck
) -> Iterator[Sequence[Any]]:
    mappings = _MappingReader(columns, is_graph)
    edges = _EdgeReader(columns, is_graph)
    titles = [title for title in columns.values() if title is not None]
    ignored_indices = [
        index for index, name in enumerate(_FIELD_ALIASES) if columns.get(name, "") is None
    ]
    key_check, float_check = EdgeKeyCheck(), WidenedFloatCheck()
    field_count_check = FieldCountCheck(is_dict_reader=isinstance(rows, csv.DictReader))
    delimiter = rows.reader.dialect.delimiter if isinstance(rows, csv.DictReader) else None
    text_check = TextCheck(accepts_name, delimiter)
    row_count, has_put_object, is_from_pandas = 0, False, False
    for row in rows:
        fields: Sequence[Any]
        # csv.reader yields lists. The values of a tuple, an update or an edge are a program's own.
        first_site_index, is_table_row = None, type(row) is list
        is_bare = type(row) in (tuple, list) and len(row) > 0
        if type(row) is Delete:
            fields = "delete", row.link_id, None, None, None
        elif type(row) is Reprice:
            fields = "reprice", row.link_id, None, None, row.cost
        elif is_bare and 3 <= len(row) <= 4 and isinstance(row[-1], dict):
            fields = edges.read_edge(row)
            is_table_row = False
        elif is_bare and titles:
            _check_unmapped_values(row, columns)
            fields = mappings.read_fields(dict(enumerate(row)))
            first_site_index = mappings.last_first_site_index
        elif type(row) in (Put, Link) or (is_bare and 3 <= len(row) <= 5):
            fields = [*_ABSENT_FIELD_VALUES[: 5 - len(row)], *row]
            if 0 in ignored_indices and str(fields[0]).lower() != "put":
                raise ValueError(f"op is {fields[0]!r}, but columns['op'] is None")
            for index in ignored_indices:
                fields[index] = _ABSENT_FIELD_VALUES[index]
            if not is_bare:
                fields[0] = "put"
            has_put_object |= not is_bare
            first_site_index = 2 if len(row) == 3 else None
            if type(row) is tuple and len(row) == 3:
                key_check.add_tuple(row)
        elif isinstance(row, (dict, Mapping)):
            fields = mappings.read_fields(row)
            field_count_check.add_row(row_count, row, fields[0], mappings.last_field_titles)
            first_site_index, is_table_row = mappings.last_first_site_index, True
        elif hasattr(row, "_asdict"):
            fields = mappings.read_fields(row._asdict())
            first_site_index = mappings.last_first_site_index
            is_table_row = type(row).__name__ == "Pandas"
            is_table_row |= type(row).__module__.startswith("pandas.")
            is_from_pandas |= is_table_row
            if is_graph and fields[1] is NO_LINK_ID and "link_id" not in columns:
                _check_no_untitled_ids(row, row_count, titles)
        else:
            raise ValueError(f"{row!r} is not an update, a mapping or a tuple of 3 to 5 values")
        float_check.add_row(fields)
        if is_table_row:
            text_check.add_row(fields, first_site_index)
        if delimiter:
            fields = [*fields[:2], *map(remove_formula_guard, fields[2:4]), fields[4]]
        row_count += 1
        yield fields
    if titles and has_put_object and not mappings.layouts and not edges.layouts:
        raise TableError(f"columns has the titles {titles}, but the rows are Put or Link objects")
    field_count_check.check_rows()
    if delimiter in (None, ","):
        mappings.check_split_costs()
    key_check.check_rows(row_count)
    float_check.check_rows(is_from_pandas)
    text_check.check_rows()


def _check_distinct_sites(nodes: Collection[Any]) -> None:
    for node in nodes:
        if isinstance(node, str) and isinstance(site := decode_site(node), int) and site in nodes:
            raise ValueError(f"the nodes {node!r} and {site!r} would be one site")


def _is_edge_view(source: Any) -> bool:
    views = sys.modules.get("networkx.classes.reportviews")
    return views is not None and isinstance(source, (views.OutEdgeView, views.OutEdgeDataView))


def _read_edge_view(view: Any, columns: Columns) -> Iterator[tuple[Any, Any, dict[Any, Any]]]:
    """Yields (u, v, attributes), without the key that a multigraph's view may have."""
    # The pickle state is the only public record of a view's arguments.
    state = (view(data=True) if callable(view) else view).__getstate__()
    data = True if state["data"] is False else state["data"]
    edges = state["viewer"](state["nbunch"], data=data, default=state["default"])
    _check_distinct_sites(state["viewer"].__getstate__()["_adjdict"])
    for edge in edges:
        if edge[2] is None:
            raise ValueError(f"edge {edge[:2]} has no attribute {data!r} to use as its cost")
        if data is True:
            yield edge if type(edge[2]) is dict else (*edge[:2], dict(edge[2]))
        else:
            yield edge[0], edge[1], {data if "cost" in columns else "cost": edge[2]}


def read_source(
    source: Any, columns: Columns, is_graph: bool, accepts_name: NameCheck
) -> Iterator[Sequence[Any]]:
    """Yields (op, link_id, site_a, site_b, cost). With `is_graph` the rows need no op."""
    if unknown_fields := columns.keys() - _FIELD_ALIASES.keys():
        raise ValueError(f"columns has the keys {unknown_fields}; expected {list(_FIELD_ALIASES)}")
    if isinstance(source, (str, os.PathLike)):
        raise ValueError(f"{source!r} is not rows; for a file, run `spantree import`")
    # A pandas object also has its labels as attributes, so its type decides.
    if hasattr(type(source), "iloc"):
        if source.ndim == 2:
            return _read_data_frame(source, columns, is_graph, accepts_name)
    elif _is_edge_view(edges := getattr(source, "edges", source)):
        source = _read_edge_view(edges, columns)
    elif isinstance(source, Mapping):
        raise ValueError(
            f"the rows are one {type(source).__name__}, whose values would be ignored; pass an "
            "iterable of rows, a DataFrame or a graph"
        )
    return _read_rows(source, columns, is_graph, accepts_name)
