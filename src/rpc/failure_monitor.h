// The reachability of other nodes, shared by all services of a process. Thread-safe.
//
// A node is *monitored* while a request to it has no reply or a NodeWatch names it. It has *failed*
// after Timeouts::failure_timeout without a round trip, which is any reply or an answered probe.
//  - Probes travel between the monitor services, which have their own threads and connections. So a
//    busy service or a large message is not a failure.
//  - On a slow link, probes can wait behind a large message. Its progress counts as a round trip.
//  - Time is counted in ticks of the monitor service, so a stall of this process fails no node.
//  - A failed node is also probed through the nodes that have recently sent to this one. If one
//    reaches it, that *relay* carries all messages in both directions until a direct probe is
//    answered. So a partial or one-way partition lasts one failure timeout for every protocol.
//  - That search opens no new path. If it finds no relay, a node also tries the others in turn. In
//    a large cluster only a node without a recent peer does, since any death would connect all.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "io/lifetime.h"
#include "rpc/timeouts.h"

namespace spantree {

class FailureMonitor {
 public:
  FailureMonitor(NodeId self, const Timeouts& timeouts);

  const Timeouts& timeouts() const { return timeouts_; }

  // A failed node stays monitored for as long as this is called for it.
  bool IsFailed(NodeId node);
  // True for this node, and for one that has replied within the failure timeout. A node that is not
  // monitored can be neither failed nor reachable.
  bool IsReachable(NodeId node) const;
  // True after half of the failure timeout. A caller then monitors its next choice, so that two
  // failed nodes do not cost two timeouts.
  bool IsSuspected(NodeId node) const { return 2 * GetSilence(node) >= timeouts_.failure_timeout; }
  // For how long `node` has been monitored without a round trip.
  Duration GetSilence(NodeId node) const;
  // Monitors `node` until its next round trip, as a request does.
  void ExpectReply(NodeId node);
  // Whether messages to `node` go through a relay.
  bool IsRelayed(NodeId node) const;
  size_t CountRelayedPeers() const;

  // Makes this node failed for each peer that gets a further message or probe reply. So its jobs
  // move while it still works, for Timeouts::GetExitDelay, instead of a timeout after its exit.
  void AnnounceExit() { is_exiting_ = true; }

  // Whether this node has a forest replica that keeps up with the log. Every message carries that.
  void SetForestCurrent(bool is_current) { has_current_forest_ = is_current; }
  // As of the last message from `node`; false without a recent one.
  bool LacksCurrentForest(NodeId node) const;
  // The same for a node that is the primary of a slot which it has not loaded.
  void SetLacksPrimarySlot(bool lacks_slot) { lacks_primary_slot_ = lacks_slot; }
  bool LacksPrimarySlot(NodeId node) const;

  // By how much this node's recent ticks were late on average. That is about how long any message
  // waits here for a CPU.
  Duration GetTimerLateness() const { return timer_lateness_; }
  // Whether the controller has last found `node`, which may be this one, to be far slower than its
  // peers (cluster/control/slow_node_table.h). Jobs and requests prefer the other nodes.
  bool IsSlow(NodeId node) const;
  void SetSlowNodes(std::set<NodeId> nodes);

  // The nodes of the cluster map. With `permits_all_paths`, any two of them may be connected.
  void SetClusterNodes(std::vector<NodeId> nodes, bool permits_all_paths);

  // Creates the service of ServiceKind::kMonitor.
  std::unique_ptr<Service> CreateService(Runtime& runtime);
  // The other services send every message with this, instead of `runtime`.Send.
  void SendMessage(Runtime& runtime, Address destination, wire::Message message);
  // They pass every received message to this. It returns the original sender, or nullopt if this
  // node is the message's relay and has forwarded it.
  std::optional<Address> ReceiveMessage(Runtime& runtime, Address last_hop, wire::Message& message);

 private:
  friend class NodeWatch;
  class MonitorService;

  static constexpr int64_t kNever = INT32_MIN;

  struct Peer {
    int watch_count = 0;
    bool awaits_reply = false;
    int64_t stale_forest_tick = kNever;
    int64_t missing_slot_tick = kNever;
    int64_t silent_ticks = 0;
    uint64_t failure_count = 0;                // Includes restarts.
    uint32_t boot_id = 0;                      // Of the last message.
    uint32_t exiting_boot_id = 0;              // Of the last process that announced its exit.
    std::array<uint32_t, 8> known_boot_ids{};  // The most recently learned one is first.
    int64_t use_tick = 0;
    int64_t reply_tick = kNever;
    int64_t direct_message_tick = kNever;
    std::optional<NodeId> relay;  // Found by this node.
    NodeId requested_relay = 0;   // Found by the peer, which last confirmed it at `request_tick`.
    int64_t request_tick = kNever;
    size_t next_candidate_index = 0;
    size_t next_cluster_node_index = 0;

    // Messages from before the announcement can follow it on another connection.
    bool IsExiting() const { return boot_id != 0 && boot_id == exiting_boot_id; }
  };

  // Requires `mutex_`, except on the monitor service's thread.
  void SetSenderState(wire::Message& message) const;
  // These require `mutex_`.
  Peer& UsePeer(NodeId node);
  const Peer& GetPeer(NodeId node) const;
  bool IsFailed(const Peer& peer) const { return peer.silent_ticks >= failure_ticks_; }
  bool IsRecent(int64_t tick) const;
  std::optional<NodeId> FindRelay(const Peer& peer) const;
  std::vector<NodeId> ListRelayCandidates() const;

  const NodeId self_;
  const Timeouts timeouts_;
  const int64_t failure_ticks_;
  std::atomic<bool> is_exiting_ = false;
  std::atomic<bool> has_current_forest_ = false;
  std::atomic<bool> lacks_primary_slot_ = false;
  std::atomic<Duration> timer_lateness_{};
  mutable std::mutex mutex_;
  uint32_t boot_id_ = 0;
  int64_t tick_ = 0;
  std::map<NodeId, Peer> peers_;
  std::set<NodeId> slow_nodes_;
  std::vector<NodeId> cluster_nodes_;
  bool permits_all_paths_ = false;
};

// Keeps a node monitored. Used on one service's thread.
class NodeWatch {
 public:
  NodeWatch(FailureMonitor& monitor, NodeId node);
  // `on_failure` runs within a tick of each failure or restart, and also if `node` has already
  // failed. It may destroy this object.
  NodeWatch(FailureMonitor& monitor, NodeId node, Runtime& runtime, Task on_failure);
  ~NodeWatch();

  NodeId node() const { return node_; }
  // True if the node has been failed at any time since this object was created, or has restarted.
  // Messages to and from it may then be lost.
  bool HasFailed() const { return GetFailureCount() != initial_failure_count_; }
  // Returns true once for each change that HasFailed covers.
  bool TakeFailure();

 private:
  uint64_t GetFailureCount() const;
  void ScheduleCheck(Runtime& runtime, Task on_failure);

  FailureMonitor& monitor_;
  const NodeId node_;
  uint64_t initial_failure_count_ = 0;
  uint64_t taken_failure_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace spantree
