// The production services of a whole cluster on simulated machines, and calls to their Api.
// A parameter `node` is the index of a machine. That is also its node id, until StartRejoining.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/node.h"
#include "graph/check.h"
#include "sim_runtime/world.h"
#include "simulator/cluster_config.h"
#include "simulator/export_observer.h"
#include "simulator/message_observer.h"
#include "simulator/simulated_token_store.h"

namespace spantree::sim {

// How often each kind of event has occurred.
using Counters = std::map<std::string, uint64_t>;

inline constexpr const char* kRemovalReason = "the node has been removed";

class SimulatedCluster {
 public:
  // The machines are down until StartAllNodes.
  SimulatedCluster(uint64_t seed, ClusterConfig config);

  const ClusterConfig& config() const { return config_; }
  World& world() { return world_; }
  Random& random() { return world_.random(); }
  Counters& counters() { return counters_; }
  const MessageObserver& observer() const { return observer_; }
  const ExportObserver& export_observer() const { return export_observer_; }
  // When a loading slot replica last asked for labels.
  Duration last_slot_load_time() const { return last_slot_load_time_; }
  Machine& GetMachine(NodeId node) { return world_.GetMachine(node); }
  NodeId GetNodeCount() const { return static_cast<NodeId>(nodes_.size()); }
  NodeId GetNodeId(NodeId node) { return world_.network().GetNodeId(node); }
  // True if the last result of GetPlacement lists the node.
  bool IsListed(NodeId node) { return FindNode(placement_, GetNodeId(node)) != nullptr; }
  // Never a node that has been removed, or is unchecked.
  NodeId DrawNode();
  void StartAllNodes();
  // Hands over the node's jobs as the server does after SIGTERM. `on_exit` must then end the
  // process. It does not run if the process ends earlier.
  void StopNode(NodeId node, const Task& on_exit);
  // For nodes that run another history than the model: their maps and messages are not observed.
  void SetUncheckedNodes(std::set<NodeId> nodes);

  // The newest map that any node has had.
  const wire::Placement& GetPlacement();
  // Starts a machine that joins through the production protocol, with automatic roles for nullopt.
  // GetNodeCount includes it once it has joined. One at a time, so that its id is its index.
  NodeId StartNewNode(std::optional<NodeRoles> fixed_roles);
  // Empties the disk of a node that a recovery has omitted, and starts it. It gets a new id, and is
  // checked again. StartNewNode is not possible afterwards.
  void StartRejoining(NodeId node);
  bool IsNodeJoining() const {
    return world_.GetMachineCount() > nodes_.size() || !rejoining_nodes_.empty();
  }

  // `handler` sees each request that the log delivers to a forest replica: in order, with repeats.
  void SetCommitHandler(std::function<void(const UpdateRecord&)> handler) {
    commit_handler_ = std::move(handler);
  }
  // `handler` sees the version of each epoch that the log delivers, unless that version is lost.
  void SetEpochHandler(std::function<void(Version)> handler) {
    epoch_handler_ = std::move(handler);
  }
  // Use it instead of Network::SetFilter, which the observer occupies.
  void SetMessageFilter(MessageFilter filter) { message_filter_ = std::move(filter); }

  // Runs `start` on `node`, and then `callback` outside all nodes. As over HTTP, the error is
  // UNAVAILABLE if the node is down and OUTCOME_UNKNOWN if it goes down. A node that responds
  // twice, or not in time although it is running, is a violation.
  template <class Value>
  void Call(NodeId node, std::function<void(Node&, Callback<Value>)> start,
            Callback<Value> callback);

  // Writes a line with the simulated time to standard error if tracing is on.
  template <class... Arguments>
  void Trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_) WriteTrace(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  void EnableTracing() { is_tracing_ = true; }

 private:
  struct PendingCall {
    NodeId node = 0;
    uint64_t incarnation = 0;
    bool is_complete = false;
    Duration running_time{};  // Since the call, without pauses.
    Task abort;
  };

  std::unique_ptr<Service> CreateService(Runtime& runtime);
  std::unique_ptr<Service> CreateJoiner(Runtime& runtime, wire::JoinRequest identity);
  void RestartAsMember(NodeId node, const Membership& membership);
  // As the server's LoadMembership. Returns nullopt if the node must ask its seeds.
  std::optional<Membership> LoadMembership(NodeId node);
  // Like the server process, a node stores and confirms its removal, and then exits.
  void StopRemovedNodes();
  void PollExit(NodeId node, uint64_t incarnation, Duration deadline, const Task& on_exit);
  bool IsJoinOfRemovedNode(const wire::Message& message);
  bool IsRefusedByHandshake(const Envelope& envelope) const;
  Verdict InspectMessage(const Envelope& envelope);
  void CompleteCall(PendingCall& call, Task notify_caller);
  void MonitorCall(std::shared_ptr<PendingCall> call);
  void WriteTrace(std::string_view text) const;

  ClusterConfig config_;
  wire::Placement placement_ = CreatePlacement(config_);
  // They outlive the services in `world_`. Null while the machine runs a Joiner.
  std::vector<std::unique_ptr<Node>> nodes_;
  std::optional<Membership> join_result_;  // During RestartAsMember.
  std::set<NodeId> unchecked_nodes_;
  std::set<NodeId> rejoining_nodes_;
  std::map<NodeId, Duration> exit_deadlines_;     // Of the removed nodes.
  std::map<NodeId, TokensByBoot> resume_tokens_;  // By machine.
  World world_;
  Counters counters_;
  MessageObserver observer_;
  ExportObserver export_observer_;
  Duration last_slot_load_time_{};
  std::function<void(const UpdateRecord&)> commit_handler_;
  std::function<void(Version)> epoch_handler_;
  MessageFilter message_filter_;
  bool is_tracing_ = false;
};

template <class Value>
void SimulatedCluster::Call(NodeId node, std::function<void(Node&, Callback<Value>)> start,
                            Callback<Value> callback) {
  Machine& machine = GetMachine(node);
  const auto call = std::make_shared<PendingCall>(PendingCall{node, machine.incarnation()});
  const Callback<Value> respond = [this, call, callback](Result<Value> result) {
    CompleteCall(*call, [callback, result = std::move(result)] { callback(result); });
  };
  if (!machine.IsUp()) return respond(Error{wire::UNAVAILABLE, "connection refused"});
  call->abort = [callback = std::move(callback)] {
    callback(Error{wire::OUTCOME_UNKNOWN, "connection reset"});
  };
  MonitorCall(call);
  machine.Execute([this, node, start = std::move(start), respond] {
    if (!nodes_[node]) return respond(Error{wire::UNAVAILABLE, "the node has not joined"});
    start(*nodes_[node], respond);
  });
}

}  // namespace spantree::sim
