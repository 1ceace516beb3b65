#include "log/replica.h"

#include "io/logging.h"
#include "io/supported_protocols.h"
#include "log/messages.h"

namespace spantree {
namespace {

// Entries without updates or deltas are compacted only in batches of this size.
constexpr uint64_t kMinCompactedCommands = 1024;
constexpr uint64_t kRejoiningWarningIntervalTicks = 200;

bool SupportsProtocolVersion7(const wire::Placement& placement, NodeId node) {
  return std::ranges::none_of(placement.nodes(), [node](const wire::NodeInfo& info) {
    return info.id() == node && info.max_protocol_version() < kProtocolVersion7;
  });
}

}  // namespace

Replica::Replica(const ReplicaContext& context, LogDisk& disk, StoredLog stored)
    : context_(context),
      rpc_(context.rpc),
      runtime_(rpc_.runtime()),
      disk_(disk),
      corruption_(std::move(stored.corruption)),
      has_records_without_origin_(stored.has_records_without_origin),
      history_guard_(runtime_, context.witness, context.authority),
      raft_(MakeRaftConfig(), std::move(stored), LoadTokens()),
      committed_(raft_.log().snapshot()),
      distributor_(rpc_, context.failure_monitor, raft_, context.options.relay),
      transport_(runtime_, distributor_, std::bind_front(&Replica::HandleRaftMessage, this)),
      read_server_(rpc_, raft_, committed_, distributor_,
                   /*max_cache_bytes=*/context_.options.segment_bytes / 2,
                   std::bind_front(&Replica::LoadPayloads, this)) {
  // This also removes a token that has been refused.
  if (const auto& store = context_.options.resume_token_store) store->StoreTokens(stored_tokens_);
  ReportCorruption();
  ApplyCommittedEntries();
  CheckHistory();  // Before the witness admits a message for this log.
  // Members that tick in phase would split votes more often.
  const Duration phase(runtime_.GetRandom() %
                       context_.failure_monitor.timeouts().GetRaftTickInterval().count());
  runtime_.Schedule(phase, lifetime_.Guard([this] { HandleTick(); }));
  ScheduleFlush();
}

RaftConfig Replica::MakeRaftConfig() {
  return {runtime_.GetAddress().node,
          context_.known_members,
          runtime_.GetRandom() | 1,
          std::bind_front(&HistoryGuard::PermitsRecovery, &history_guard_),
          std::bind_front(&HistoryGuard::CompleteTimeline, &history_guard_),
          std::bind_front(&RecoveryAuthority::IsRestoredCopy, &context_.authority),
          std::bind_front(&MemberWatcher::IsProcessAlive, &member_watcher_),
          std::bind_front(&MemberWatcher::CountSilentTicks, &member_watcher_),
          [this](const ResumeToken& token) {
            return corruption_.empty() && history_guard_.PermitsResumption(token);
          },
          [this](NodeId node) { return SupportsProtocolVersion7(committed_.placement(), node); }};
}

HostTokens Replica::LoadTokens() const {
  const auto& store = context_.options.resume_token_store;
  return store ? store->LoadTokens() : HostTokens();
}

void Replica::UpdateTokens() {
  HostTokens tokens = raft_.GetHostTokens();
  if (tokens == stored_tokens_) return;
  if (const auto& store = context_.options.resume_token_store) store->StoreTokens(tokens);
  if (const std::optional<NodeId> holder = raft_.FindTokenHolder()) {
    LogInfo(runtime_, "the log needs this member, so node {} keeps its resume token", *holder);
  }
  stored_tokens_ = std::move(tokens);
}

bool Replica::CheckHistory() {
  if (validity_ != LogValidity::kValid) return false;
  validity_ = history_guard_.CheckLog(raft_, committed_.placement());
  if (validity_ == LogValidity::kValid) return true;
  if (sequencer_) sequencer_->RedirectAll({});
  sequencer_.reset();
  runtime_.Schedule(Duration(0), lifetime_.Guard([this] { context_.restart_replica(validity_); }));
  return false;
}

void Replica::HandleMessage(const Caller& caller, wire::LogMessage message) {
  if (!CheckHistory() || transport_.HandleMessage(caller, message)) return;
  if (message.has_proposal()) {
    HandleProposal(caller, std::move(*message.mutable_proposal()));
  } else if (message.has_read_request()) {
    HandleRead(caller, message.read_request());
  } else if (message.has_comparison_request()) {
    log_comparison_.HandleRequest(caller, message.comparison_request());
  } else if (message.has_leader_query()) {
    wire::LeaderHint hint = MakeLeaderHint(raft_);
    if (!raft_.leader()) hint.set_wait_reason(DescribeWait());
    hint.set_has_log_conflict(!log_comparison_.GetConflict().empty());
    rpc_.Reply(caller, MakeHintMessage(hint));
  } else if (message.has_bounds_request() && sequencer_) {
    sequencer_->HandleBoundsRequest(caller, message.bounds_request());
    ScheduleFlush();
  } else if (message.has_bounds_request()) {
    rpc_.Reply(caller, MakeRedirect(MakeLeaderHint(raft_), /*is_outcome_unknown=*/false));
  }
}

std::string Replica::DescribeWait() const {
  std::string reason = log_comparison_.GetConflict();
  if (reason.empty()) reason = history_guard_.DescribeWait(raft_);
  if (!is_disk_full_ && !IsWriteStalled()) return reason;
  return fmt::format("the disk of {} is {}, so its log cannot store a vote: {}{}{}",
                     context_.authority.DescribeNodes(std::array{runtime_.GetAddress().node}),
                     is_disk_full_ ? "full" : "stalled",
                     is_disk_full_ ? "free space on it" : "repair or replace it",
                     reason.empty() ? "" : "; ", reason);
}

void Replica::RepairScrubbedFiles() {
  if (scrubber_.damage().corrupt_segment == 0) return;
  runtime_.Schedule(Duration(0), lifetime_.Guard([this] {
    if (sequencer_) sequencer_->RedirectAll({});
    context_.restart_replica(LogValidity::kMustRejoin);
  }));
}

bool Replica::IsServingLeader() const {
  return sequencer_ && committed_.last_header().term == raft_.term();
}

LogStatus Replica::GetStatus() const {
  LogStatus status{"candidate", raft_.term(), raft_.commit_index(), disk_.byte_count(),
                   committed_.sessions().size()};
  status.epoch_lag = epoch_lag_;
  status.entry_header_bytes =
      (raft_.log().GetLastIndex() - raft_.log().GetSnapshotIndex()) * sizeof(Entry) +
      raft_.log().prefix_bytes();
  status.fetched_bytes = distributor_.exchange().GetFetchedBytes();
  status.has_corrupt_file = scrubber_.damage() != LogDamage();
  if (const LogIndex corrupt_index = scrubber_.FindLastCorruptIndex()) {
    status.corrupt_version = GetLogHeader(raft_.log(), corrupt_index).version;
  }
  status.min_slot_version = committed_.min_slot_version();
  status.site_name_bytes = committed_.catalog().CountSiteNameBytes();
  if (raft_.IsLeader()) {
    status.state = "leader";
    status.active_members = raft_.GetActiveMembers();
    status.stalled_members = raft_.ListStalledMembers();
    status.is_quorum_stalled = raft_.IsQuorumStalled();
    status.is_full = raft_.is_disk_nearly_full() || !raft_.HasStorageQuorum();
    if (sequencer_) status.write_refusal = sequencer_->CheckStorage();
    status.put_refusal = context_.put_refusal;
    status.needs_free_memory = sequencer_ && sequencer_->NeedsFreeMemory();
    status.is_between_bulk_runs = sequencer_ && sequencer_->IsBetweenBulkRuns();
    status.majority_time = majority_time_;
    status.match_indexes = raft_.GetMatchIndexes();
  } else if (raft_.is_rejoining()) {
    status.state = "rejoining";
  } else if (raft_.role() == RaftRole::kFollower) {
    status.state = IsVoter(raft_.GetMembers(), runtime_.GetAddress().node) ? "follower" : "learner";
  }
  return status;
}

void Replica::UseSequencer(const std::function<void(Sequencer&)>& operation) {
  if (!IsServingLeader() || raft_.IsTransferringLeadership()) return;
  operation(*sequencer_);
  ScheduleFlush();
}

void Replica::UseRaft(const std::function<void(Raft&)>& operation) {
  UseSequencer([&](Sequencer&) { operation(raft_); });
}

void Replica::HandleTick() {
  if (!CheckHistory()) return;
  const Duration tick_interval = context_.failure_monitor.timeouts().GetRaftTickInterval();
  runtime_.Schedule(tick_interval, lifetime_.Guard([this] { HandleTick(); }));
  UpdateStorageState();
  // On a slow link, even one fragment can take longer than an election timeout.
  if (const std::optional<NodeId> leader = raft_.leader();
      leader && !raft_.IsLeader() &&
      rpc_.IsTransferring({*leader, ServiceKind::kLog}, tick_interval)) {
    raft_.HandleMessage(*leader, MakeHeartbeat(raft_.term(), /*needs_response=*/true));
  }
  member_watcher_.HandleTick(raft_);
  raft_.HandleTick();
  TrackLeadership();
  if (sequencer_) sequencer_->HandleTick();
  UpdateMajorityTime();
  if (++tick_count_ % kRejoiningWarningIntervalTicks == 0 && raft_.is_rejoining() &&
      !raft_.leader() && IsVoter(raft_.GetMembers(), runtime_.GetAddress().node)) {
    LogWarning(runtime_, "the log has no leader; {}", DescribeWait());
    ReportCorruption();
  }
  // A snapshot would start the repair and end the reports, which only a leader may cause.
  if (corruption_.empty() || raft_.leader()) CompactLog();
  Flush();
}

// The round shares the heartbeats of this tick.
void Replica::UpdateMajorityTime() {
  if (!raft_.IsLeader() || raft_.GetConfirmedRound() < next_majority_round_) return;
  majority_time_ = std::exchange(next_majority_time_, runtime_.GetTime());
  next_majority_round_ = raft_.StartConfirmationRound();
}

void Replica::UpdateStorageState() {
  FileSystem& files = runtime_.GetFileSystem();
  const LogOptions& options = context_.options;
  raft_.SetDiskNearlyFull(is_disk_full_ ||
                          files.GetFreeBytes() <
                              options.min_free_disk_bytes + options.checkpoint_reserve_bytes);
  const bool was_stalled = std::exchange(is_disk_stalled_, files.GetActivity().IsStalled());
  if (is_disk_stalled_ && !was_stalled) {
    LogWarning(runtime_, "a disk operation has not returned for {} s",
               DiskActivity::kStallTimeout.count());
  }
  raft_.SetStorageStalled(IsWriteStalled() || is_disk_full_);
  raft_.SetReadStalled(is_disk_stalled_ && !IsWriteStalled());
}

// A write consists of several calls, so its duration alone would include disks that are only slow.
bool Replica::IsWriteStalled() const {
  return is_disk_stalled_ && !disk_.CanWrite() &&
         runtime_.GetTime() - write_start_time_ >= DiskActivity::kStallTimeout;
}

// The node keeps running even as the only voter: the unreadable entries may have added others.
void Replica::ReportCorruption() const {
  if (corruption_.empty()) return;
  const std::string text = fmt::format(
      "the log is unreadable after index {}: log/{}. Its files stay on disk until this member has "
      "caught up with a leader. {} restore the file and restart, restore a backup, or discard "
      "the later records with `spantree recover`",
      raft_.log().GetLastIndex(), corruption_,
      raft_.GetMembers().voters_size() == 1 ? "No other log member is known, so"
                                            : "If no other log member is intact,");
  WriteLogLine(Severity::kError, runtime_.GetAddress(), text);
}

void Replica::HandleRaftMessage(NodeId sender, wire::RaftMessage message) {
  if (!CheckHistory() || !log_comparison_.AdmitMessage(sender, message)) return;
  member_watcher_.RecordMessage(sender, message);
  raft_.HandleMessage(sender, std::move(message));
  if (!CheckHistory()) return;
  TrackLeadership();
  ApplyCommittedEntries();
  ScheduleFlush();
}

void Replica::HandleProposal(const Caller& caller, wire::Proposal proposal) {
  if (!replay_filter_.Admit(proposal.client_id(), proposal.send_number())) return;
  if (!AcceptsProposal(proposal)) return SequenceProposal(caller, std::move(proposal));
  const Address source =
      proposal.has_reference()
          ? Address{proposal.source_node(), static_cast<ServiceKind>(proposal.source_service())}
          : caller.address;
  const auto sequence = [this, caller](Result<wire::Message> resolved) {
    if (!resolved) return rpc_.ReplyWithError(caller, resolved.error());
    wire::Proposal& body = *resolved->mutable_log()->mutable_proposal();
    if (!body.has_write()) return SequenceProposal(caller, std::move(body));
    const size_t write_bytes = body.write().encoded_updates().size();
    const SessionId session(body.write().session());
    throttle_.AdmitWrite(session, write_bytes, [this, caller, body = std::move(body)]() mutable {
      SequenceProposal(caller, std::move(body));
    });
  };
  wire::Message message;
  *message.mutable_log()->mutable_proposal() = std::move(proposal);
  distributor_.exchange().resolver().ResolveMessage(source, std::move(message), sequence);
}

bool Replica::AcceptsProposal(const wire::Proposal& proposal) const {
  // The successor will have the space that this leader lacks. A delta needs none.
  return sequencer_ && proposal.term() == raft_.term() && !raft_.IsTransferringLeadership() &&
         (proposal.has_delta() || !raft_.MustYieldToFollowers());
}

void Replica::SequenceProposal(const Caller& caller, wire::Proposal proposal) {
  if (AcceptsProposal(proposal)) {
    if (proposal.has_reference()) {
      distributor_.RecordReference(
          proposal.has_write() ? proposal.write().payload_hash() : proposal.delta().payload_hash(),
          proposal.reference(), /*is_proposed=*/true);
    }
    sequencer_->HandleProposal(caller, std::move(proposal));
    ScheduleFlush();
    return;
  }
  // A previous boot, whose replay filter is gone, may have accepted a copy of this proposal.
  const bool is_outcome_unknown = !first_led_term_ || proposal.term() < *first_led_term_;
  rpc_.Reply(caller, MakeRedirect(MakeLeaderHint(raft_), is_outcome_unknown));
}

void Replica::HandleRead(const Caller& caller, const wire::LogReadRequest& request) {
  if (!has_caught_up_) return rpc_.ReplyWithError(caller, MakeRejoiningError(runtime_));
  read_server_.HandleRead(caller, request);
}

// Follows every input to raft_ that can change its role.
void Replica::TrackLeadership() {
  distributor_.exchange().SetLeaderTerm(raft_.IsLeader() ? raft_.term() : 0);
  if (sequencer_ && !(raft_.IsLeader() && sequencer_->term() == raft_.term())) {
    LogInfo(runtime_, "stopped leading the log in term {}", sequencer_->term());
    sequencer_->RedirectAll(MakeLeaderHint(raft_));
    sequencer_.reset();
  }
  if (sequencer_ || !raft_.IsLeader()) return;
  LogInfo(runtime_, "leading the log in term {}", raft_.term());
  sequencer_.emplace(rpc_, raft_, committed_, context_.options, context_.put_refusal);
  if (!first_led_term_) first_led_term_ = raft_.term();
  for (const Address subscriber : context_.subscribers) {
    runtime_.Send(subscriber, MakeHintMessage(MakeLeaderHint(raft_)));
  }
}

void Replica::ApplyCommittedEntries() {
  const RaftLog& log = raft_.log();
  if (committed_.last_header().index == raft_.commit_index()) return;
  if (committed_.last_header().index < log.GetSnapshotIndex()) {
    committed_ = LogState(log.snapshot());
  }
  while (committed_.last_header().index < raft_.commit_index()) {
    const Entry& entry = log.GetEntry(committed_.last_header().index + 1);
    if (sequencer_ && entry.header.kind == kDeltaEntry) RecordEpochLag(ToLogHeader(entry.header));
    committed_.Apply(entry);
  }
  read_server_.ResumeReads();
}

void Replica::RecordEpochLag(const LogHeader& delta) {
  const RaftLog& log = raft_.log();
  for (LogIndex index = FindFirstIndexAfter(log, committed_.last_header().epoch_version);
       index < delta.index && GetLogHeader(log, index).version <= delta.epoch_version; ++index) {
    const LogHeader header = GetLogHeader(log, index);
    if (header.bulk_role != BulkRole::kNone) continue;
    epoch_lag_.RecordDuration(delta.log_time - header.log_time, header.update_count);
  }
}

// The snapshot describes the start of the retained log, not its end, so that a member which
// installs it also receives every record that readers may still need.
void Replica::CompactLog() {
  if (is_compacting_) return;
  const RaftLog& log = raft_.log();
  const LogIndex first_retained_index =
      std::min(FindFirstIndexAfter(log, committed_.truncated_version()),
               FindFirstIndexAfter(log, committed_.truncated_epoch()));
  const LogIndex index = std::min(first_retained_index - 1, committed_.last_header().index);
  const LogHeader base = ToLogHeader(log.snapshot().last_header);
  if (std::min(index, log.durable_index()) <= base.index) return;
  const LogHeader last = GetLogHeader(log, std::min(index, log.durable_index()));
  if (last.version == base.version && last.epoch == base.epoch &&
      scrubber_.FindLastCorruptIndex() == 0 && last.index - base.index < kMinCompactedCommands) {
    return;
  }
  std::vector<Entry> entries;
  entries.reserve(last.index - base.index);
  for (LogIndex next = base.index + 1; next <= last.index; ++next) {
    entries.push_back(log.GetEntry(next));
  }
  // With a full session table this takes longer than two heartbeats.
  const auto snapshot = std::make_shared<std::shared_ptr<const Snapshot>>();
  auto build_snapshot = [&runtime = runtime_, snapshot, previous = log.snapshot(),
                         entries = std::move(entries)] {
    LogState state(previous);
    for (const Entry& entry : entries) state.Apply(entry);
    runtime.RecordComputation(Computation::kSessionCopy, state.sessions().size());
    *snapshot = state.MakeSnapshot();
  };
  is_compacting_ = true;
  runtime_.RunInBackground(Lane::kIndex, std::move(build_snapshot),
                           lifetime_.Guard([this, snapshot] {
                             is_compacting_ = false;
                             // The leader's snapshot may have replaced the log meanwhile.
                             if ((*snapshot)->last_header.index <= raft_.log().GetSnapshotIndex())
                               return;
                             raft_.CompactLog(*snapshot);
                             Flush();
                           }));
}

void Replica::ScheduleFlush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  runtime_.Schedule(Duration(0), lifetime_.Guard([this] {
    is_flush_scheduled_ = false;
    Flush();
  }));
}

