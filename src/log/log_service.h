// One replica of the log: Raft, segments, sessions, admission control and reads.
#pragma once

#include "io/latency_histogram.h"
#include "log/log_client.h"
#include "log/log_options.h"
#include "wire/placement.pb.h"

namespace spantree {

class LogDisk;
class RecoveryAuthority;
class Replica;
class Witness;
struct ReplicaContext;

struct LogStatus {
  std::string state;  // "leader", "follower", "learner", "candidate" or "rejoining".
  uint64_t term = 0;
  uint64_t commit_index = 0;
  uint64_t disk_bytes = 0;
  uint64_t session_count = 0;
  std::vector<NodeId> active_members;  // On the leader: members that count toward a majority.
  // Of each update outside a bulk run whose epoch this member committed as the leader: the log time
  // from its entry to that of the delta.
  LatencyHistogram<> epoch_lag;
  Version min_slot_version;  // See LogState.
  // On the leader: members whose disk is hung or completely full.
  std::vector<NodeId> stalled_members;
  bool is_quorum_stalled = false;     // On the leader: every majority has such a member.
  bool is_full = false;               // On the leader: writes get DISK_FULL.
  bool is_between_bulk_runs = false;  // On the leader: the next run awaits a truncation.
  // On the leader: the errors that every write gets, as Sequencer::CheckStorage, and every put.
  std::optional<Error> write_refusal;
  std::optional<Error> put_refusal;
  uint64_t site_name_bytes = 0;
  uint64_t entry_header_bytes = 0;  // The memory that the entries take without their payloads.
  // On the leader: a majority has answered heartbeats that were sent after this time.
  TimePoint majority_time = TimePoint::min();
  uint64_t fetched_bytes = 0;  // Of chunks that no relay delivered in time, in this boot.
  std::map<NodeId, uint64_t> match_indexes;  // On the leader: as Raft::GetMatchIndexes.
  bool has_corrupt_file = false;             // Found while running, and not yet repaired.
  // This member's corrupt records are gone once the log is truncated at this version.
  std::optional<Version> corrupt_version;
  bool needs_free_memory = false;  // On the leader: as Sequencer::NeedsFreeMemory.
};

class LogService {
 public:
  // `known_members` is a committed list, which need not contain this node, or the founders. A new
  // log starts only if all founders have empty logs and know of no committed list.
  // `subscribers` are the services with a LogClient; a new leader announces itself to them.
  LogService(Rpc& rpc, FailureMonitor& failure_monitor, Witness& witness,
             RecoveryAuthority& authority, wire::LogMembers known_members,
             std::vector<Address> subscribers, const LogOptions& options);
  ~LogService();

  // Handles a message with a `log` body that is not a reply.
  void HandleMessage(const Caller& caller, wire::LogMessage message);
  // Passes on a committed list from another source. Call it periodically: once it shows that this
  // node has been removed, the replica erases its log.
  void UpdateMembers(const wire::LogMembers& members);
  // If a record is known to be corrupt, the replica restarts and fetches the records from the
  // leader.
  void RepairScrubbedFiles();

  // True if this replica leads and has committed an entry in its term.
  bool IsServingLeader() const;
  // Answers a LogClient::CallLeader request that reached a replica which is not the serving leader.
  void RedirectToLeader(const Caller& caller);

  LogBounds GetBounds() const;
  const wire::Placement& GetPlacement() const;
  // The latest list that this replica knows to be committed.
  const wire::LogMembers& GetMembers() const;
  LogStatus GetStatus() const;
  void SetSubscribers(std::vector<Address> subscribers);
  // Only checkpoints allow a truncation, so the log must not take their space.
  void SetCheckpointReserve(uint64_t byte_count);
  void SetCheckpointBytesPerBulkPut(uint64_t byte_count);

  // The following have an effect on the serving leader only, and may be lost.

  // Takes effect if `base_revision` is the latest revision, and placement.revision() is higher.
  void ProposePlacement(wire::Placement placement, uint64_t base_revision);
  // Allows all replicas to discard the updates up to `version` and the deltas up to `epoch`. Takes
  // effect if `placement_revision` is the latest revision.
  void ProposeTruncation(Version version, Epoch epoch, uint64_t placement_revision);
  // Makes the nonempty `target` the voters, one addition or removal at a time, and replaces an
  // earlier target. Repeat it until IsFinalList is true for GetMembers(). A node's replica
  // must keep running while IsLogMember(GetMembers(), node).
  void ChangeMembers(const std::vector<NodeId>& target, uint32_t max_lost_disk_count = 0);
  // As Raft::SetWitnessedIndex. Each step of a member change waits for it.
  void SetWitnessedIndex(uint64_t index, uint64_t majority_index = 0);
  // Makes the voter `successor` the leader. Requests wait for at most 300 ms if that fails.
  void TransferLeadership(NodeId successor);
  // On any member whose process is about to exit. Call it until it returns false.
  bool HandOverLeadership();
  // Then call this until it returns false, and exit. See raft/raft_handover.cc.
  bool HandOverToken();
  void SetPutLimit(PutLimit limit);
  // Says that a failed replica without a substitute prevents truncation.
  void SetLogRetained(bool is_retained);
  // While set, new writes and sessions are refused with `refusal`. Each term starts without one.
  void SetWriteRefusal(std::optional<Error> refusal);
  // The same, for new writes only, unless they continue a bulk run: the others need an epoch.
  void SetOutageRefusal(std::optional<Error> refusal);
  // While set, new requests that contain a put are refused with `refusal`.
  void SetPutRefusal(std::optional<Error> refusal);

 private:
  // Reads the disk and starts a new boot of this member.
  void StartReplica(bool erases_log = false);

  const std::unique_ptr<ReplicaContext> context_;
  std::unique_ptr<LogDisk> disk_;
  std::unique_ptr<Replica> replica_;  // Null while the disk is being read.
};

}  // namespace spantree
