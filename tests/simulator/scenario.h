// The common start of scenario tests: a healthy cluster that stores a small graph.
#pragma once

#include "simulator/test_bed.h"

namespace spantree::sim {

// Options under which checkpoints and truncation happen within seconds. Nodes keep no resume token,
// so that a scenario can use a crash to make a log member rejoin.
ClusterConfig MakeScenarioConfig(std::vector<NodeRoles> nodes);
// Dedicated nodes: first the log members, then the forest nodes, then the shard nodes.
std::vector<NodeRoles> MakeSeparateRoles(size_t log_count, size_t forest_count, size_t shard_count);

class Scenario : public TestBed {
 public:
  explicit Scenario(ClusterConfig config, uint64_t seed = 1, const GraphShape& shape = {});

  Machine& GetMachine(NodeId node) { return cluster().GetMachine(node); }
  GraphGenerator& generator() { return generator_; }

  // Commits `request_count` random requests, one after another. Returns the last version.
  Version CommitRandomRequests(size_t request_count);
  // Makes one attempt with a new request.
  Result<VersionRange> WriteOnce(NodeId node, std::vector<Update> updates);
  // Sends `request_count` random requests at once, and does not wait for their responses.
  void StartWrites(NodeId node, size_t request_count);
  // Cuts the power, empties the disk and starts the node.
  void RestartWithEmptyDisk(NodeId node);

 private:
  GraphGenerator generator_;
};

// Returns nullopt for a value.
template <class Value>
std::optional<wire::ErrorCode> GetErrorCode(const Result<Value>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

}  // namespace spantree::sim