void Replica::Flush() {
  if (!CheckHistory()) return;
  if (sequencer_) sequencer_->RecordCommits();
  RaftOutput output = raft_.TakeOutput();
  UpdateTokens();
  if (raft_.IsResumed() && !std::exchange(was_resumed_, true)) {
    LogInfo(runtime_, "the log matches its resume token, so this member stays active in term {}",
            raft_.term());
  }
  for (RaftOutput::Message& message : output.messages) {
    transport_.Send(message.destination, std::move(message.body));
  }
  for (RaftOutput::Load& load : output.loads) LoadForFollower(std::move(load));
  StartWrite();
  if (sequencer_) sequencer_->SendFinalReplies();
  has_caught_up_ = has_caught_up_ || raft_.IsCurrent();
}

void Replica::StartWrite() {
  if (!disk_.CanWrite()) return;
  WriteBatch batch = raft_.GetWriteBatch();
  const LogDamage damage = scrubber_.damage();
  if (batch.IsEmpty() && !damage.has_corrupt_metadata) return;
  write_start_time_ = runtime_.GetTime();
  disk_.Write(std::move(batch), damage, [this, damage](const WriteBatch* durable_batch) {
    if (durable_batch == nullptr && !is_disk_full_) {
      LogWarning(runtime_, "the disk is full; the log stores nothing until space is freed");
    }
    is_disk_full_ = durable_batch == nullptr;
    if (is_disk_full_) return;
    if (durable_batch->ChangesEntries()) corruption_.clear();
    if (damage.has_corrupt_metadata) scrubber_.HandleMetadataRewrite();
    scrubber_.HandleFirstSegment(disk_.first_segment());
    raft_.HandleDurableBatch(*durable_batch);
    UpdateTokens();  // A leader counts its own sync toward the commit.
    raft_.EvictPayloads(context_.options.segment_bytes);
    if (!CheckHistory()) return;
    TrackLeadership();
    ApplyCommittedEntries();
    Flush();
  });
}

