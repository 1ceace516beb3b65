"""Updates, queries and answers. Every answer is exact at its `version`."""

from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal
from typing import Any, Literal, NamedTuple

# An id or a name. A string of decimal digits without a leading zero is an id.
Site = int | str
# A float stands for its shortest decimal form: 0.1 is exactly 0.1.
CostLike = Decimal | int | float | str
Consistency = Literal["linearizable", "local"]


class Link(NamedTuple):
    link_id: int
    site_a: Site
    site_b: Site
    cost: Decimal


class RepricedLink(NamedTuple):
    link_id: int
    site_a: Site
    site_b: Site
    cost: Decimal
    old_cost: Decimal


class Put(NamedTuple):
    link_id: int
    site_a: Site
    site_b: Site
    cost: CostLike


class Delete(NamedTuple):
    link_id: int


class Reprice(NamedTuple):
    link_id: int
    cost: CostLike


Update = Put | Delete | Reprice


@dataclass(frozen=True)
class WriteResult:
    """The versions of the updates, in order, as one range per atomic request."""

    version_ranges: list[range]

    @property
    def version(self) -> int:
        """Of the last update; 0 if there was none."""
        return self.version_ranges[-1][-1] if self.version_ranges else 0


class Source(NamedTuple):
    """A named feed. `offset` is the last one that was stored with its updates, if any."""

    name: str
    offset: str | None
    updates_after_offset: int


class TotalQuery(NamedTuple):
    pass


class InTreeQuery(NamedTuple):
    link_id: int


class PathMaxQuery(NamedTuple):
    site_a: Site
    site_b: Site


Query = TotalQuery | InTreeQuery | PathMaxQuery


@dataclass(slots=True)
class Total:
    version: int
    total_cost: Decimal
    link_count: int
    site_count: int
    component_count: int


@dataclass(slots=True)
class InTree:
    version: int
    in_tree: bool

    def __bool__(self) -> bool:
        return self.in_tree


@dataclass(slots=True)
class PathMax:
    """`link` is None for disconnected, unknown or equal sites."""

    version: int
    connected: bool
    link: Link | None


QueryAnswer = Total | InTree | PathMax


@dataclass(slots=True)
class Path:
    """`links` is in order from site_a."""

    version: int
    connected: bool
    total_cost: Decimal
    links: list[Link]


@dataclass(slots=True)
class Subtree:
    """The part that a tree link separates from a root site, without the link itself."""

    version: int
    site_count: int
    total_cost: Decimal


@dataclass(slots=True)
class ConnectingSubtree:
    """The union of the tree paths between some sites. `links` is ordered by id."""

    version: int
    component_count: int
    total_cost: Decimal
    links: list[Link]


class SiteComponent(NamedTuple):
    """`component` is the site with the lowest id in the component of `site`."""

    site: Site
    component: Site


@dataclass(slots=True)
class LinkDetails:
    version: int
    link: Link | None
    in_tree: bool


@dataclass(slots=True)
class Tolerance(LinkDetails):
    """`kind` is "tree", "non_tree", "bridge", "self_loop" or "absent".

    `swap_link` replaces a tree link whose cost rises above `swap_cost`, and is evicted by a
    non-tree link whose cost falls below it.
    """

    kind: str
    swap_link: Link | None
    swap_cost: Decimal | None
    swaps_at_equal_cost: bool | None


@dataclass(slots=True)
class TreeChange:
    """A repriced link is in both `removed` and `added`, but in neither `left` nor `entered`.

    A moved link leaves with its old sites and enters with its new ones.
    """

    from_version: int
    version: int
    removed: list[Link]
    added: list[Link]
    total_cost: Decimal

    @property
    def entered(self) -> list[Link]:
        return _subtract_ignoring_costs(self.added, self.removed)

    @property
    def left(self) -> list[Link]:
        return _subtract_ignoring_costs(self.removed, self.added)

    @property
    def repriced(self) -> list[RepricedLink]:
        costs = {link[:3]: link.cost for link in self.removed}
        return [RepricedLink(*link, costs[link[:3]]) for link in self.added if link[:3] in costs]


def _subtract_ignoring_costs(links: list[Link], other_links: list[Link]) -> list[Link]:
    other_keys = {link[:3] for link in other_links}
    return [link for link in links if link[:3] not in other_keys]


@dataclass(slots=True)
class TreeSummary:
    total_cost: Decimal
    link_count: int
    site_count: int
    component_count: int


@dataclass(slots=True)
class TreeComparison:
    """Links are ordered by id. A moved link leaves with its old sites and enters with the new."""

    version: int
    before: TreeSummary
    after: TreeSummary
    entered: list[Link]
    left: list[Link]
    repriced: list[RepricedLink]


@dataclass(slots=True)
class WhatIf(TreeComparison):
    """The effect that updates would have on the tree at `version`.

    `no_op_indexes` are those of the updates that would delete or reprice an absent link.
    """

    no_op_indexes: list[int]


class SnapshotInfo(NamedTuple):
    """`ttl_s` is the remaining time. `replica_count` forest replicas hold the snapshot."""

    version: int
    ttl_s: int
    snapshot_id: int
    replica_count: int


@dataclass(slots=True)
class TreeDiff(TreeComparison):
    """The difference from the tree at `from_version` to that at `version`."""

    from_version: int


@dataclass(slots=True)
class Tree:
    version: int
    links: list[Link]

    def to_dataframe(self, cost_type: Callable[[Decimal], object] = Decimal) -> Any:
        """Returns a pandas DataFrame. Its ids are Python objects, which never become floats.

        `cost_type=float` rounds the costs to float64, for arithmetic with other floats.
        """
        import pandas

        frame = pandas.DataFrame(self.links, columns=Link._fields, dtype=object)
        return frame if cost_type is Decimal else frame.assign(cost=frame["cost"].map(cost_type))

    def to_networkx(self, cost_type: Callable[[Decimal], object] = Decimal) -> Any:
        """Returns a networkx.Graph whose edges have the attributes link_id and weight.

        File formats such as GraphML need `cost_type=float`, or `str` to keep all digits.
        """
        import networkx

        graph = networkx.Graph()
        for link_id, site_a, site_b, cost in self.links:
            graph.add_edge(site_a, site_b, link_id=link_id, weight=cost_type(cost))
        return graph
