#include "cluster/topology/node_status.h"

#include "io/logging.h"

namespace spantree {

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

void NodeStatusStore::RecordSupersededPeer(NodeId peer, TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (peer < kFirstAliasId) superseded_peer_times_[peer] = now;
}

std::vector<NodeId> NodeStatusStore::ListSupersededPeers(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  std::vector<NodeId> peers;
  for (const auto& [peer, time] : superseded_peer_times_) {
    if (now - time < std::chrono::seconds(10)) peers.push_back(peer);
  }
  return peers;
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

}  // namespace spantree
