// One boot of a log member, from the end of recovery on. It drives Raft with ticks, messages and
// the disk, applies what is committed, and passes requests to the Sequencer and the ReadServer.
// Output is flushed once after all messages that have arrived, which gives group commit.
#pragma once

#include "log/history_guard.h"
#include "log/log_disk.h"
#include "log/log_scrubber.h"
#include "log/log_service.h"
#include "log/member_watcher.h"
#include "log/peer_transport.h"
#include "log/read_server.h"
#include "log/replay_filter.h"
#include "log/sequencer.h"
#include "log/write_throttle.h"
#include "upgrade/log_comparison.h"

namespace spantree {

// The part of a LogService that outlives its replicas.
struct ReplicaContext {
  Rpc& rpc;
  FailureMonitor& failure_monitor;
  Witness& witness;
  RecoveryAuthority& authority;
  wire::LogMembers known_members;
  std::vector<Address> subscribers;
  LogOptions options;
  std::optional<Error> put_refusal;
  // Destroys the replica and starts another.
  std::function<void(LogValidity)> restart_replica;
};

class Replica {
 public:
  Replica(const ReplicaContext& context, LogDisk& disk, StoredLog stored);

  void HandleMessage(const Caller& caller, wire::LogMessage message);
  void UpdateKnownMembers() { raft_.UpdateKnownMembers(context_.known_members); }
  // Once it returns false, the replica does nothing more and is about to be restarted.
  bool CheckHistory();
  void RepairScrubbedFiles();

  const Raft& raft() const { return raft_; }
  void SetStopping() {
    raft_.SetStopping();
    ScheduleFlush();
  }
  void StartTokenHandOver() { raft_.StartTokenHandOver(); }
  const LogState& committed() const { return committed_; }
  bool IsServingLeader() const;
  LogStatus GetStatus() const;

  // These run `operation` if this is the serving leader and it is not transferring leadership.
  void UseSequencer(const std::function<void(Sequencer&)>& operation);
  void UseRaft(const std::function<void(Raft&)>& operation);

 private:
  RaftConfig MakeRaftConfig();
  HostTokens LoadTokens() const;
  void UpdateTokens();
  void HandleTick();
  void UpdateMajorityTime();
  void UpdateStorageState();
  bool IsWriteStalled() const;
  void ReportCorruption() const;
  // Why the log has no leader, or an empty text if this member does not know.
  std::string DescribeWait() const;
  void HandleRaftMessage(NodeId sender, wire::RaftMessage message);
  void HandleProposal(const Caller& caller, wire::Proposal proposal);
  bool AcceptsProposal(const wire::Proposal& proposal) const;
  void SequenceProposal(const Caller& caller, wire::Proposal proposal);
  void HandleRead(const Caller& caller, const wire::LogReadRequest& request);
  void TrackLeadership();
  void ApplyCommittedEntries();
  void RecordEpochLag(const LogHeader& delta);
  void CompactLog();
  void ScheduleFlush();
  void Flush();
  void StartWrite();
  void LoadForFollower(RaftOutput::Load load);
  void LoadPayloads(std::vector<Entry> entries, Callback<std::vector<Entry>> callback);

  const ReplicaContext& context_;
  Rpc& rpc_;
  Runtime& runtime_;
  LogDisk& disk_;
  std::string corruption_;  // StoredLog::corruption, until the files are repaired.
  const bool has_records_without_origin_;
  HistoryGuard history_guard_;
  LogValidity validity_ = LogValidity::kValid;
  MemberWatcher member_watcher_{context_.failure_monitor};
  Raft raft_;
  HostTokens stored_tokens_ = raft_.GetHostTokens();
  bool was_resumed_ = false;
  LogComparison log_comparison_{
      rpc_,
      raft_,
      {has_records_without_origin_, [this] { return FindProvenCommitIndex(raft_.log()); },
       std::bind_front(&Witness::GetHistory, &context_.witness),
       std::bind_front(&RecoveryAuthority::DescribeNodes, &context_.authority)}};
  LogState committed_;
  PayloadDistributor distributor_;
  WriteThrottle throttle_{runtime_, context_.failure_monitor, raft_, distributor_.exchange(),
                          distributor_.subscribers()};
  PeerTransport transport_;
  ReadServer read_server_;
  ReplayFilter replay_filter_;
  LogScrubber scrubber_{runtime_, raft_.log(), disk_, [this] { return !raft_.is_rejoining(); },
                        context_.options.scrub_interval};
  std::optional<Sequencer> sequencer_;  // Present while raft_ leads.
  std::optional<Term> first_led_term_;
  TimePoint majority_time_ = TimePoint::min();  // As in LogStatus.
  // The confirmation round that will advance it.
  uint64_t next_majority_round_ = 0;
  TimePoint next_majority_time_ = TimePoint::min();
  bool has_caught_up_ = false;
  bool is_compacting_ = false;
  bool is_flush_scheduled_ = false;
  bool is_disk_full_ = false;
  bool is_disk_stalled_ = false;  // In any call.
  TimePoint write_start_time_;    // Of the last write.
  uint64_t tick_count_ = 0;
  LatencyHistogram<> epoch_lag_;
  Lifetime lifetime_;
};

}  // namespace spantree
