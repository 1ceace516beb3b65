#include "cluster/node.h"

#include "cluster/forest_service.h"
#include "cluster/gateway/gateway.h"
#include "cluster/history/fenced_service.h"
#include "cluster/log_role.h"
#include "cluster/query/query_service.h"
#include "cluster/slot/shard_service.h"
#include "cluster/topology/sizing.h"
#include "io/memory_account.h"

namespace spantree {
namespace {

NodeContext CreateContext(ClusterOptions options, wire::JoinRequest identity, Membership membership,
                          std::shared_ptr<ProtocolState> protocol) {
  const uint64_t max_history_bytes = GetMaxHistoryBytes(identity.node().memory_bytes());
  if (options.history_bytes == ClusterOptions().history_bytes) {
    options.history_bytes = std::min(options.history_bytes, max_history_bytes);
  }
  options.max_recent_history_bytes = std::min(options.max_recent_history_bytes, max_history_bytes);
  options.max_retained_splice_bytes =
      std::min(options.max_retained_splice_bytes, max_history_bytes / 2);
  membership.history.set_cluster_id(membership.placement.cluster_id());
  return {options,
          std::move(identity),
          membership.is_founder,
          membership.checkpoint_version,
          membership.is_restored_copy,
          ClusterMap(std::move(membership.placement), std::move(protocol)),
          Witness(std::move(membership.history),
                  membership.is_confirmed && !membership.is_restored_copy,
                  membership.first_release_revision),
          FailureMonitor(membership.node, options.timeouts)};
}

}  // namespace

Node::Node(const ClusterOptions& options, wire::JoinRequest identity, Membership membership,
           std::shared_ptr<ProtocolState> protocol)
    : context_(CreateContext(options, std::move(identity), membership, std::move(protocol))),
      published_view_(std::make_unique<PublishedView>(context_.witness)),
      snapshot_orders_(std::make_unique<SnapshotOrders>()) {
  context_.status.SetOutages(std::move(membership.outages));
}

Node::~Node() = default;

std::unique_ptr<Service> Node::CreateService(Runtime& runtime) {
  const ServiceKind kind = runtime.GetAddress().service;
  runtime.GetMemoryAccount()->SetThreshold(context_.options.max_memory_utilization);
  if (kind == ServiceKind::kMonitor) return context_.failure_monitor.CreateService(runtime);
  const bool holds_replicas =
      kind == ServiceKind::kForest || kind == ServiceKind::kShard || kind == ServiceKind::kQuery;
  return std::make_unique<FencedService>(runtime, context_.witness, context_.map.protocol(),
                                         context_.failure_monitor, context_.status, holds_replicas,
                                         std::bind_front(&Node::CreateUnfencedService, this));
}

std::unique_ptr<Service> Node::CreateUnfencedService(Runtime& runtime, uint64_t reset_count) {
  switch (runtime.GetAddress().service) {
    case ServiceKind::kLog: {
      auto log = std::make_unique<LogRoleStarter>(runtime, context_);
      log_ = log.get();
      return log;
    }
    case ServiceKind::kForest:
      published_view_->SetResetCount(reset_count);
      return std::make_unique<ForestService>(runtime, context_, *published_view_);
    case ServiceKind::kShard:
      return std::make_unique<ShardService>(runtime, context_, *snapshot_orders_);
    case ServiceKind::kQuery:
      return std::make_unique<QueryService>(runtime, context_, *published_view_, *snapshot_orders_,
                                            query_service_);
    case ServiceKind::kGateway:
    case ServiceKind::kMonitor:
      break;
  }
  auto gateway = std::make_unique<Gateway>(runtime, context_, *published_view_);
  api_ = gateway.get();
  membership_store_ = &gateway->membership_store();
  return gateway;
}

bool Node::StoreEvidence(uint64_t commit_index) const {
  membership_store_->StoreChanges();
  return membership_store_->GetStoredIndex() < commit_index ||
         membership_store_->HasUnstoredMap() || membership_store_->is_confirming_removal();
}

bool Node::HandOverReads() const {
  return query_service_ != nullptr && query_service_->HandOverReads();
}

bool Node::TransferLeadership() const { return log_->TransferLeadership(); }

bool Node::HandOverToken() const { return log_->HandOverToken(); }

Duration Node::AnnounceExit() {
  context_.failure_monitor.AnnounceExit();
  return context_.options.timeouts.GetExitDelay();
}

std::optional<QueryResults> Node::TryAnswerQueries(std::span<const Query> queries, ReadPoint point,
                                                   TimePoint now) const {
  return TryAnswerLocally(*published_view_, queries, point, now);
}

}  // namespace spantree
