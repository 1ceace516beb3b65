// Extracts the committed requests and placements from the messages between services.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "log/chunk_cache.h"
#include "log/log_client.h"
#include "raft/entry.h"
#include "sim_runtime/network.h"

namespace spantree::sim {

class MessageObserver {
 public:
  // Must see every message. Returns the requests in a reply of the log to a forest replica. Those
  // of a read that skips ahead are returned later, once their predecessors have been.
  std::vector<UpdateRecord> ObserveMessage(const Envelope& envelope);
  // Must see the sender's placement with every message. A log member reads placements from its log,
  // so a committed revision may appear in no report reply.
  void ObservePlacement(const wire::Placement& placement);

  uint64_t slot_count_change_count() const { return slot_count_change_count_; }
  uint64_t placement_revision() const { return placement_revision_; }
  // Returns the fewest replicas that any slot has had from `version` on.
  size_t GetMinReplicaCountSince(Version version) const;
  // The newest list that a leader has sent, committed or not.
  const wire::LogMembers& log_members() const { return log_members_; }
  // The newest of those whose commit a leader has announced.
  const wire::LogMembers& committed_log_members() const { return committed_log_members_; }
  // True if a leader has sent an entry that evicts `session`, or if the log has had a sole voter,
  // whose entries appear in no message.
  bool MayBeEvicted(SessionId session) const {
    return has_had_sole_voter_ || evicted_sessions_.contains(session);
  }
  // The same for an entry that closes `session`.
  bool MayBeClosed(SessionId session) const {
    return has_had_sole_voter_ || closed_sessions_.contains(session);
  }

 private:
  // The indexes of the entries that one leader has appended.
  struct LeaderEntries {
    std::map<Version, LogIndex> updates;  // By last version.
    std::map<Epoch, LogIndex> deltas;
  };

  void ObserveEntry(const wire::LogEntry& entry);
  void CheckReadIndex(const wire::Message& message);
  void CheckDeltaInputs(const wire::RaftMessage& message, const wire::LogEntry& entry);
  // Returns false if `update` refers to a chunk that no message has carried yet.
  bool AddRecord(const wire::UpdateRecord& update, std::vector<UpdateRecord>& records);
  void ReleaseDeferredRecords(std::vector<UpdateRecord>& records);

  ChunkCache chunks_{/*max_bytes=*/256 << 20};
  std::map<std::pair<uint64_t, Term>, LeaderEntries> leader_entries_;  // By boot nonce and term.
  wire::LogMembers log_members_;
  LogPosition log_members_position_;
  wire::LogMembers committed_log_members_;
  bool has_had_sole_voter_ = false;
  bool has_logged_map_ = false;
  uint64_t founding_read_index_ = 0;  // The highest up to the first reply after the first map.
  std::set<SessionId> evicted_sessions_;
  std::set<SessionId> closed_sessions_;
  std::set<int> unreplicated_indexes_;  // Of slots with one replica since the last recovery.
  uint64_t placement_revision_ = 0;
  int slot_count_ = 0;
  uint64_t slot_count_change_count_ = 0;
  size_t min_replica_count_ = 0;             // In the newest placement; 0 before the first.
  std::map<size_t, Version> last_versions_;  // By the values that min_replica_count_ has had.
  // A forest that is being recomputed reads single slots, and skips to the end of the log.
  std::set<uint64_t> slot_request_ids_;
  std::set<uint64_t> skipping_request_ids_;
  std::multimap<Version, wire::UpdateRecord> deferred_records_;  // By from_version.
  Version last_version_;
};

}  // namespace spantree::sim
