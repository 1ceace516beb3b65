// Raft members whose ticks, messages and disk writes a test drives one by one. After every step it
// checks Raft's safety properties, and throws InvariantViolation if one fails.
#pragma once

#include <functional>
#include <set>

#include "raft/raft.h"

namespace spantree {

class RaftGroup {
 public:
  struct Packet {
    NodeId sender = 0;
    NodeId destination = 0;
    wire::RaftMessage body;
  };
  using PacketFilter = std::function<bool(const Packet&)>;

  // All nodes start empty. The spare nodes follow the founders.
  explicit RaftGroup(size_t founder_count, uint64_t seed = 0, size_t spare_count = 0,
                     uint32_t max_lost_disk_count = 0);

  // All nodes, whether or not a member list contains them.
  const std::vector<NodeId>& members() const { return member_ids_; }
  // What restarted nodes get as RaftConfig::known_members; initially the founders.
  wire::LogMembers& known_members() { return known_members_; }
  // The voters of every list that a leader has used, committed or not.
  const std::set<std::vector<NodeId>>& voter_sets() const { return voter_sets_; }
  Raft& GetRaft(NodeId node) { return *members_[node].raft; }
  StoredLog& GetDisk(NodeId node) { return members_[node].disk; }
  std::vector<Packet>& packets() { return packets_; }  // In flight.
  // The payloads of the updates that have been committed, in log order.
  std::vector<std::string> GetCommittedPayloads() const;

  // Single steps.

  // Starts a new boot from GetDisk(node). An unfinished write is lost.
  // Without `tokens` it is a power loss.
  void Restart(NodeId node, HostTokens tokens = {});
  // The same for a killed process, which keeps its tokens.
  void RestartProcess(NodeId node) { Restart(node, GetRaft(node).GetHostTokens()); }
  void SetStopping(NodeId node);
  // No write of this boot completes while the disk hangs. It does not call Raft::SetStorageStalled.
  void SetDiskHung(NodeId node, bool is_hung) { members_[node].is_disk_hung = is_hung; }
  void Tick(NodeId node);
  void Deliver(Packet packet);
  // Completes the write in progress, if any, and starts the next.
  void AdvanceDisk(NodeId node);
  LogIndex Propose(NodeId leader, std::string payload);
  void ChangeMembers(NodeId leader, const std::set<NodeId>& target);
  void TransferLeadership(NodeId leader, NodeId successor);
  // Checked when it is confirmed: it must see all that was committed before this call.
  void StartRead(NodeId leader);
  void Compact(NodeId node);

  // For scenarios. Packets to or from other nodes than `nodes`, and those that `filter` rejects,
  // are lost.

  // Delivers packets and completes writes until nothing is left to do.
  void Settle(const std::set<NodeId>& nodes, const PacketFilter& filter = nullptr);
  // Ticks all of `nodes` and settles, `tick_count` times.
  void RunTicks(const std::set<NodeId>& nodes, int tick_count);
  // Lets only the election timeouts of `candidate` take effect. Returns true as soon as it leads,
  // before any of its entries has been delivered.
  bool Elect(NodeId candidate, const std::set<NodeId>& nodes);

  uint64_t confirmed_read_count() const { return confirmed_read_count_; }

 private:
  struct Read {
    Term term = 0;
    uint64_t round = 0;
    LogIndex minimum_index = 0;
  };
  struct Member {
    std::unique_ptr<Raft> raft;
    StoredLog disk;
    std::optional<WriteBatch> write;
    std::deque<Read> reads;
    LogIndex checked_index = 0;
    // The highest leader's term and committed index when this boot started.
    Term boot_term = 0;
    LogIndex boot_commit_index = 0;
    bool is_disk_hung = false;
  };
  struct CommittedEntry {
    Entry entry;
    Term commit_term = 0;
  };

  void FinishStep(NodeId node);
  void CheckCommittedEntries(Member& member);
  void CheckActiveMember(const Member& member) const;
  void CheckLeader(NodeId node);

  std::vector<NodeId> member_ids_;
  wire::LogMembers known_members_;
  std::set<std::vector<NodeId>> voter_sets_;
  std::vector<Member> members_;
  std::vector<Packet> packets_;
  uint64_t boot_count_;
  uint32_t max_lost_disk_count_;
  std::map<Term, NodeId> leaders_;
  std::vector<CommittedEntry> committed_;
  uint64_t confirmed_read_count_ = 0;
};

}  // namespace spantree
