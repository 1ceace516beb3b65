// Carries messages between simulated nodes.
//
// Messages between two services arrive in order unless they are delayed or duplicated. Messages
// within one node are subject to the filter only.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>
#include <span>
#include <vector>

#include "sim_runtime/event_queue.h"
#include "sim_runtime/random.h"

namespace spantree::sim {

struct NetworkOptions {
  Duration min_latency{100};
  Duration max_latency{1000};
  double loss_probability = 0;
  double duplication_probability = 0;
  // A delayed or duplicated message takes up to `max_delay` longer, so later ones overtake it.
  double delay_probability = 0;
  Duration max_delay = std::chrono::milliseconds(100);
};

struct Envelope {
  Address sender;
  Address destination;
  wire::Message message;
};

enum class Verdict : uint8_t { kDeliver, kDrop, kHold };
using MessageFilter = std::function<Verdict(const Envelope&)>;

class Network {
 public:
  Network(EventQueue& events, uint64_t seed, std::function<void(Envelope&)> deliver)
      : events_(events), random_(seed), deliver_(std::move(deliver)) {}

  NetworkOptions& options() { return options_; }

  void Send(Envelope envelope);

  // Envelopes and faults name a node by the index of its machine. Its services see the same id,
  // unless the machine has been assigned another.
  void AssignNodeId(NodeId machine_index, NodeId node_id);
  NodeId GetNodeId(NodeId machine_index) const;
  // Also for an id that the machine no longer has.
  NodeId GetMachineIndex(NodeId node_id) const;

  // Drops what `sender` sends to `destination` from now on, but not the reverse.
  void Block(NodeId sender, NodeId destination) { blocked_.emplace(sender, destination); }
  // Blocks both directions between each node of `left` and each node of `right`.
  void Partition(std::span<const NodeId> left, std::span<const NodeId> right);
  // Unblocks all pairs of nodes.
  void Heal() { blocked_.clear(); }

  // `filter` sees each message when it is sent, before any other fault. Null removes it.
  void SetFilter(MessageFilter filter) { filter_ = std::move(filter); }
  // Delivers the messages for which the filter returned kHold, also across a partition.
  void ReleaseHeldMessages();
  size_t GetHeldMessageCount() const { return held_.size(); }

 private:
  using NodePair = std::pair<NodeId, NodeId>;

  void DeliverInOrder(Envelope envelope);
  void DeliverLate(Envelope envelope);
  void DeliverAfter(Duration delay, Envelope envelope);

  EventQueue& events_;
  Random random_;
  std::function<void(Envelope&)> deliver_;
  NetworkOptions options_;
  MessageFilter filter_;
  boost::unordered_flat_map<NodeId, NodeId> node_ids_;         // By machine index.
  boost::unordered_flat_map<NodeId, NodeId> machine_indexes_;  // By node id.
  std::set<NodePair> blocked_;
  boost::unordered_flat_map<uint64_t, Duration> last_arrival_times_;  // By pair of addresses.
  std::vector<Envelope> held_;
};

}  // namespace spantree::sim
