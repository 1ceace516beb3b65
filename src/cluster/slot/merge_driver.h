// Runs the CertificateMerge of each slot that a shard node searches, for one attempt at a time.
//
// A cell plans a merge from earlier polls, so a member may never start it. Such a node, and one
// that ends a merge early, sends a *refusal*, a MergeMessage without a step, which ends the merge.
#pragma once

#include "cluster/slot/certificate_merge.h"
#include "graph/slot.h"
#include "io/lifetime.h"
#include "io/protocol_version.h"
#include "io/runtime.h"

namespace spantree {

class MergeDriver {
 public:
  using ResultCallback = std::function<void(const std::vector<CrossingLink>&)>;

  MergeDriver(Runtime& runtime, const ProtocolState& protocol)
      : runtime_(runtime), protocol_(protocol) {}

  // `callback` gets the links of `certificate` that the other `members` do not make redundant: at
  // once if there is nothing to merge, and otherwise after at most `timeout` without a message.
  void MergeCertificate(const wire::AttemptId& attempt, const wire::MergeMembers& members,
                        Slot slot, uint32_t fragment_count, std::vector<CrossingLink> certificate,
                        Duration timeout, ResultCallback callback);
  // Ends the merges that wait for `node`, or all of them for nullopt.
  void AbandonMerges(std::optional<NodeId> node);
  // `is_primary` is whether this node searches the slot of `message` as its primary.
  void HandleMessage(NodeId sender, wire::MergeMessage message, bool is_primary);

  void FillReport(wire::ServiceReport& report) const;

 private:
  struct RunningMerge {
    CertificateMerge merge;
    wire::MergeMembers members;
    wire::MergeMessage header;
    ResultCallback callback;
    TimePoint start_time;
    TimePoint message_time = start_time;
    Lifetime lifetime;
  };
  struct SlotState {
    std::pair<uint64_t, uint64_t> attempt;  // The highest base epoch and version so far.
    bool has_started = false;
    std::optional<uint64_t> members_hash;  // Of the merge that runs or is complete.
    // With their senders, by the sender's rank.
    std::map<uint32_t, std::pair<NodeId, wire::MergeMessage>> early_messages;
    std::optional<RunningMerge> running;
  };

  // Returns null if a later attempt is known. Ends the merge of an earlier one.
  SlotState* EnterAttempt(Slot slot, const wire::AttemptId& attempt);
  void HandleStep(SlotState& state, NodeId sender, wire::MergeMessage message);
  void SendRefusal(NodeId destination, uint64_t members_hash);
  void SendMessages(SlotState& state);
  void ScheduleTimeout(SlotState& state, Duration timeout);
  void FinishMerge(SlotState& state);

  Runtime& runtime_;
  const ProtocolState& protocol_;
  std::map<Slot, SlotState> slots_;
  uint64_t merge_count_ = 0;
  uint64_t incomplete_count_ = 0;
  Duration merge_duration_{};
};

}  // namespace spantree
