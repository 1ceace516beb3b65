// The update streams that reprice a region.
#pragma once

#include "workload/partition_stream.h"

namespace spantree::workload {

// Reprices the links of one region in order, alternately up and down.
class RegionStream : public PartitionStream {
 public:
  RegionStream(const Workload& workload, Partition stream_partition)
      : PartitionStream(workload, stream_partition), region_link_count_(workload.GetBurstSize()) {}

  Update DrawUpdate() override {
    while (!partition().OwnsLink(position_ % region_link_count_)) ++position_;
    const bool is_raise = position_ / region_link_count_ % 2 == 0;
    const uint64_t link_index = position_++ % region_link_count_;
    return is_raise ? DrawReprice(link_index, 1.1, 1.2) : DrawReprice(link_index, 0.9, 1);
  }

 private:
  const uint64_t region_link_count_;
  uint64_t position_ = 0;
};

// Reprices the links of a region with a tenth of the graph's links, each by a factor of its own.
// After CountLinks() updates it starts again. It does not need the initial tree.
class RepricingStream : public PartitionStream {
 public:
  explicit RepricingStream(const SyntheticGraph& stream_graph, Partition stream_partition = {})
      : PartitionStream(stream_graph, stream_partition),
        ranges_(graph().SelectRegion(graph().link_count() / 10)),
        next_link_index_(ranges_.front().begin) {}

  Update DrawUpdate() override {
    while (true) {
      if (next_link_index_ == ranges_[range_index_].end) {
        range_index_ = (range_index_ + 1) % ranges_.size();
        next_link_index_ = ranges_[range_index_].begin;
      }
      const uint64_t link_index = next_link_index_++;
      if (partition().OwnsLink(link_index)) return DrawReprice(link_index, 0.5, 1.5);
    }
  }

  // The region's links that belong to the partition. Takes O(links of the region) time.
  uint64_t CountLinks() const {
    uint64_t link_count = 0;
    for (const auto [begin, end] : ranges_) {
      for (uint64_t index = begin; index < end; ++index) {
        link_count += static_cast<uint64_t>(partition().OwnsLink(index));
      }
    }
    return link_count;
  }

 private:
  const std::vector<IndexRange> ranges_;
  size_t range_index_ = 0;
  uint64_t next_link_index_;
};

}  // namespace spantree::workload
