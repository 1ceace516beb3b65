// After a bulk run all replicas of a slot label the same links at the same time, and the forest
// nodes' bandwidth limits that. So each replica starts at its own share of the blocks, and sends
// the labels that it fetches to the others. It never waits for theirs, so a failure costs only
// time.
#pragma once

#include <map>

#include "cluster/topology/service_context.h"
#include "shard/segment_labeller.h"

namespace spantree {

class LabelExchange {
 public:
  LabelExchange(ServiceContext& service, Slot slot) : service_(service), slot_(slot) {}

  // The labels may arrive before this replica has begun to load.
  void ReceiveLabels(wire::SharedLabels labels);
  void DropReceivedLabels() { received_.clear(); }

  // Sends the labels of `reply`, which `labeller` has just got for its links at `version`. Sets the
  // received labels that belong to the same links and epoch.
  void ExchangeLabels(Version version, size_t block_index, const wire::LabelReply& reply,
                      SegmentLabeller& labeller);
  // The block to fetch next, or nullopt if all are labelled.
  std::optional<size_t> ChooseBlock(const SegmentLabeller& labeller) const;

 private:
  ServiceContext& service_;
  const Slot slot_;
  std::map<uint64_t, wire::SharedLabels> received_;  // By block index.
};

}  // namespace spantree
