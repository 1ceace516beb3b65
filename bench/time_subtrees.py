"""Times the questions about parts of the tree through HTTP, the command and Python.

The cluster may be idle or under load, and is not changed.
"""

import argparse
import json
import os
import random
import subprocess
from collections.abc import Callable
from http.client import HTTPConnection
from typing import Any

import spantree
from request_timing import print_header, time_calls


class Interfaces:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._connection = HTTPConnection(options.endpoint.removeprefix("http://"))

    def time_question(
        self,
        label: str,
        row_count: int,
        target: str,
        body: object,
        arguments: list[object],
        call_python: Callable[[], object],
    ) -> None:
        """The command uses the C++ client."""
        call_count = 30 if row_count <= 100 else 3
        text = None if body is None else json.dumps(body)
        time_calls(f"{label}, HTTP", row_count, lambda: self._download(target, text), call_count)
        time_calls(f"{label}, command", row_count, lambda: self._run(arguments), call_count)
        time_calls(f"{label}, Python", row_count, call_python, call_count)

    def _download(self, target: str, body: str | None) -> None:
        self._connection.request("GET" if body is None else "POST", target, body)
        response = self._connection.getresponse()
        if response.status != 200:
            raise SystemExit(f"error: {target}: status {response.status}: {response.read()!r}")
        while response.read(1 << 20):
            pass

    def _run(self, arguments: list[object]) -> None:
        command = [
            self._options.binary,
            *map(str, arguments),
            "--endpoints",
            self._options.endpoint,
        ]
        subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)


def time_subtrees(interfaces: Interfaces, client: spantree.Client, links: list[Any]) -> None:
    """It times a link that divides the tree evenly, and then many links."""
    root, batch = links[0].site_a, random.sample(links, min(len(links), 10_000))
    path = client.get_path(root, links[1].site_a).links or links
    trunk_id = path[len(path) // 2].link_id
    interfaces.time_question(
        "subtree",
        1,
        f"/v1/tree/links/{trunk_id}/subtree?root_site={root}",
        None,
        ["subtree", trunk_id, "--root-site", root],
        lambda: client.get_subtree(trunk_id, root),
    )
    link_ids = [link.link_id for link in batch]
    interfaces.time_question(
        "subtrees",
        len(link_ids),
        f"/v1/tree/subtrees?root_site={root}",
        {"links": [{"link_id": link_id} for link_id in link_ids]},
        ["subtrees", *link_ids, "--root-site", root],
        lambda: client.get_subtrees(link_ids, root),
    )


def time_heaviest_links(interfaces: Interfaces, client: spantree.Client, limit: int) -> None:
    target = f"/v1/tree/links?order=cost_desc&limit={limit}"
    interfaces.time_question(
        "heaviest",
        len(client.get_heaviest_links(limit).links),
        target,
        None,
        ["heaviest", limit],
        lambda: client.get_heaviest_links(limit),
    )


def time_connecting_subtree(
    interfaces: Interfaces, client: spantree.Client, sites: list[spantree.Site]
) -> None:
    interfaces.time_question(
        f"{len(sites)} sites",
        len(client.get_connecting_subtree(sites).links),
        "/v1/tree/connecting-subtree",
        {"sites": [{"site": site} for site in sites]},
        ["connecting-subtree", *sites],
        lambda: client.get_connecting_subtree(sites),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", default="http://127.0.0.1:8000")
    parser.add_argument("--binary", default="spantree")
    options = parser.parse_args()
    interfaces = Interfaces(options)
    with spantree.Client(options.endpoint, site_names=False) as client:
        links = client.get_heaviest_links(100_000).links
        max_cost = links[-1].cost
        random.shuffle(links)
        print_header()
        time_subtrees(interfaces, client, links)
        for limit in (100, 100_000):
            time_heaviest_links(interfaces, client, limit)
        time_connecting_subtree(interfaces, client, [link.site_a for link in links[:100]])
        with open(os.devnull, "wb") as output:
            interfaces.time_question(
                "components",
                client.get_total().site_count,
                f"/v1/tree/components?max_cost={max_cost}",
                None,
                ["components", f"--max-cost={max_cost}"],
                lambda: client.export_components(max_cost).write_csv(output),
            )


if __name__ == "__main__":
    main()
