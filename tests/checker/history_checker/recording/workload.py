"""Seeded updates and queries on the record's own subgraph.

A small, densely updated graph makes most updates change an answer. Each writer also owns a marker
link between two private sites. It is always a tree link and its cost identifies the writer's last
request, so a lost, repeated or reordered request changes a path-max answer and the watch feed.
Requests that must be refused put the forbidden link, which no answer may contain.
"""

import random
from dataclasses import dataclass

from ..graph import COST_FRACTION_DIGITS, format_cost
from ..history import IDS_PER_RECORD

Query = list[str | int]  # A type and its arguments, such as ["path_max", site_a, site_b].

LINKS_PER_SITE = 3
MARKER_COUNT = 17  # The last one is the forbidden link.
MAX_SITE_COUNT = (IDS_PER_RECORD - 2 * MARKER_COUNT - 1) // LINKS_PER_SITE


@dataclass(frozen=True)
class Workload:
    first_id: int
    site_count: int

    def get_link_ids(self) -> range:
        first_link_id = self.first_id + 2 * MARKER_COUNT
        return range(first_link_id, first_link_id + self.site_count * LINKS_PER_SITE)

    def get_site_ids(self) -> range:
        return self.get_link_ids()[: self.site_count]

    def get_bulk_link_ids(self) -> range:
        return range(self.get_link_ids().stop, self.first_id + IDS_PER_RECORD - 1)

    def make_marker_update(self, marker_index: int, request_number: int) -> str:
        marker_id = self.first_id + 2 * marker_index
        return f"put,{marker_id},{marker_id},{marker_id + 1},{request_number}"

    def make_forbidden_update(self) -> str:
        return self.make_marker_update(MARKER_COUNT - 1, -1)

    def make_noop_update(self) -> str:
        return f"delete,{self.first_id + IDS_PER_RECORD - 1},,,"

    def generate_updates(self, generator: random.Random) -> list[str]:
        """Returns a request's rows. Consecutive rows often name one link, so their order counts."""
        row_count = 300 if generator.random() < 0.005 else generator.choice((1, 1, 2, 3, 5, 12))
        link_id = generator.choice(self.get_link_ids())
        rows = []
        for _ in range(row_count):
            rows.append(self._generate_update(generator, link_id))
            if generator.random() < 0.8:
                link_id = generator.choice(self.get_link_ids())
        return rows

    def generate_query(self, generator: random.Random) -> Query:
        sample = generator.random()
        if sample < 0.1:
            return ["total"]
        if sample < 0.35:
            return ["in_tree", generator.choice(self.get_link_ids())]
        if sample < 0.6:
            return self._make_marker_query(generator.randrange(MARKER_COUNT))
        return ["path_max", *generator.choices(self.get_site_ids(), k=2)]

    def make_audit_queries(self) -> list[Query]:
        """Returns queries that cover every link."""
        queries: list[Query] = [["in_tree", link_id] for link_id in self.get_link_ids()]
        return queries + [self._make_marker_query(i) for i in range(MARKER_COUNT)] + [["total"]]

    def _make_marker_query(self, marker_index: int) -> Query:
        marker_id = self.first_id + 2 * marker_index
        return ["path_max", marker_id, marker_id + 1]

    def _generate_update(self, generator: random.Random, link_id: int) -> str:
        sample = generator.random()
        if sample < 0.2:
            return f"delete,{link_id},,,"
        if sample < 0.55:
            return f"reprice,{link_id},,,{generate_cost(generator)}"
        sites = self.get_site_ids()
        index_a = generator.randrange(len(sites))
        # Short links give deep trees, parallel links and self-loops.
        distance = generator.randrange(4 if generator.random() < 0.7 else len(sites))
        site_b = sites[(index_a + distance) % len(sites)]
        return f"put,{link_id},{sites[index_a]},{site_b},{generate_cost(generator)}"


def generate_cost(generator: random.Random) -> str:
    """Returns small integers (ties), prices, and 17-digit values over the whole legal range."""
    sample = generator.random()
    if sample < 0.4:
        return str(generator.randint(-2, 6))
    if sample < 0.9:
        return format_cost(generator.randint(-2000, 9000) * 10 ** (COST_FRACTION_DIGITS - 3))
    significand = generator.choice((-1, 1)) * generator.randrange(10**16, 10**17)
    return format_cost(significand * 10 ** generator.randrange(40))
