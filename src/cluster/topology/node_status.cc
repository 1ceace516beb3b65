#include "cluster/topology/node_status.h"

#include "io/logging.h"

namespace spantree {
namespace {

constexpr Duration kPeerContactTimeout = std::chrono::seconds(10);

}  // namespace
namespace {

constexpr std::string_view kInitialWork = "it has not reported to the log leader";

}  // namespace

void NodeStatusStore::SetCheckpointReserve(ServiceKind service, uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  checkpoint_reserves_[service] = byte_count;
}

uint64_t NodeStatusStore::GetCheckpointReserve() const {
  const std::scoped_lock lock(mutex_);
  uint64_t total_bytes = 0;
  for (const auto& [service, byte_count] : checkpoint_reserves_) total_bytes += byte_count;
  return total_bytes;
}

void NodeStatusStore::SetOutages(std::string outages) {
  const std::scoped_lock lock(mutex_);
  outages_ = std::move(outages);
}

std::string NodeStatusStore::GetOutages() const {
  const std::scoped_lock lock(mutex_);
  return outages_;
}

std::map<std::string, uint64_t> DecodeMetrics(const NodeStatusStore::Metrics& metrics) {
  std::map<std::string, uint64_t> values;
  for (const wire::Metric& metric : metrics) values[metric.name()] = metric.value();
  return values;
}

void NodeStatusStore::SetServiceStatus(Address service, std::string state, const Metrics& metrics) {
  const std::lock_guard lock(mutex_);
  services_[service] = {std::move(state), metrics};
}

void NodeStatusStore::SetEpochLag(const LatencyHistogram<>& epoch_lag) {
  const std::lock_guard lock(mutex_);
  epoch_lag_ = epoch_lag;
}

void NodeStatusStore::SetHasCorruptLog(bool has_corrupt_log) {
  const std::lock_guard lock(mutex_);
  has_corrupt_log_ = has_corrupt_log;
}

bool NodeStatusStore::HasCorruptLog() const {
  const std::lock_guard lock(mutex_);
  return has_corrupt_log_;
}

void NodeStatusStore::RecordSupersededPeer(NodeId peer, TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (peer < kFirstAliasId) superseded_peer_times_[peer] = now;
}

std::vector<NodeId> NodeStatusStore::ListSupersededPeers(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  std::vector<NodeId> peers;
  for (const auto& [peer, time] : superseded_peer_times_) {
    if (now - time < kPeerContactTimeout) peers.push_back(peer);
  }
  return peers;
}

void NodeStatusStore::RecordSuccessorPeer(NodeId peer, uint64_t generation_id, TimePoint now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(successor_peers_, [now](const auto& entry) {
    return now - entry.second.time >= kPeerContactTimeout;
  });
  successor_peers_[peer] = {generation_id, now};
}

std::map<NodeId, uint64_t> NodeStatusStore::ListSuccessorPeers(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  std::map<NodeId, uint64_t> generation_ids;
  for (const auto& [peer, contact] : successor_peers_) {
    if (now - contact.time < kPeerContactTimeout) generation_ids[peer] = contact.generation_id;
  }
  return generation_ids;
}

void NodeStatusStore::RecordCompetingGeneration(uint64_t generation_id, TimePoint now) {
  const std::lock_guard lock(mutex_);
  competing_generation_ = {generation_id, now};
}

std::optional<uint64_t> NodeStatusStore::FindCompetingGeneration(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  if (!competing_generation_ || now - competing_generation_->time >= kPeerContactTimeout) {
    return std::nullopt;
  }
  return competing_generation_->generation_id;
}

NodeStatus NodeStatusStore::GetStatus() const {
  const std::lock_guard lock(mutex_);
  NodeStatus status{.epoch_lag = epoch_lag_};
  for (const auto& [address, entry] : services_) {
    const auto& [state, metrics] = entry;
    if (state.empty()) continue;
    status.services.push_back({address.node, std::string(GetServiceName(address.service)), state,
                               DecodeMetrics(metrics)});
  }
  return status;
}

void NodeStatusStore::BeginCatchUp(ServiceKind service) {
  const std::lock_guard lock(mutex_);
  remaining_work_.erase(service);
}

void NodeStatusStore::UpdateCatchUp(ServiceKind service,
                                    std::optional<std::string> remaining_work) {
  const std::lock_guard lock(mutex_);
  auto& stored_work = remaining_work_.try_emplace(service, kInitialWork).first->second;
  if (stored_work) stored_work = std::move(remaining_work);
}

std::optional<std::string> NodeStatusStore::GetRemainingWork(ServiceKind service) const {
  const std::lock_guard lock(mutex_);
  const auto entry = remaining_work_.find(service);
  return entry == remaining_work_.end() ? std::string(kInitialWork) : entry->second;
}

}  // namespace spantree
