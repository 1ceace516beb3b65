// The client side of the streamed responses; see Client::Export and Client::Watch.
#pragma once

#include <span>

#include "client/transport.h"
#include "graph/analysis.h"
#include "graph/tree_snapshot.h"

namespace spantree {

// Without `selection`, it exports the tree.
boost::asio::awaitable<Result<Version>> StreamExport(
    Transport& transport, std::optional<LinkSelection> selection,
    std::function<void(std::span<const Link>)> on_links);

boost::asio::awaitable<Result<Version>> StreamHeaviestLinks(
    Transport& transport, uint64_t limit, std::function<void(std::span<const Link>)> on_links);

boost::asio::awaitable<Result<Version>> StreamComponents(
    Transport& transport, std::optional<Cost> max_cost,
    std::function<void(std::span<const SiteComponent>)> on_rows);

boost::asio::awaitable<Result<TreeDiffHeader>> StreamDiff(
    Transport& transport, Version from_version,
    std::function<void(const TreeDiffHeader&, const TreeDiffPart&)> on_part);

boost::asio::awaitable<Result<Version>> StreamChanges(
    Transport& transport, std::optional<Version> version,
    std::function<bool(const TreeChange&)> on_change);

}  // namespace spantree
