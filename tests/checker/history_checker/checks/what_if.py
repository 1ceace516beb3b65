"""Compares a what-if with Kruskal's algorithm on the graph with and without its updates."""

from typing import Any

from ..graph import Forest, apply_update, format_cost, format_link, parse_cost
from .results import compute_totals


def add_foreign_totals(totals: dict[str, Any], own: dict[str, Any], whole: dict[str, Any]) -> None:
    """Adds the other writers' part of the tree, which is `whole` minus `own`, to `totals`."""
    for name in ("link_count", "site_count", "component_count"):
        totals[name] += whole[name] - own[name]
    cost, own_cost, whole_cost = (parse_cost(each["total_cost"]) for each in (totals, own, whole))
    totals["total_cost"] = format_cost(cost + whole_cost - own_cost)


def compute_diff(old: Forest, new: Forest) -> dict[str, Any]:
    """Returns the three lists of links, each by id."""
    before, after = ({link[1:]: link for link in each.links.values()} for each in (old, new))
    return {
        "entered": [format_link(after[key]) for key in sorted(after.keys() - before.keys())],
        "left": [format_link(before[key]) for key in sorted(before.keys() - after.keys())],
        "repriced": [
            {**(format_link(after[key]) or {}), "old_cost": format_cost(before[key].cost)}
            for key in sorted(before.keys() & after.keys())
            if before[key] != after[key]
        ],
    }


def compute_what_if(
    forest: Forest, rows: list[str], whole_totals: dict[str, Any] | None
) -> dict[str, Any]:
    """`whole_totals` are those of the base version if other writers have links, else None."""
    links = {link.link_id: link for link in forest.graph_links}
    no_op_indexes = [index for index, row in enumerate(rows) if not apply_update(links, row)]
    changed = Forest(links.values())
    totals_before, totals_after = compute_totals(forest), compute_totals(changed)
    if whole_totals:
        add_foreign_totals(totals_after, totals_before, whole_totals)
    return {
        "before": whole_totals or totals_before,
        "after": totals_after,
        **compute_diff(forest, changed),
        "no_op_indexes": no_op_indexes,
    }
