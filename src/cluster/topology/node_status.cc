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
