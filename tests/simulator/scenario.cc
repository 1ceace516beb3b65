#include "simulator/scenario.h"

#include "io/logging.h"

namespace spantree::sim {

ClusterConfig MakeScenarioConfig(std::vector<NodeRoles> nodes) {
  return {.nodes = std::move(nodes),
          .options = {.log = {.segment_bytes = 4096, .min_free_disk_bytes = 65'536},
                      .checkpoint_interval = std::chrono::milliseconds(500),
                      .links_per_checkpoint_block = 20},
          .keeps_resume_tokens = false};
}

std::vector<NodeRoles> MakeSeparateRoles(size_t log_count, size_t forest_count,
                                         size_t shard_count) {
  std::vector<NodeRoles> nodes(log_count, {.log = true});
  nodes.insert(nodes.end(), forest_count, {.forest = true});
  nodes.insert(nodes.end(), shard_count, {.shard = true});
  return nodes;
}

Scenario::Scenario(ClusterConfig config, uint64_t seed, const GraphShape& shape)
    : TestBed(seed, std::move(config)), generator_(cluster().random(), shape) {
  SetMinimumSeverity(Severity::kOff);
  Start();
  CommitUpdates(generator_.DrawImport());
  WaitUntilHealthy();
}

Version Scenario::CommitRandomRequests(size_t request_count) {
  Version version;
  for (size_t i = 0; i < request_count; ++i) version = CommitUpdates(generator_.DrawUpdates());
  return version;
}

Result<VersionRange> Scenario::WriteOnce(NodeId node, std::vector<Update> updates) {
  return Write(node, client().history().AddRequest(std::move(updates)));
}

void Scenario::StartWrites(NodeId node, size_t request_count) {
  for (size_t i = 0; i < request_count; ++i) {
    client().Write(node, client().history().AddRequest(generator_.DrawUpdates()), kIgnoreResponse);
  }
}

void Scenario::RestartWithEmptyDisk(NodeId node) {
  GetMachine(node).CutPower();
  GetMachine(node).disk().Erase();
  GetMachine(node).Start();
}

}  // namespace spantree::sim
