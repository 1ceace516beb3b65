"""The reads of the tree, which a Client and a Snapshot share."""

from collections.abc import Iterable
from typing import Any

from . import _model as model
from ._link_stream import ComponentStream, encode_sites, open_stream
from ._model import Consistency
from ._reader import Reader, ReadOptions, SnapshotKey, convert_sites, encode_query
from ._transport import Transport
from ._values import (
    Answer,
    convert_id,
    convert_site,
    encode_json,
    format_cost,
    iterate_values,
    make_decoder,
)


def encode_link_ids(link_ids: Iterable[int]) -> bytes:
    values = iterate_values("link_ids", link_ids, "ids")
    links = [{"link_id": convert_id("link_id", link_id)} for link_id in values]
    return encode_json({"links": links}).encode()


class TreeReads:
    _reader: Reader
    _transport: Transport
    _snapshot_key: SnapshotKey | None = None

    def get_total(
        self, *, min_version: int | None = None, consistency: Consistency | None = None
    ) -> model.Total:
        return make_decoder(model.Total)(
            self._reader.read_json("/v1/tree", self._make_options(min_version, consistency))
        )

    def is_in_tree(
        self,
        link_id: int,
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> model.InTree:
        path = f"/v1/tree/links/{convert_id('link_id', link_id)}"
        return make_decoder(model.InTree)(
            self._reader.read_json(path, self._make_options(min_version, consistency))
        )

    def get_path_max(
        self,
        site_a: model.Site,
        site_b: model.Site,
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> model.PathMax:
        """Returns the most expensive link on the tree path."""
        sites = convert_sites(site_a, site_b)
        return self._read_links(
            model.PathMax,
            "/v1/tree/path-max",
            self._make_options(min_version, consistency),
            **sites,
        )

    def get_path(
        self,
        site_a: model.Site,
        site_b: model.Site,
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> model.Path:
        sites = convert_sites(site_a, site_b)
        return self._read_links(
            model.Path, "/v1/tree/path", self._make_options(min_version, consistency), **sites
        )

    def get_subtree(
        self,
        link_id: int,
        root_site: model.Site,
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> model.Subtree:
        """Returns the size of the part that a tree link separates from `root_site`.

        Raises SpantreeError with the code not_found unless the link is in the tree of `root_site`.
        """
        response = self._reader.read_json(
            f"/v1/tree/links/{convert_id('link_id', link_id)}/subtree",
            self._make_options(min_version, consistency),
            root_site=convert_site("root_site", root_site),
        )
        return make_decoder(model.Subtree)(response)

    def get_subtrees(
        self,
        link_ids: Iterable[int],
        root_site: model.Site,
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> list[model.Subtree | None]:
        """Answers for up to 10,000 links at one version; None for one outside that tree."""
        response = self._reader.read_json(
            "/v1/tree/subtrees",
            self._make_options(min_version, consistency),
            encode_link_ids(link_ids),
            root_site=convert_site("root_site", root_site),
        )
        decode_subtree = make_decoder(model.Subtree)
        return [None if "error" in row else decode_subtree(row) for row in response["results"]]

    def get_heaviest_links(
        self,
        limit: int,
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> model.Tree:
        """Returns up to 250,000 tree links, by descending (cost, link_id)."""
        options = self._make_options(min_version, consistency)
        return self._reader.export_tree(
            options, order="cost_desc", limit=convert_id("limit", limit)
        )

    def get_connecting_subtree(
        self,
        sites: Iterable[model.Site],
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> model.ConnectingSubtree:
        """Returns the union of the tree paths between up to 100,000 sites; no Steiner tree."""
        options = self._make_options(min_version, consistency)
        body = encode_sites(self._reader, sites)
        return self._read_links(
            model.ConnectingSubtree, "/v1/tree/connecting-subtree", options, body=body
        )

    def run_queries(
        self,
        queries: Iterable[model.Query],
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> list[model.QueryAnswer]:
        """Answers up to 100,000 queries at one version."""
        return self._reader.run_queries(
            list(map(encode_query, queries)), self._make_options(min_version, consistency)
        )

    def export_tree(
        self, *, min_version: int | None = None, consistency: Consistency | None = None
    ) -> model.Tree:
        return self._reader.export_tree(self._make_options(min_version, consistency))

    def export_components(
        self,
        max_cost: model.CostLike | None = None,
        *,
        min_version: int | None = None,
        consistency: Consistency | None = None,
    ) -> ComponentStream:
        """Streams each site's component under the links of at most `max_cost`, or under all."""
        options = self._make_options(min_version, consistency)
        parameters: dict[str, Any] = {} if max_cost is None else {"max_cost": format_cost(max_cost)}
        return open_stream(
            ComponentStream,
            self._reader,
            self._transport,
            "/v1/tree/components",
            options,
            **parameters,
        )

    def _read_links(
        self, answer_type: type[Answer], path: str, options: ReadOptions, **parameters: Any
    ) -> Answer:
        """Reads an answer that contains links, whose sites may have names."""
        parameters["names"] = self._reader.names_flag
        return make_decoder(answer_type)(self._reader.read_json(path, options, **parameters))

    def _make_options(
        self, min_version: int | None, consistency: Consistency | None
    ) -> ReadOptions:
        return ReadOptions(min_version, consistency, self._snapshot_key)
