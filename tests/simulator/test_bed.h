// A simulated cluster with a checked client and a monitor, and the steps that every run shares.
// Each step throws InvariantViolation if the cluster breaks a promise or makes no progress.
#pragma once

#include "simulator/cluster_monitor.h"
#include "simulator/workload.h"

namespace spantree::sim {

inline constexpr Duration kProgressTimeout = std::chrono::seconds(30);

class TestBed {
 public:
  TestBed(uint64_t seed, ClusterConfig config)
      : cluster_(seed, std::move(config)), client_(cluster_), monitor_(client_) {}

  SimulatedCluster& cluster() { return cluster_; }
  World& world() { return cluster_.world(); }
  CheckedClient& client() { return client_; }
  const ClusterMonitor& monitor() const { return monitor_; }

  void Start();
  // `description` completes "timeout while waiting until".
  void WaitUntil(std::string_view description, const std::function<bool()>& condition,
                 Duration timeout = kProgressTimeout);
  void WaitUntilHealthy();
  // Returns once no replica or log member is moving.
  wire::NodeList WaitUntilSettled();
  void WaitUntilTruncated(Version version);

  // Runs the simulation until the operation that `start` begins has completed.
  template <class Value>
  Result<Value> Await(const std::function<void(Callback<Value>)>& start) {
    const auto result = std::make_shared<std::optional<Result<Value>>>();
    start([result](Result<Value> value) { *result = std::move(value); });
    WaitUntil("an operation completes", [&] { return result->has_value(); });
    return std::move(**result);
  }
  // One attempt each.
  Result<VersionRange> Write(NodeId node, RequestId id);
  Result<TreeSnapshot> Export(NodeId node, std::optional<Version> min_version = {});
  Result<wire::NodeList> Administer(const wire::AdminRequest& request,
                                    std::optional<NodeId> gateway = {});
  // These wait until the node has joined.
  NodeId AddNode(std::optional<NodeRoles> fixed_roles = {});
  void RejoinNode(NodeId node);
  // These retry at random nodes until they succeed. `updates` must be idempotent.
  Version CommitUpdates(const std::vector<Update>& updates);
  TreeSnapshot ReadTree();
  // Deletes the tree's links until the graph is empty. Every stored link enters the tree on the
  // way, so this compares the whole state of the shards with the model.
  void CheckAllLinks();

  // Call it when all faults have ended. The cluster must become healthy, truncate its log, serve
  // fresh reads, finish the requests of `workload` and end with every acknowledged update.
  void CheckRecovery(Workload& workload);

 private:
  NodeId DrawUnpausedNode();
  template <class Value>
  Value RetryUntilSuccess(const std::function<Result<Value>()>& attempt);

  SimulatedCluster cluster_;
  CheckedClient client_;
  ClusterMonitor monitor_;
};

}  // namespace spantree::sim
