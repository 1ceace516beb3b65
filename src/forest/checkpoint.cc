// The checkpoint format of a forest: a header block, blocks of sites, then blocks of links, real
// and virtual. All carry their tour positions. The checkpoint file supplies the checksums.
#include <array>

#include "forest/forest_view.h"
#include "forest/tree_builder.h"
#include "graph/array_codec.h"

namespace spantree {
namespace {

constexpr uint64_t kFormatVersion = 2;

struct [[gnu::packed]] SiteRecord {
  uint64_t id;
  uint32_t position;
};

struct HeaderRecord {
  uint64_t format_version = kFormatVersion;
  ForestHeader header;
};

std::string ReadBlock(const BlockSource& source) {
  std::optional<std::string> block = source();
  SPANTREE_CHECK(block.has_value(), "forest checkpoint is truncated");
  return *std::move(block);
}

ForestHeader ReadHeader(const BlockSource& source) {
  const std::string block = ReadBlock(source);
  const auto format_version = DecodeArray<uint64_t>(block.substr(0, sizeof(kFormatVersion)));
  SPANTREE_CHECK(format_version == std::vector{kFormatVersion},
                 "unsupported forest checkpoint format_version={}", fmt::join(format_version, ""));
  return DecodeArray<HeaderRecord>(block).at(0).header;
}

}  // namespace

void ForestView::WriteBlocks(const BlockSink& sink) const {
  sink(AsBytes(std::array{HeaderRecord{.header = header_}}));
  const auto write_sites = [&](std::span<const TreeSite> sites) {
    std::vector<SiteRecord> records;
    records.reserve(sites.size());
    for (const auto [id, position] : sites) records.push_back({id.value, position.value});
    sink(AsBytes(records));
  };
  GetIndexedTree().ScanTree(write_sites,
                            [&](std::span<const LinkRecord> links) { sink(AsBytes(links)); });
}

ForestView ForestView::ReadBlocks(const BlockSource& source) {
  const ForestHeader header = ReadHeader(source);
  LargeVector<TreeSite> sites;
  sites.reserve(header.summary.site_count);
  while (sites.size() < header.summary.site_count) {
    for (const SiteRecord record : DecodeArray<SiteRecord>(ReadBlock(source))) {
      sites.push_back({SiteId(record.id), TourPosition(record.position)});
    }
  }
  TreeBuilder builder = TreeBuilder::CreateWithSites(std::move(sites));
  // Each site has one link toward the root.
  for (uint64_t link_count = 0; link_count < header.summary.site_count;) {
    const auto links = DecodeArray<LinkRecord>(ReadBlock(source));
    builder.SetLinks(links);
    link_count += links.size();
  }
  SPANTREE_CHECK(!source(), "forest checkpoint has trailing blocks");
  return {header, std::move(builder).Finish()};
}

}  // namespace spantree
