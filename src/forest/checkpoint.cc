// The checkpoint format of a forest: a header block, blocks of sites, then blocks of links, real
// and virtual. All carry their tour positions. The checkpoint file supplies the checksums.
#include <array>

#include "forest/forest_view.h"
#include "forest/parallel_tasks.h"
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

class BlockWriter : public TreeVisitor {
 public:
  explicit BlockWriter(const BlockSink& sink) : sink_(sink) {}

  void AddSites(std::span<const TreeSite> sites) override {
    std::vector<SiteRecord> records;
    records.reserve(sites.size());
    for (const auto [id, position] : sites) records.push_back({id.value, position.value});
    sink_(AsBytes(records));
  }

  void AddLinks(std::span<const LinkRecord> links) override { sink_(AsBytes(links)); }

 private:
  const BlockSink& sink_;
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

// Reads blocks until they have had `record_count` records, and calls visit(index of the first
// record, records) for each on the compute threads.
template <class Record, class Visit>
void VisitBlocks(const BlockSource& source, uint64_t record_count, const Visit& visit) {
  constexpr size_t kBlocksPerThread = 4;
  for (uint64_t read_count = 0; read_count < record_count;) {
    std::vector<std::pair<uint64_t, std::string>> blocks;
    while (read_count < record_count &&
           blocks.size() < kBlocksPerThread * GetComputeThreadCount()) {
      read_count +=
          blocks.emplace_back(read_count, ReadBlock(source)).second.size() / sizeof(Record);
    }
    SPANTREE_CHECK(read_count <= record_count,
                   "forest checkpoint has {} records, but site_count={}", read_count, record_count);
    RunInParallel(blocks.size(), [&](size_t index) {
      visit(blocks[index].first, DecodeArray<Record>(blocks[index].second));
    });
  }
}

// Returns nodes that lack only their links.
std::shared_ptr<BaseNodes> ReadSites(const BlockSource& source, uint64_t site_count) {
  auto sites = AllocateResident<TreeSite>(site_count);
  VisitBlocks<SiteRecord>(source, site_count, [&](uint64_t index, const auto& records) {
    for (const SiteRecord record : records) {
      sites[index++] = {SiteId(record.id), TourPosition(record.position)};
    }
  });
  SiteTokens tokens(GetTourLength(site_count));
  for (const TreeSite& site : sites) tokens.SetToken(site.position, true);
  auto nodes = std::make_shared<BaseNodes>(std::move(tokens));
  RunRangesInParallel(sites.size(), 8 * kTaskSize, [&](size_t begin, size_t end) {
    nodes->SetSites(std::span(sites).subspan(begin, end - begin));
  });
  return nodes;
}

void WriteTree(const ForestHeader& header, const TreeScan& scan_tree, const BlockSink& sink) {
  sink(AsBytes(std::array{HeaderRecord{.header = header}}));
  BlockWriter writer(sink);
  scan_tree(writer);
}

}  // namespace

void ForestView::WriteBlocks(const BlockSink& sink) const {
  WriteTree(header_, lookup_tree().PrepareScan(), sink);
}

void ForestView::WriteBlocks(std::shared_ptr<const ForestView> view, const BlockSink& sink) {
  const ForestHeader header = view->header();
  const TreeScan scan_tree = view->lookup_tree().PrepareScan();
  view.reset();
  WriteTree(header, scan_tree, sink);
}

ForestView ForestView::ReadBlocks(const BlockSource& source) {
  const ForestHeader header = ReadHeader(source);
  const std::shared_ptr<BaseNodes> nodes = ReadSites(source, header.summary.site_count);
  // Each site has one link toward the root.
  VisitBlocks<LinkRecord>(source, header.summary.site_count,
                          [&](uint64_t, const auto& links) { nodes->SetLinks(links); });
  SPANTREE_CHECK(!source(), "forest checkpoint has trailing blocks");
  nodes->ShrinkToFit();
  return {header, LayeredTree::IndexNodes(nodes)};
}

}  // namespace spantree
