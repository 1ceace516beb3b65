// The base of the update streams: a partition's links and its random generator. The constructor
// throws InputError if the partition has too few links.
#pragma once

#include <algorithm>
#include <iterator>

#include "graph/check.h"
#include "workload/workload.h"

namespace spantree::workload {

class PartitionStream : public UpdateStream {
 protected:
  PartitionStream(const Workload& workload, Partition partition)
      : PartitionStream(workload.graph(), partition) {}
  PartitionStream(const SyntheticGraph& graph, Partition partition)
      : graph_(graph),
        partition_(partition),
        random_(graph_.seed() + kUpdateSeedOffset + MixBits(partition.stream_seed),
                partition.index) {
    if (partition.index >= partition.count ||
        graph_.site_count() / partition.count < kMinSitesPerPartition) {
      throw InputError(fmt::format(
          "stream {} of {} is invalid for site_count={}: each needs {} sites", partition.index,
          partition.count, graph_.site_count(), kMinSitesPerPartition));
    }
  }

  std::vector<uint32_t> SelectOwnedLinks(const std::vector<uint32_t>& link_indexes) const {
    std::vector<uint32_t> owned;
    std::ranges::copy_if(link_indexes, std::back_inserter(owned),
                         [&](uint32_t index) { return partition_.OwnsLink(index); });
    return owned;
  }

  // Factors apply to the initial cost, so costs do not drift.
  Update DrawReprice(uint64_t link_index, double min_factor, double max_factor) {
    const double cost_units =
        graph_.GetIndexedLink(link_index).cost_units * random_.DrawReal(min_factor, max_factor);
    return Update::MakeReprice(graph_.GetLinkId(link_index),
                               MakeCost(1 + static_cast<int64_t>(cost_units)));
  }
  Update MakeDelete(uint64_t link_index) const {
    return Update::MakeDelete(graph_.GetLinkId(link_index));
  }
  Update MakeRestore(uint64_t link_index) const {
    return Update::MakePut(graph_.GetLink(link_index));
  }

  const SyntheticGraph& graph() const { return graph_; }
  const Partition& partition() const { return partition_; }
  Random& random() { return random_; }

 private:
  static constexpr uint64_t kUpdateSeedOffset = 0x4000'0000'0000;
  static constexpr uint64_t kMinSitesPerPartition = 100;

  const SyntheticGraph& graph_;
  const Partition partition_;
  Random random_;
};

}  // namespace spantree::workload
