"""The expected state of a cluster, computed by NetworkX, and seeded updates for it."""

import csv
import decimal
import io
import random
from decimal import Decimal
from typing import Any, Iterable, Mapping, Optional, Sequence

import networkx

Link = dict[str, str]
Update = dict[str, str]
LINK_FIELDS = ("link_id", "site_a", "site_b", "cost")
UPDATE_FIELDS = ("op", *LINK_FIELDS)
EXACT_CONTEXT = decimal.Context(prec=80, traps=[decimal.Inexact])


def format_cost(cost: Decimal) -> str:
    return format(cost.normalize(EXACT_CONTEXT), "f") if cost else "0"


def format_csv(rows: Iterable[Mapping[str, str]], fields: Sequence[str]) -> str:
    lines = [",".join(fields), *(",".join(row.get(name, "") for name in fields) for row in rows)]
    return "\n".join(lines) + "\n"


def parse_csv(text: str) -> list[dict[str, str]]:
    return list(csv.DictReader(io.StringIO(text)))


def index_links(links: Iterable[Link]) -> dict[str, Link]:
    return {link["link_id"]: link for link in links}


def get_order_key(link: Link) -> tuple[Decimal, int]:
    return Decimal(link["cost"]), int(link["link_id"])


class GraphModel:
    def __init__(self) -> None:
        self.version = 0
        self.links: dict[str, Link] = {}
        self.no_op_versions: list[int] = []

    def apply_updates(self, updates: Iterable[Update]) -> None:
        """A row without "op" is a put, as in graph.csv."""
        for update in updates:
            self.version += 1
            operation, link_id = update.get("op", "put"), update["link_id"]
            if operation != "put" and link_id not in self.links:
                self.no_op_versions.append(self.version)
            elif operation == "delete":
                del self.links[link_id]
            else:
                source = update if operation == "put" else self.links[link_id]
                self.links[link_id] = {name: source[name] for name in LINK_FIELDS}
                self.links[link_id]["cost"] = format_cost(Decimal(update["cost"]))


class ExpectedTree:
    """The answers at the model's current version."""

    def __init__(self, model: GraphModel) -> None:
        # Ranks are distinct integers, which makes the forest unique and NetworkX exact.
        graph = networkx.Graph()
        for rank, link in enumerate(sorted(model.links.values(), key=get_order_key)):
            sites = link["site_a"], link["site_b"]
            if sites[0] != sites[1] and not graph.has_edge(*sites):
                graph.add_edge(*sites, weight=rank, link=link)
        self._forest = networkx.minimum_spanning_tree(graph)
        self.links = index_links(link for _, _, link in self._forest.edges(data="link"))

    def answer_query(self, query: Mapping[str, str]) -> dict[str, Any]:
        if query["type"] == "in_tree":
            return {"in_tree": query["link_id"] in self.links}
        if query["type"] == "path_max":
            return self._find_path_max(query["site_a"], query["site_b"])
        with decimal.localcontext(EXACT_CONTEXT):
            total_cost = sum((Decimal(link["cost"]) for link in self.links.values()), Decimal(0))
        return {
            "total_cost": format_cost(total_cost),
            "link_count": len(self.links),
            "site_count": len(self._forest),
            "component_count": len(self._forest) - len(self.links),
        }

    def find_path(self, site_a: str, site_b: str) -> Optional[list[Link]]:
        try:
            path = networkx.shortest_path(self._forest, site_a, site_b)
        except (networkx.NodeNotFound, networkx.NetworkXNoPath):
            return None
        return [self._forest.edges[edge]["link"] for edge in zip(path, path[1:])]

    def _find_path_max(self, site_a: str, site_b: str) -> dict[str, Any]:
        links = self.find_path(site_a, site_b)
        maximum = max(links or [], key=get_order_key, default=None)
        return {"connected": links is not None, "link": maximum}


class UpdateGenerator:
    """Produces ties, negative costs, self-loops, parallel and moved links, and no-ops."""

    def __init__(self, model: GraphModel, seed: int, site_count: int) -> None:
        self._model = model
        self._random = random.Random(seed)
        sites = {link[name] for link in model.links.values() for name in ("site_a", "site_b")}
        self._sites = sorted(sites) + [self._generate_id() for _ in range(site_count)]

    def generate_links(self, link_count: int) -> list[Link]:
        return [self._generate_link(self._generate_id()) for _ in range(link_count)]

    def generate_updates(self, update_count: int) -> list[Update]:
        link_ids = [*self._model.links, self._generate_id()]
        updates = []
        for operation in self._random.choices(["put", "delete", "reprice"], k=update_count):
            is_new = operation == "put" and self._random.random() < 0.8
            link_id = self._generate_id() if is_new else self._random.choice(link_ids)
            link = self._generate_link(link_id)
            fields = {"put": LINK_FIELDS, "delete": ("link_id",), "reprice": ("link_id", "cost")}
            updates.append({"op": operation, **{name: link[name] for name in fields[operation]}})
        return updates

    def generate_queries(self, pair_count: int) -> list[dict[str, str]]:
        """Returns a total query, then pairs of an in-tree and a path-max query."""
        link_ids = [*self._model.links, self._generate_id()]
        queries = [{"type": "total"}]
        for _ in range(pair_count):
            site_a, site_b = self._random.sample(self._sites, 2)
            queries.append({"type": "in_tree", "link_id": self._random.choice(link_ids)})
            queries.append({"type": "path_max", "site_a": site_a, "site_b": site_b})
        return queries

    def _generate_id(self) -> str:
        return str(self._random.getrandbits(64))

    def _generate_link(self, link_id: str) -> Link:
        site_a, site_b = self._random.choices(self._sites, k=2)
        cost = Decimal(self._random.randint(-20, 200)).scaleb(self._random.choice([-9, -2, 0, 0]))
        return {"link_id": link_id, "site_a": site_a, "site_b": site_b, "cost": format_cost(cost)}
