#include "format/duplicate_finder.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "graph/array_codec.h"
#include "graph/parallel_for.h"

namespace spantree {
namespace {

// Fewer do not repay starting a thread.
constexpr uint64_t kMinIdsPerThread = 1 << 16;

}  // namespace

void DuplicateFinder::AddIds(std::span<const LinkId> ids) {
  id_count_ += ids.size();
  for (const LinkId id : ids) {
    Partition& partition = partitions_[MixBits(id.value) >> (64 - kPartitionBits)];
    partition.ids.push_back(id);
    if (partition.ids.size() == ids_per_block_) SpillBlock(partition);
  }
}

void DuplicateFinder::SpillBlock(Partition& partition) {
  if (!file_) file_.emplace("the link ids");
  partition.block_offsets.push_back(file_->byte_count());
  file_->AppendBytes(AsBytes(partition.ids));
  partition.ids.clear();
}

std::optional<LinkId> DuplicateFinder::FindDuplicate(size_t thread_count) const {
  std::vector<std::optional<LinkId>> duplicates(partitions_.size());
  RunInParallel(partitions_.size(), std::min(thread_count, id_count_ / kMinIdsPerThread),
                [&](size_t index) { duplicates[index] = SearchPartition(partitions_[index]); });
  return std::ranges::max(duplicates);
}

std::optional<LinkId> DuplicateFinder::SearchPartition(const Partition& partition) const {
  boost::unordered_flat_set<LinkId> seen_ids;
  seen_ids.reserve(partition.ids.size() + partition.block_offsets.size() * ids_per_block_);
  std::vector<LinkId> block = partition.ids;
  for (auto offset = partition.block_offsets.begin();; ++offset) {
    for (const LinkId id : block) {
      if (!seen_ids.insert(id).second) return id;
    }
    if (offset == partition.block_offsets.end()) return std::nullopt;
    block.resize(ids_per_block_);
    file_->ReadBytes(*offset, std::as_writable_bytes(std::span(block)));
  }
}

}  // namespace spantree
