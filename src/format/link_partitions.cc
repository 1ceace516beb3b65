#include "format/link_partitions.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "graph/array_codec.h"

namespace spantree {
namespace {

constexpr size_t kLinksPerPart = 16'384;
// In the index of a partition: the new set has had this id.
constexpr uint32_t kMatchedIndex = UINT32_MAX;

}  // namespace

void LinkPartitions::AddLinks(std::span<const Link> links) {
  link_count_ += links.size();
  for (const Link& link : links) {
    total_cost_.Add(link.cost);
    Partition& partition = partitions_[MixBits(link.id.value) >> (64 - kPartitionBits)];
    partition.links.push_back(link);
    if (partition.links.size() < links_per_block_) continue;
    if (!file_) file_.emplace("the links of " + name_);
    partition.block_offsets.push_back(file_->byte_count());
    file_->AppendBytes(AsBytes(partition.links));
    partition.links.clear();
  }
}

void LinkPartitions::ReadPartition(size_t index, std::vector<Link>& links) const {
  const Partition& partition = partitions_[index];
  links.resize(partition.block_offsets.size() * links_per_block_ + partition.links.size());
  std::span<Link> output = links;
  for (const off_t offset : partition.block_offsets) {
    file_->ReadBytes(offset, std::as_writable_bytes(output.first(links_per_block_)));
    output = output.subspan(links_per_block_);
  }
  std::ranges::copy(partition.links, output.begin());
}

void LinkPartitions::RejectRepeatedId(LinkId id) const {
  throw InputError(
      fmt::format("{}: link_id {} appears twice, so it is no exported tree", name_, id));
}

void LinkPartitions::FindDiff(const LinkPartitions& new_links,
                              const std::function<void(const TreeDiffPart&)>& on_part) const {
  TreeDiffPart part;
  std::vector<Link> old_partition;
  std::vector<Link> new_partition;
  boost::unordered_flat_map<LinkId, uint32_t> old_indexes;
  for (size_t index = 0; index < partitions_.size(); ++index) {
    ReadPartition(index, old_partition);
    new_links.ReadPartition(index, new_partition);
    old_indexes.clear();
    for (const Link& link : old_partition) {
      if (!old_indexes.try_emplace(link.id, old_indexes.size()).second) RejectRepeatedId(link.id);
    }
    for (const Link& link : new_partition) {
      const auto [entry, has_entered] = old_indexes.try_emplace(link.id, kMatchedIndex);
      if (has_entered) {
        part.entered.push_back(link);
      } else if (entry->second == kMatchedIndex) {
        new_links.RejectRepeatedId(link.id);
      } else {
        part.AddLinkOfBothTrees(old_partition[std::exchange(entry->second, kMatchedIndex)], link);
      }
    }
    for (const auto& [id, old_index] : old_indexes) {
      if (old_index != kMatchedIndex) part.left.push_back(old_partition[old_index]);
    }
    if (part.CountLinks() >= (index + 1 == partitions_.size() ? 1 : kLinksPerPart)) {
      part.SortById();
      on_part(std::exchange(part, {}));
    }
  }
}

}  // namespace spantree
