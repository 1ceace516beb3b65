"""The expected result of each type of query."""

from collections.abc import Callable
from typing import Any

from ..graph import Forest, Link, format_cost, format_link


def compute_totals(forest: Forest) -> dict[str, Any]:
    return {
        "total_cost": format_cost(forest.compute_total_cost()),
        "link_count": len(forest.links),
        "site_count": forest.site_count,
        "component_count": forest.site_count - len(forest.links),
    }


def compute_in_tree(forest: Forest, link_id: int) -> dict[str, Any]:
    return {"in_tree": link_id in forest.links}


def compute_path_max(forest: Forest, site_a: int, site_b: int) -> dict[str, Any]:
    link = forest.find_path_max(site_a, site_b)
    # The contract does not say whether a site is connected to itself.
    connected = {} if site_a == site_b else {"connected": link is not None}
    return {"link": format_link(link), **connected}


def compute_named_path_max(
    forest: Forest, site_a: int, site_b: int, name_a: str, name_b: str
) -> dict[str, Any]:
    """Only one link has named sites, so the path has no other site."""
    result = compute_path_max(forest, site_a, site_b)
    if link := result["link"]:
        names = {str(site_a): name_a, str(site_b): name_b}
        link.update(site_a=names[link["site_a"]], site_b=names[link["site_b"]])
    return result


def compute_path(forest: Forest, site_a: int, site_b: int) -> dict[str, Any]:
    links = forest.find_path(site_a, site_b)
    return {
        "links": list(map(format_link, links)),
        "total_cost": format_cost(sum(link.cost for link in links)),
        **({} if site_a == site_b else {"connected": bool(links)}),
    }


def compute_link(forest: Forest, link_id: int) -> dict[str, Any]:
    link = forest.find_graph_link(link_id)
    return {"link": format_link(link), **compute_in_tree(forest, link_id)}


def find_swap_link(forest: Forest, link: Link | None) -> tuple[str, Link | None]:
    """Returns the `kind` and the `swap_link` of a tolerance."""
    if link is None:
        return "absent", None
    if link.site_a == link.site_b:
        return "self_loop", None
    if link.link_id not in forest.links:
        return "non_tree", forest.find_path_max(link.site_a, link.site_b)
    remaining = Forest(each for each in forest.graph_links if each != link)
    replacements = set(remaining.links.values()) - set(forest.links.values())
    return ("tree", replacements.pop()) if replacements else ("bridge", None)


def compute_tolerance(forest: Forest, link_id: int) -> dict[str, Any]:
    link = forest.find_graph_link(link_id)
    kind, swap_link = find_swap_link(forest, link)
    swap_cost = swaps_at_equal_cost = None
    if link and swap_link:
        repriced_link = link._replace(cost=swap_link.cost)
        repriced = Forest(repriced_link if each == link else each for each in forest.graph_links)
        swap_cost = format_cost(swap_link.cost)
        swaps_at_equal_cost = repriced.links.keys() != forest.links.keys()
    return {
        **compute_link(forest, link_id),
        "kind": kind,
        "swap_link": format_link(swap_link),
        "swap_cost": swap_cost,
        "swaps_at_equal_cost": swaps_at_equal_cost,
    }


def compute_link_export(forest: Forest, *sites: int) -> dict[str, Any]:
    """Returns the links of `sites` by id, or all links if there is no site."""
    links = [link for link in forest.graph_links if not sites or {*link[2:]} & {*sites}]
    return {"links": list(map(format_link, sorted(links, key=lambda link: link.link_id)))}


RESULT_FUNCTIONS: dict[str, Callable[..., dict[str, Any]]] = {
    "total": compute_totals,
    "in_tree": compute_in_tree,
    "path_max": compute_path_max,
    "named_path_max": compute_named_path_max,
    "path": compute_path,
    "link": compute_link,
    "tolerance": compute_tolerance,
    "link_export": compute_link_export,
    "graph_export": compute_link_export,
}


def has_fields(result: dict[str, Any], expected: dict[str, Any]) -> bool:
    """Compares the types too, because True == 1."""
    return all(
        result[name] == value and type(result[name]) is type(value)
        for name, value in expected.items()
    )
