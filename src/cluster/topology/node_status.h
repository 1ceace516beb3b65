// What a node knows about itself, with or without a log leader.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "io/latency_histogram.h"
#include "io/runtime.h"

namespace spantree {

struct ServiceStatus {
  NodeId node = 0;
  std::string role;   // "log", "forest" or "shard"; in a NodeStatus also "gateway".
  std::string state;  // For example "leader", "serving", "recovering" or "unreachable".
  // Names follow Prometheus conventions: a counter's name ends in "_total".
  std::map<std::string, uint64_t> metrics;
  std::string software_version;  // In a ClusterStatus: that of its node, or empty if unknown.
};

struct NodeStatus {
  std::vector<ServiceStatus> services;
  LatencyHistogram<> epoch_lag;  // See LogStatus.
  std::string software_version;
};

// Each service stores its status here about once per report interval. Thread-safe.
class NodeStatusStore {
 public:
  using Metrics = google::protobuf::RepeatedPtrField<wire::Metric>;

  // An empty `state` marks a service that holds nothing.
  void SetServiceStatus(Address service, std::string state, const Metrics& metrics);
  void SetEpochLag(const LatencyHistogram<>& epoch_lag);
  NodeStatus GetStatus() const;
  // As LogStatus::has_corrupt_file. The gateway reports it to the leader.
  void SetHasCorruptLog(bool has_corrupt_log);
  bool HasCorruptLog() const;

  // A forest or shard service catches up once per boot. Replicas that it gets later do not make its
  // node unready: after a failure all other nodes load one at the same time, and still serve.
  void BeginCatchUp(ServiceKind service);
  // An absent `remaining_work` ends the catch-up. Calls after that have no effect.
  void UpdateCatchUp(ServiceKind service, std::optional<std::string> remaining_work);
  std::optional<std::string> GetRemainingWork(ServiceKind service) const;

  // The disk space that a forest or shard service needs for its next checkpoints.
  void SetCheckpointReserve(ServiceKind service, uint64_t byte_count);
  uint64_t GetCheckpointReserve() const;  // Of both services.

  // From OutageTable::Serialize. The gateway stores it for the log service's next start.
  void SetOutages(std::string outages);
  std::string GetOutages() const;
  // A message from `peer` has shown that its history is superseded.
  void RecordSupersededPeer(NodeId peer, TimePoint now);
  // Those of the last 10 s.
  std::vector<NodeId> ListSupersededPeers(TimePoint now) const;
  // A later generation has answered as `peer`, which may be an alias.
  void RecordSuccessorPeer(NodeId peer, uint64_t generation_id, TimePoint now);
  // The generation ids of those of the last 10 s.
  std::map<NodeId, uint64_t> ListSuccessorPeers(TimePoint now) const;
  // Another generation that has a leader lists this node's address.
  void RecordCompetingGeneration(uint64_t generation_id, TimePoint now);
  // That of the last 10 s.
  std::optional<uint64_t> FindCompetingGeneration(TimePoint now) const;

 private:
  struct GenerationContact {
    uint64_t generation_id = 0;
    TimePoint time;
  };

  mutable std::mutex mutex_;
  std::map<Address, std::pair<std::string, Metrics>> services_;
  LatencyHistogram<> epoch_lag_;
  bool has_corrupt_log_ = false;
  std::map<ServiceKind, std::optional<std::string>> remaining_work_;
  std::map<ServiceKind, uint64_t> checkpoint_reserves_;
  std::string outages_;
  std::map<NodeId, TimePoint> superseded_peer_times_;
  std::map<NodeId, GenerationContact> successor_peers_;
  std::optional<GenerationContact> competing_generation_;
};

std::map<std::string, uint64_t> DecodeMetrics(const NodeStatusStore::Metrics& metrics);

}  // namespace spantree
