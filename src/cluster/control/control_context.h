// The inputs that the parts of ControlProtocol share, and the actions that they emit.
#pragma once

#include <variant>

#include "cluster/topology/config.h"
#include "io/logging.h"
#include "log/log_service.h"

namespace spantree {

struct SendMessageAction {
  Address destination;
  wire::Message message;
};
struct SendReplyAction {
  Caller caller;
  Result<wire::Message> reply;
};
struct RedirectToLeaderAction {
  Caller caller;
};
// The result is passed to ControlProtocol::HandleLogProbeResult.
struct ProbeLogNodeAction {
  NodeId node;
};
// For the next start of this node.
struct StoreOutagesAction {
  wire::OutageNotice notice;
};
struct WriteMessageAction {
  Severity severity;
  std::string text;
};

// Each of these stands for a call of the LogService method in its name.
struct ProposePlacementAction {
  wire::Placement placement;
  uint64_t base_revision;
};
struct ProposeTruncationAction {
  Version version;
  Epoch epoch;
  uint64_t placement_revision;
};
struct ChangeMembersAction {
  std::vector<NodeId> target;
  uint32_t max_lost_disk_count;
};
struct TransferLeadershipAction {
  NodeId successor;
};
struct SetWitnessedIndexAction {
  uint64_t index;
  uint64_t majority_index;
};
struct SetPutLimitAction {
  PutLimit limit;
};
struct SetLogRetainedAction {
  bool is_retained;
};
struct SetWriteRefusalAction {
  std::optional<Error> refusal;
};
struct SetOutageRefusalAction {
  std::optional<Error> refusal;
};
struct SetPutRefusalAction {
  std::optional<Error> refusal;
};

using ControlAction =
    std::variant<SendMessageAction, SendReplyAction, RedirectToLeaderAction, ProbeLogNodeAction,
                 StoreOutagesAction, WriteMessageAction, ProposePlacementAction,
                 ProposeTruncationAction, ChangeMembersAction, TransferLeadershipAction,
                 SetWitnessedIndexAction, SetPutLimitAction, SetLogRetainedAction,
                 SetWriteRefusalAction, SetOutageRefusalAction, SetPutRefusalAction>;

struct ControlContext {
  void AddAction(ControlAction action) { actions.push_back(std::move(action)); }
  void RedirectToLeader(const Caller& caller) { AddAction(RedirectToLeaderAction{caller}); }
  void SendReply(const Caller& caller, Result<wire::Message> reply = wire::Message()) {
    AddAction(SendReplyAction{caller, std::move(reply)});
  }
  template <class... Arguments>
  void LogInfo(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    AddAction(WriteMessageAction{Severity::kInfo,
                                 fmt::format(format, std::forward<Arguments>(arguments)...)});
  }
  template <class... Arguments>
  void LogWarning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    AddAction(WriteMessageAction{Severity::kWarning,
                                 fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  bool IsActiveMember(NodeId member) const {
    return std::ranges::count(status.active_members, member) > 0;
  }
  bool IsStalledMember(NodeId member) const {
    return std::ranges::count(status.stalled_members, member) > 0;
  }
  bool IsRestoring() const { return bounds.last_version < bounds.restored_version; }

  const NodeId node;
  const ClusterOptions& options;
  const std::function<bool(NodeId)> is_slow;  // As in FailureMonitor.

  // As of the start of the current event. The event's actions do not change them.
  TimePoint now;
  std::shared_ptr<const wire::Placement> placement;  // The node's newest map, which is committed.
  bool has_leader = false;                           // As Witness::HasLeader.
  // The same, of the LogService.
  bool is_serving_leader = false;
  LogStatus status;
  LogBounds bounds;
  wire::LogMembers members;
  uint64_t log_placement_revision = 0;
  uint32_t active_protocol_version = 0;  // Of this node; it can be ahead of the placement's.

  std::vector<ControlAction> actions;  // To be performed in this order.
};

}  // namespace spantree
