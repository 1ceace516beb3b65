#include "cluster/control/report_table.h"

#include <cmath>

#include "cluster/member/progress_monitor.h"
#include "cluster/member/reports.h"
#include "cluster/topology/sizing.h"
#include "graph/check.h"
#include "io/supported_protocols.h"

namespace spantree {
namespace {

constexpr Duration kMinReportTimeout = std::chrono::milliseconds(1500);
// Covers two further silent hubs.
constexpr Duration kHubFailoverTimeout = std::chrono::seconds(10);
// The estimates include a rebuild and a full history, so low usage now reduces them only this far.
constexpr double kMinUsedFraction = 0.75;
// The rest is for the process without replicas.
constexpr double kMaxUsedFraction = 0.95;

std::string SerializeWithoutRevisions(wire::Placement placement) {
  placement.clear_revision();
  for (wire::NodeInfo& node : *placement.mutable_nodes()) node.clear_admin_revision();
  return placement.SerializeAsString();
}

// A replay that repeats after each crash is no progress.
void RecordProgress(ReportTable::ServiceState& state, TimePoint now) {
  std::optional<Version> min_version;
  for (const wire::ReplicaReport& replica : state.report.replicas()) {
    const Version version(replica.accounted_version());
    if (replica.has_accounted_version())
      min_version = std::min(min_version.value_or(version), version);
  }
  if (min_version &&
      (*min_version > state.progress_version ||
       std::ranges::all_of(state.report.replicas(), &wire::ReplicaReport::is_serving))) {
    state.progress_time = now;
    state.progress_version = *min_version;
  }
}

}  // namespace

void ReportTable::StartTerm(uint64_t term) {
  stamp_.set_term(term);
  placement_.reset();
  services_.clear();
  node_restarts_.clear();
  batch_times_.clear();
  node_report_times_.clear();
  superseded_times_.clear();
  failed_gateways_.clear();
  corrupt_log_nodes_.clear();
  unreserved_disk_bytes_.clear();
}

void ReportTable::SetPlacement(const std::shared_ptr<const wire::Placement>& placement) {
  const auto previous = std::exchange(placement_, placement);
  if (previous == placement) return;
  // FindClaim compares the revisions of reports with a range that ends at this one.
  SPANTREE_CHECK(!previous || previous->revision() < placement->revision(),
                 "previous_revision={} revision={}", previous->revision(), placement->revision());
  // A script that repeats a drain must not keep the replicas from moving.
  if (!previous || previous->revision() + 1 != placement->revision() ||
      SerializeWithoutRevisions(*previous) != SerializeWithoutRevisions(*placement)) {
    claim_revision_ = placement->revision();
  }
  std::erase_if(services_,
                [&](const auto& entry) { return !IsServiceActive(*placement, entry.first); });
  std::erase_if(node_restarts_,
                [&](const auto& entry) { return !FindNode(*placement, entry.first); });
  const TimePoint now = context_.now;
  for (const wire::NodeInfo& node : placement->nodes()) {
    node_restarts_.try_emplace(
        node.id(), outages_.CreateRestartMonitor({node.id(), ServiceKind::kGateway}, now));
    for (const ServiceKind kind : {ServiceKind::kForest, ServiceKind::kShard}) {
      if (!IsServiceActive(*placement, {node.id(), kind})) continue;
      services_.try_emplace(
          {node.id(), kind},
          ServiceState{.healthy_time = now - outages_.GetDuration({node.id(), kind}),
                       .start_time = now,
                       .progress_time = now,
                       .restarts = outages_.CreateRestartMonitor({node.id(), kind}, now)});
    }
  }
  // The lookups by the address of an assigned replica rely on this.
  VisitReplicaSets(
      *placement, [&](const wire::ReplicaSet& replicas, ServiceKind service, Slot slot) {
        for (const NodeId node : replicas.nodes()) {
          SPANTREE_CHECK(services_.contains({node, service}), "revision={} slot={} node={}",
                         placement->revision(), slot, node);
        }
      });
}

void ReportTable::AddReports(NodeId sender, wire::ReportBatch& batch) {
  const bool needs_truncation = context_.status.is_full || context_.status.is_between_bulk_runs;
  const TimePoint now = batch_times_[sender] = context_.now;
  stamp_.set_batch_number(stamp_.batch_number() + 1);
  for (wire::ServiceReport& report : *batch.mutable_reports()) {
    node_report_times_[report.node()] = now;
    for (const NodeId node : report.superseded_nodes()) {
      if (FindNode(*placement_, node)) superseded_times_[node] = now;
    }
    generations_.AddReport(report, now + GetReportTimeout());
    const auto service = static_cast<ServiceKind>(report.service());
    if (service == ServiceKind::kGateway) {
      failed_gateways_.erase(report.node());
      if (report.has_storage_failure()) failed_gateways_.insert(report.node());
      corrupt_log_nodes_.erase(report.node());
      if (report.has_corrupt_log()) corrupt_log_nodes_.insert(report.node());
      if (report.free_disk_bytes() > 0) {
        unreserved_disk_bytes_[report.node()] = report.free_disk_bytes();
      }
      if (const auto restarts = node_restarts_.find(report.node());
          restarts != node_restarts_.end()) {
        restarts->second.RecordReport(report, now, context_.options, needs_truncation);
      }
    }
    const auto entry = services_.find({report.node(), service});
    if (entry == services_.end()) continue;
    ServiceState& state = entry->second;
    state.hub = report.node() == sender ? std::nullopt : std::optional(sender);
    state.report_time = now;
    if (!report.has_storage_failure()) state.healthy_time = now;
    if (report.last_reply().term() != stamp_.term()) {
      state.min_batch_number = stamp_.batch_number();
    } else if (report.last_reply().batch_number() < state.min_batch_number) {
      continue;
    }
    state.report = std::move(report);
    RecordProgress(state, now);
    state.restarts.RecordReport(state.report, now, context_.options, needs_truncation);
    state.has_stalled_replica = HasStalledReplica(state.report);
    state.estimated_bytes = 0;
    for (const auto& replica : state.report.replicas())
      state.estimated_bytes += replica.memory_bytes();
  }
}

void ReportTable::ShortenOutages(Duration duration) {
  for (auto& [address, state] : services_) {
    state.healthy_time = std::min(state.healthy_time + duration, context_.now);
  }
}

Duration ReportTable::GetReportTimeout() const {
  return std::max(kMinReportTimeout, 3 * GetReportInterval(*placement_));
}

bool ReportTable::IsReachable(const ServiceState& state) const {
  if (!state.report_time) return false;
  const Duration age = context_.now - *state.report_time;
  if (age < GetReportTimeout()) return true;
  return state.hub && age < kHubFailoverTimeout &&
         batch_times_.at(*state.hub) - *state.report_time < GetReportTimeout() * 3 / 2;
}

bool ReportTable::IsNodeReachable(Address address) const {
  const auto service = services_.find(address);
  if (service != services_.end() && IsReachable(service->second)) return true;
  const auto node = node_report_times_.find(address.node);
  return node != node_report_times_.end() && context_.now - node->second < GetReportTimeout();
}

std::vector<NodeId> ReportTable::ListSupersededNodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, time] : superseded_times_) {
    if (context_.now - time < GetReportTimeout() && FindNode(*placement_, node) &&
        !IsNodeReachable({node, ServiceKind::kGateway})) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

std::vector<NodeId> ReportTable::FilterReachableNodes(const std::set<NodeId>& nodes) const {
  std::vector<NodeId> reachable_nodes;
  std::ranges::copy_if(nodes, std::back_inserter(reachable_nodes), [this](NodeId node) {
    return FindNode(*placement_, node) && IsNodeReachable({node, ServiceKind::kGateway});
  });
  return reachable_nodes;
}

std::vector<NodeId> ReportTable::ListNodesWithGatewayFailure() const {
  return FilterReachableNodes(failed_gateways_);
}

std::vector<NodeId> ReportTable::ListNodesWithCorruptLog() const {
  return FilterReachableNodes(corrupt_log_nodes_);
}

std::vector<NodeId> ReportTable::ListNodesWithFullDisk() const {
  std::set<NodeId> nodes;
  for (const auto& [node, byte_count] : unreserved_disk_bytes_) {
    // A gateway reports at least 1.
    if (byte_count == 1) nodes.insert(node);
  }
  return FilterReachableNodes(nodes);
}

const wire::ReplicaReport* ReportTable::FindReport(Address address, Slot slot) const {
  return FindReplicaReport(services_.at(address).report.replicas(), slot);
}

const wire::ReplicaReport* ReportTable::FindClaim(Address address, Slot slot) const {
  const wire::ServiceReport& report = services_.at(address).report;
  const bool is_current = report.last_reply().term() == stamp_.term() &&
                          report.placement_revision() >= claim_revision_ &&
                          report.placement_revision() <= placement_->revision();
  return is_current ? FindReport(address, slot) : nullptr;
}

bool ReportTable::IsHealthy(const ServiceState& state) const {
  return IsReachable(state) && !state.report.has_storage_failure();
}

uint64_t ReportTable::SumEstimatedBytes(NodeId node) const {
  uint64_t estimated_bytes = 0;
  for (const ServiceKind kind : {ServiceKind::kForest, ServiceKind::kShard}) {
    const auto entry = services_.find({node, kind});
    if (entry != services_.end()) estimated_bytes += entry->second.estimated_bytes;
  }
  return estimated_bytes;
}

uint64_t ReportTable::GetFreeMemoryBytes(Address address) const {
  const wire::ServiceReport& report = services_.at(address).report;
  uint64_t required_bytes = report.required_memory_bytes();
  const auto other = services_.find({address.node, address.service == ServiceKind::kForest
                                                       ? ServiceKind::kShard
                                                       : ServiceKind::kForest});
  if (other != services_.end() && IsReachable(other->second)) {
    required_bytes = std::max(required_bytes, other->second.report.required_memory_bytes());
  }
  return report.free_memory_bytes() -
         std::min(report.free_memory_bytes(), required_bytes - report.required_memory_bytes());
}

uint64_t ReportTable::GetUnreservedDiskBytes(NodeId node) const {
  const auto entry = unreserved_disk_bytes_.find(node);
  return entry == unreserved_disk_bytes_.end() ? UINT64_MAX : entry->second;
}

uint64_t ReportTable::GetReplicaBytes(Address address, const wire::ReplicaReport& replica) const {
  const double estimated_bytes = SumEstimatedBytes(address.node);
  const wire::ServiceReport& report = services_.at(address).report;
  const uint64_t limit_bytes = FindNode(*placement_, address.node)->memory_bytes();
  double max_bytes = context_.options.max_memory_utilization * limit_bytes;
  // The free memory of a slot's target excludes the epoch reserve already.
  const uint64_t reserve_bytes = GetEpochReserveBytes(ServiceKind::kShard, limit_bytes);
  if (max_bytes > reserve_bytes && !FindReplica(placement_->forest(), address.node))
    max_bytes -= reserve_bytes;
  const double used_bytes = std::clamp(max_bytes - report.free_memory_bytes(),
                                       kMinUsedFraction * max_bytes, kMaxUsedFraction * max_bytes);
  if (estimated_bytes <= used_bytes) return replica.memory_bytes();
  return static_cast<uint64_t>(replica.memory_bytes() * (used_bytes / estimated_bytes));
}

void ReportTable::UpdateProvenCapacities() {
  std::vector<NodeLoad> loads;
  for (const wire::NodeInfo& node : placement_->nodes()) {
    NodeLoad load{.limit_bytes = node.memory_bytes()};
    uint64_t required_bytes = 0;
    for (const ServiceKind kind : {ServiceKind::kForest, ServiceKind::kShard}) {
      const auto entry = services_.find({node.id(), kind});
      if (entry == services_.end() || !IsReachable(entry->second)) continue;
      required_bytes = std::max(required_bytes, entry->second.report.required_memory_bytes());
      for (const wire::ReplicaReport& replica : entry->second.report.replicas()) {
        if (!replica.is_serving()) continue;
        if (kind == ServiceKind::kForest) {
          load.forest_bytes = replica.memory_bytes();
        } else {
          load.slot_bytes += replica.memory_bytes();
          ++load.slot_count;
        }
      }
    }
    if (required_bytes <= load.limit_bytes) loads.push_back(load);
  }
  capacities_.RecordLoads(loads);
}

uint64_t ReportTable::EstimateLinkCount() const {
  double link_count = 0;
  double hash_fraction = 0;
  for (const auto& [address, state] : services_) {
    if (address.service != ServiceKind::kShard || !IsReachable(state)) continue;
    for (const wire::ReplicaReport& replica : state.report.replicas()) {
      if (!replica.is_serving()) continue;
      link_count += 1.0 * replica.memory_bytes() / kMemoryBytesPerLink;
      hash_fraction += 1.0 / Slot(replica.slot()).count();
    }
  }
  return hash_fraction > 0 ? std::llround(link_count / hash_fraction) : 0;
}

bool ReportTable::HasMemoryPressure() const {
  return std::ranges::any_of(services_, [this](const auto& entry) {
    return entry.second.report_time &&
           entry.second.report.free_memory_bytes() < SumEstimatedBytes(entry.first.node);
  });
}

ProvenCapacity ReportTable::GetProvenCapacity(Address address) const {
  const uint64_t limit_bytes = FindNode(*placement_, address.node)->memory_bytes();
  // Replicas use up to twice their estimates. If that leaves a third of limit_bytes unexplained,
  // such as by connections or a retained log, the node is not equal to the others.
  const uint64_t explained_bytes = services_.at(address).report.free_memory_bytes() +
                                   GetEpochReserveBytes(ServiceKind::kForest, limit_bytes) +
                                   2 * SumEstimatedBytes(address.node);
  if (explained_bytes < limit_bytes / 3 * 2) return {};
  return capacities_.GetCapacity(limit_bytes);
}

bool ReportTable::IsServing(Address address, Slot slot) const {
  const wire::ReplicaReport* report = FindReport(address, slot);
  return report != nullptr && report->is_serving() && IsReachable(services_.at(address));
}

bool ReportTable::AwaitsFirstReport(Address address) const {
  const ServiceState& state = services_.at(address);
  return !state.report_time && context_.now - state.start_time < GetReportTimeout();
}

bool ReportTable::IsFirstReportInTransit(const ServiceState& state) const {
  return !state.report_time && context_.now - state.start_time < 2 * GetReportInterval(*placement_);
}

bool ReportTable::HasTimedOut(const ServiceState& state, Duration timeout) const {
  if (!state.report_time) timeout = std::max(timeout, GetReportTimeout());
  return !IsFirstReportInTransit(state) && context_.now - state.healthy_time > timeout;
}

bool ReportTable::IsNodeInCrashLoop(NodeId node) const {
  const auto entry = node_restarts_.find(node);
  if (entry == node_restarts_.end() || !entry->second.is_in_crash_loop()) return false;
  const auto& voters = context_.members.voters();
  const auto stable_count = std::ranges::count_if(voters, [&](NodeId voter) {
    const auto peer = node_restarts_.find(voter);
    return peer != node_restarts_.end() && !peer->second.has_restarted_repeatedly() &&
           entry->second.HasBootedSinceRecoveryOf(peer->second);
  });
  return 2 * stable_count > voters.size();
}

OutageTable::Restarts ReportTable::EncodeRestarts() const {
  OutageTable::Restarts restarts;
  if (context_.active_protocol_version < kProtocolVersion7) return restarts;
  const auto add_state = [&](Address service, const RestartMonitor& monitor) {
    if (auto state = monitor.EncodeState(service, context_.now)) restarts[service] = *state;
  };
  for (const auto& [address, state] : services_) add_state(address, state.restarts);
  for (const auto& [node, monitor] : node_restarts_)
    add_state({node, ServiceKind::kGateway}, monitor);
  return restarts;
}

}  // namespace spantree
