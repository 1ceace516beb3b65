"""Clients that hold a snapshot, and read it at any node until after its end."""

import json
from dataclasses import replace
from functools import partial
from http.client import HTTPResponse, IncompleteRead
from typing import Any

from ..history import Manifest, Operation
from .client import Client, Context
from .encoding import encode_read
from .streams import PARSE_ERRORS, iterate_lines, read_export, summarize_links
from .transport import SHORT_TIMEOUT_S, HttpRequest

DIFF_LISTS = ("entered", "left", "repriced")


def read_diff(manifest: Manifest, response: HTTPResponse) -> dict[str, Any]:
    """Returns the fields of the first line, and the record's own links by list."""
    try:
        header, *lines = (json.loads(line) for line in iterate_lines(response) if line)
        if not lines or "error" in lines[-1]:
            raise IncompleteRead(b"")
        diff = dict(header)
        for name in DIFF_LISTS:
            links = [link for part in lines[:-1] for link in part[name]]
            if len(links) != lines[-1][f"{name}_count"]:
                raise ValueError(f"{name} has {len(links)} links, but the last line is {lines[-1]}")
            own_links = (link for link in links if manifest.owns_id(int(link["link_id"])))
            diff[name] = sorted(own_links, key=lambda link: int(link["link_id"]))
        return diff
    except PARSE_ERRORS as error:
        return {"malformed": repr(error)}


class SnapshotClient(Client):
    def run_load(self, read_count: int) -> None:
        """Reads each snapshot about `read_count` times."""
        interval_s = self.context.options.feature_interval_s
        while self.wait_for_next_iteration(interval_s):
            # The shortest time ends during the reads.
            ttl_s = self.generator.choice((1, 20, 20))
            request = HttpRequest("/v1/snapshots", json.dumps({"ttl_s": ttl_s}))
            creation = self.send_to_any_node("snapshot_create", request, {"ttl_s": ttl_s})
            if creation.status != 200:
                continue
            snapshot = {name: creation.response[name] for name in ("version", "snapshot_id")}
            for _ in range(read_count):
                if not self.wait_for_next_iteration(interval_s):
                    break
                if self.generator.random() < 0.1:
                    self._change_snapshot("snapshot_renew", snapshot, ttl_s)
                self._read_snapshot(snapshot["version"])
            self._change_snapshot("snapshot_release", snapshot)
            self._read_snapshot(snapshot["version"])

    def _change_snapshot(self, kind: str, snapshot: dict[str, Any], ttl_s: int = 0) -> None:
        path, query = (
            f"/v1/snapshots/{snapshot['version']}",
            f"snapshot_id={snapshot['snapshot_id']}",
        )
        if kind == "snapshot_renew":
            request = HttpRequest(f"{path}/renew?{query}&ttl_s={ttl_s}", "")
        else:
            request = HttpRequest(f"{path}?{query}", method="DELETE")
        self.send_to_any_node(kind, request, {**snapshot, "ttl_s": ttl_s})

    def _read_snapshot(self, version: int) -> Operation:
        generator, manifest = self.generator, self.context.manifest
        description: dict[str, Any] = {"at_version": version}
        send_request = partial(
            self.transport.send_request, node=self.choose_node(), description=description
        )
        # Beside other writers, these two take seconds.
        sample = generator.random() * (1 if manifest.exclusive else 20)
        if sample < 0.1:
            read_summary = partial(read_export, partial(summarize_links, manifest))
            request = HttpRequest(f"/v1/tree/links?at_version={version}")
            return send_request("snapshot_export", request=request, read_success=read_summary)
        if sample < 0.3:
            request = HttpRequest(f"/v1/tree/diff?from_version={version}")
            return send_request(
                "snapshot_diff", request=request, read_success=partial(read_diff, manifest)
            )
        queries = [
            self.workload.generate_query(generator) for _ in range(generator.choice((1, 10)))
        ]
        if generator.random() < 0.2:
            queries = [["path", *generator.choices(self.workload.get_site_ids(), k=2)]]
        description["queries"] = queries
        request = encode_read(queries, None, False)
        separator = "&" if "?" in request.target else "?"
        request = replace(request, target=f"{request.target}{separator}at_version={version}")
        return send_request("snapshot_read", request=request, timeout_s=SHORT_TIMEOUT_S)


def run_snapshot_client(context: Context, read_count: int) -> None:
    SnapshotClient(context, f"snapshot-client-{read_count}").run_load(read_count)