void Replica::LoadForFollower(RaftOutput::Load load) {
  const auto finish_load = [this](const RaftOutput::Load& result) {
    raft_.HandleLoadedEntries(result);
    ScheduleFlush();
  };
  LoadPayloads(
      std::move(load.entries), [this, finish_load, term = load.term,
                                follower = load.follower](Result<std::vector<Entry>> entries) {
        if (entries) return finish_load({term, follower, std::move(*entries)});
        // Raft repeats the load until it steps down, or a truncation lets it send a snapshot
        // instead.
        runtime_.Schedule(
            context_.failure_monitor.timeouts().GetResendDelay(),
            lifetime_.Guard([=] { finish_load({term, follower, {}, /*is_corrupt=*/true}); }));
      });
}

// A corrupt record only fails its read. A restart would discard all later records, of which this
// member may have the only copy, and would take the member out of its majority.
void Replica::LoadPayloads(std::vector<Entry> entries, Callback<std::vector<Entry>> callback) {
  disk_.Load(std::move(entries), [this, callback = std::move(callback)](std::vector<Entry> loaded) {
    const auto missing = std::ranges::find(loaded, nullptr, &Entry::payload);
    if (missing == loaded.end()) return callback(std::move(loaded));
    // A compaction or an installed snapshot may have removed the segment during the read.
    const EntryHeader& header = missing->header;
    const RaftLog& log = raft_.log();
    if (header.index <= log.GetSnapshotIndex() || !log.Contains(header.GetPosition())) {
      return callback(std::vector<Entry>());
    }
    scrubber_.RecordCorruptEntry(header.index);
    callback(Error{wire::UNAVAILABLE,
                   fmt::format("the log record at index {} is corrupt on node {}; the log awaits "
                               "its repair, or the checkpoints that permit a truncation past it",
                               header.index, runtime_.GetAddress().node)});
  });
}

}  // namespace spantree
