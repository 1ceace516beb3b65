// What the components of a query service share. All of them live as long as the service, and are
// used on its thread.
#pragma once

#include "cluster/topology/cluster_map.h"
#include "io/memory_account.h"
#include "io/rpc.h"

namespace spantree {

// The memory that reads may hold on one node (docs/limits.md). Each budget admits one request of
// any size. Further ones also need a reservation in the MemoryAccount.
struct QueryBudgets {
  explicit QueryBudgets(uint64_t memory_limit_bytes)
      : waiting_request_bytes(memory_limit_bytes / 64),
        export_page_bytes(memory_limit_bytes / 16),
        snapshot_bytes(memory_limit_bytes / 8),
        tree_snapshot_bytes(memory_limit_bytes / 4) {}

  uint64_t waiting_request_bytes;
  uint64_t export_page_bytes;
  uint64_t snapshot_bytes;  // Of the slots.
  uint64_t tree_snapshot_bytes;
};

struct QueryContext {
  QueryContext(Runtime& service_runtime, NodeContext& node_context)
      : runtime(service_runtime), node(node_context) {}

  void SendAnswer(const Caller& caller, Result<wire::ClusterMessage> answer) {
    if (!answer) return rpc.ReplyWithError(caller, answer.error());
    wire::Message reply;
    *reply.mutable_cluster() = std::move(*answer);
    rpc.Reply(caller, std::move(reply));
  }
  Error MakeOverloadError(std::string_view load) const {
    return {wire::OVERLOADED,
            fmt::format("the forest replica on node {} has {}", runtime.GetAddress().node, load)};
  }
  void SendSlotRequest(NodeId destination, wire::SlotRequest request) const {
    wire::Message message;
    *message.mutable_cluster()->mutable_slot_request() = std::move(request);
    runtime.Send({destination, ServiceKind::kQuery}, std::move(message));
  }
  void SendSlotReply(NodeId destination, wire::SlotReply reply) const {
    wire::Message message;
    *message.mutable_cluster()->mutable_slot_reply() = std::move(reply);
    runtime.Send({destination, ServiceKind::kQuery}, std::move(message));
  }

  bool IsMemoryFull() const { return runtime.GetMemoryAccount()->IsFull(); }
  // Replaced arrays that only readers retain occupy the reserve for the next rebuild, so the node
  // need not be full yet. True if that rebuild would fit beside `byte_count` of them. They may use
  // half of the margin above the threshold.
  bool CanRetainArrays(uint64_t byte_count) const {
    const MemoryAccount& account = *runtime.GetMemoryAccount();
    return account.CanHoldArrays(
        ServiceKind::kQuery, byte_count + (account.limit_bytes() - account.threshold_bytes()) / 2);
  }
  MemoryReservation MakeReservation() const {
    return {runtime.GetMemoryAccount(), MemoryUse::kQuery};
  }

  // Runs compute() on `lane`, then consume(result) on the service's thread.
  template <class Compute, class Consume>
  void ComputeOnLane(Lane lane, Compute compute, Consume consume) const {
    const auto result = std::make_shared<std::optional<decltype(compute())>>();
    runtime.RunInBackground(
        lane, [result, compute = std::move(compute)]() mutable { result->emplace(compute()); },
        [result, consume = std::move(consume)]() mutable { consume(std::move(**result)); });
  }
  // Like ComputeOnLane, but small work runs at once, since waking two threads takes longer.
  template <class Compute, class Consume>
  void RunWork(bool is_small, Lane lane, Compute compute, Consume consume) const {
    if (is_small) return consume(compute());
    ComputeOnLane(lane, std::move(compute), std::move(consume));
  }

  Runtime& runtime;
  NodeContext& node;
  Rpc rpc{runtime};
  const QueryBudgets budgets{runtime.GetMemoryLimitBytes()};
  // The replaced arrays that tree exports and slot snapshots retain, as of their last checks.
  uint64_t retained_forest_bytes = 0;
  uint64_t retained_slot_bytes = 0;
  bool is_stopping = false;  // The process is about to exit; see QueryService::HandOverReads.
};

}  // namespace spantree
