// The inputs that the state machines of the epoch protocol share, and the actions that they emit.
#pragma once

#include <algorithm>
#include <variant>

#include "cluster/epoch/forest_state.h"
#include "cluster/topology/config.h"
#include "graph/slot.h"

namespace spantree {

struct SendAction {
  Address destination;
  wire::Message message;
};

// See rpc/broadcast.h.
struct BroadcastAction {
  std::vector<NodeId> nodes;
  ServiceKind service;
  wire::Message message;
  size_t stripe_count = SIZE_MAX;
};

// `work` runs on an executor, and `finish` is then passed to EpochProtocol::HandleCompletion. One
// executor runs Computation::kRouting and another one all other work, each in order.
struct ComputeAction {
  Computation computation;
  uint64_t unit_count = 0;
  Task work;
  Task finish;
};

// For DeltaPipeline::AddProposal.
struct PrepareAction {
  wire::DeltaProposal proposal;
};

// A success is passed to DeltaPipeline::ConfirmDelta, an error to EpochProtocol::HandleCommitError.
struct CommitAction {
  std::shared_ptr<const DeltaRecord> delta;
  // The forest replicas that get the delta of `attempt` from the log's relays.
  std::vector<NodeId> stream_receivers;
  wire::AttemptId attempt;
};

using EpochAction =
    std::variant<SendAction, BroadcastAction, ComputeAction, PrepareAction, CommitAction>;

// The part of the cluster map that epochs use. It affects speed, never a result.
struct EpochTopology {
  bool IsCell(NodeId node) const { return std::ranges::count(cells, node) > 0; }
  size_t GetRank(NodeId node) const {
    return std::ranges::find(takeover_order, node) - takeover_order.begin();
  }

  uint64_t revision = 0;
  std::vector<NodeId> takeover_order;  // All forest replicas.
  std::vector<NodeId> cells;
  std::vector<NodeId> serving_nodes;  // The forest replicas that the controller hears from.
  std::vector<Slot> slots;
  uint64_t max_epoch_update_count = UINT64_MAX;     // For which the nodes reserve memory.
  uint64_t max_combined_update_count = UINT64_MAX;  // Of an epoch with several requests.
};

// After this long without updates, cells spend messages to shorten the next epoch.
inline constexpr Duration kIdleDuration = std::chrono::milliseconds(100);

struct EpochContext {
  void SendToForest(NodeId destination, wire::ClusterMessage body) {
    wire::Message message;
    *message.mutable_cluster() = std::move(body);
    actions.emplace_back(SendAction{{destination, ServiceKind::kForest}, std::move(message)});
  }

  uint64_t CountUpdates(const wire::AttemptId& id) const { return forest.history.CountUpdates(id); }

  // `finish` gets the result of `work`, which must own everything that it reads.
  template <class Work, class Finish>
  void StartComputation(Computation computation, uint64_t unit_count, Work work, Finish finish) {
    const auto result = std::make_shared<std::invoke_result_t<Work>>();
    actions.emplace_back(ComputeAction{
        computation, unit_count, [result, work = std::move(work)]() mutable { *result = work(); },
        [result, finish = std::move(finish)]() mutable { finish(std::move(*result)); }});
  }

  const NodeId node;
  const ClusterOptions& options;
  const ForestState& forest;
  // False if the forest replica of that node, which may be this one, has failed or is not current.
  const std::function<bool(NodeId)> is_available;
  EpochTopology topology;
  TimePoint now;  // Of the current event.
  std::vector<EpochAction> actions;
  // True if a CommitAction for a delta of that many bytes may now have stream receivers.
  std::function<bool(size_t)> can_stream_delta = [](size_t) { return false; };
};

}  // namespace spantree
