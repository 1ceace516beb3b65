// Reprices the links of one region in order, alternately up and down.
#pragma once

#include "workload/partition_stream.h"

namespace spantree::workload {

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

}  // namespace spantree::workload
