// Gathers the results of a cell's shards in one attempt, classifies and merges them, and sends them
// to the subscribed coordinators. A message has the slots that were covered since the previous
// message to that coordinator.
#pragma once

#include <map>
#include <tuple>

#include "cluster/epoch/attempt.h"
#include "cluster/epoch/epoch_context.h"
#include "io/lifetime.h"
#include "rpc/critical_path.h"
#include "rpc/scatter_gather.h"

namespace spantree {

inline ReplicaRole GetReplicaRole(bool is_secondary) {
  return is_secondary ? ReplicaRole::kSecondary : ReplicaRole::kPrimary;
}

class ResultForwarder {
 public:
  ResultForwarder(EpochContext& context, std::shared_ptr<const Attempt> attempt,
                  TimePoint start_time);

  const std::shared_ptr<const Attempt>& attempt() const { return attempt_; }
  // A secondary replica searches only if it is eager or its slot is hedged.
  bool NeedsSearch(const wire::WorkRequest::Slot& replica) const;
  bool AwaitsPrimaries() const { return relay_.AwaitsResults(ReplicaRole::kPrimary); }

  void AddSubscriber(NodeId coordinator) { sent_counts_.try_emplace(coordinator); }
  // The subscriber `coordinator` gets the results that overlap `slot` again.
  void RepeatResults(NodeId coordinator, Slot slot);
  // Accepts the results of secondary replicas for `slot`, including one that has been set aside.
  void HedgeSlot(Slot slot);
  void RecordSearch(const wire::WorkRequest::Slot& replica);
  void StopAwaitingPrimary(Slot slot) { relay_.StopAwaitingPrimary(slot, context_.now); }
  // `result` belongs to this attempt, and `path` leads to it.
  void AddSlotResult(NodeId shard, wire::SlotResult result, const CriticalPath& path);
  // Call it after each event.
  void AdvanceState();
  TimePoint GetDeadline() const { return relay_.GetDeadline(); }

 private:
  struct CoveredSlot {
    Slot slot;
    bool is_from_secondary = false;
    std::shared_ptr<Candidates> candidates;  // Only the executor reads or writes them.
  };

  // Bounds the crossing links of all covered slots. Only the executor reads or writes it.
  struct CertificatePool {
    // Beyond GetMaxUnmergedLinkCount, it moves the slots' crossing links to `links`.
    void AddSlot(std::shared_ptr<Candidates> candidates, const Fragments& fragments);

    UninitializedVector<LabelledLink> links;  // The minimum spanning forest of the moved ones.
    std::vector<std::shared_ptr<Candidates>> unmerged_slots;
    size_t unmerged_link_count = 0;
  };

  static wire::CellResult MergeResults(const Attempt& attempt, const CertificatePool& pool,
                                       const std::vector<CoveredSlot>& slots);
  void ClassifyResult(NodeId shard, wire::SlotResult result,
                      std::shared_ptr<Candidates> candidates);
  void ForwardResults(NodeId coordinator, size_t first_index);

  EpochContext& context_;
  const std::shared_ptr<const Attempt> attempt_;
  GatherRelay relay_;
  std::set<Slot> hedged_slots_;
  // From the secondaries of slots that are not hedged.
  std::map<Slot, std::tuple<NodeId, wire::SlotResult, CriticalPath>> spare_results_;
  // Of split results that lack their certificate.
  std::map<Slot, std::shared_ptr<Candidates>> classified_links_;
  std::vector<CoveredSlot> covered_slots_;
  const std::shared_ptr<CertificatePool> pool_ = std::make_shared<CertificatePool>();
  std::map<NodeId, size_t> queued_bytes_;  // Of each shard node's certificates, until decoded.
  size_t due_count_ = 0;                   // The first covered slots, which wait for no others.
  std::map<NodeId, size_t> sent_counts_;   // By subscriber.
  bool is_merging_ = false;
  CriticalPath path_;  // To the last result that covered a slot.
  Lifetime lifetime_;
};

}  // namespace spantree
