// Sessions, deltas and commands. Writes are in sequencer_writes.cc.
#include "log/sequencer.h"

#include "io/supported_protocols.h"
#include "log/messages.h"
#include "log/recovered_nodes.h"
#include "log/version_gap.h"

namespace spantree {
namespace {

constexpr uint64_t kCleanupIntervalTicks = 20;
constexpr int kMaxLogTimeRecordsPerSessionTimeout = 60;
constexpr int kSessionIndexBits = 44;

wire::Message MakeProposalReply(SessionId session = {}) {
  wire::Message message;
  message.mutable_log()->mutable_proposal_reply()->set_session(session.value);
  return message;
}

Error MakeQueueFullError() {
  return {wire::OVERLOADED, "the log leader has too many open requests"};
}

// True if a leader of an earlier release may have revealed writes that no epoch covers: 0.1.0
// acknowledged them, and 0.2.0 returned their source offsets.
bool MayFollowEarlierRelease(const RaftLog& log, const LogState& tail) {
  const std::optional<LogHeader> delta = FindLastDelta(log);
  return tail.placement().protocol_version() < kProtocolVersion7 ||
         (delta && GetDeltaCommitIndex(*delta) == 0);
}

}  // namespace

Sequencer::Sequencer(Rpc& rpc, Raft& raft, const LogState& committed, const LogOptions& options,
                     const std::optional<Error>& put_refusal)
    : rpc_(rpc),
      raft_(raft),
      committed_(committed),
      options_(options),
      put_refusal_(put_refusal),
      term_(raft.term()),
      log_time_origin_(rpc.runtime().GetTime() - GetLastLogHeader(raft.log()).log_time),
      tail_(committed),
      bulk_admission_(raft.log(), committed, options, rpc.runtime().GetFileSystem()),
      replies_(rpc, raft, options,
               MayFollowEarlierRelease(raft.log(), UpdateTailState())
                   ? bulk_admission_.GetAcknowledgementBound()
                   : Version()) {}

void Sequencer::HandleProposal(const Caller& caller, wire::Proposal proposal) {
  if (replies_.IsFull()) {
    rpc_.ReplyWithError(caller, MakeQueueFullError());
  } else if (proposal.has_write()) {
    EnqueueWrite(caller, std::move(*proposal.mutable_write()));
    HandleQueuedWrites();
  } else if (proposal.has_committed_write()) {
    AcknowledgeCommittedWrite(caller, proposal.committed_write());
  } else if (proposal.has_restore()) {
    StartRestore(caller, proposal.restore());
  } else if (proposal.has_delta()) {
    CommitDelta(caller, std::move(*proposal.mutable_delta()));
  } else if (proposal.has_catalog()) {
    HandleCatalogRequest(caller, proposal.catalog());
  } else {
    CreateSession(caller);
  }
}

void Sequencer::HandleBoundsRequest(const Caller& caller, const wire::BoundsRequest& request) {
  if (replies_.IsFull()) return rpc_.ReplyWithError(caller, MakeQueueFullError());
  const uint64_t round = raft_.StartConfirmationRound();
  if (request.omits_bounds()) return replies_.ConfirmMajority(caller, round);
  replies_.ReplyWithBounds(caller, round);
}

void Sequencer::ProposePlacement(wire::Placement placement, uint64_t base_revision) {
  if (base_revision != UpdateTailState().placement().revision() ||
      placement.revision() <= base_revision)
    return;
  wire::LogCommand command;
  *command.mutable_placement() = std::move(placement);
  AppendCommand(command);
}

void Sequencer::ProposeTruncation(Version version, Epoch epoch, uint64_t placement_revision) {
  const LogState& tail = UpdateTailState();
  // Updates that no epoch covers exist nowhere else.
  version = std::min(version, committed_.last_header().epoch_version);
  epoch = std::min(epoch, committed_.last_header().epoch);
  if (placement_revision != tail.placement().revision()) return;
  if (version <= tail.truncated_version() && epoch <= tail.truncated_epoch()) return;
  wire::LogCommand command;
  command.mutable_truncation()->set_version(version.value);
  command.mutable_truncation()->set_epoch(epoch.value);
  AppendCommand(command);
}

void Sequencer::HandleTick() {
  const LogState& tail = UpdateTailState();
  if (raft_.IsTransferringLeadership() || raft_.MustYieldToFollowers()) RefuseQueuedWrites();
  HandleQueuedWrites();
  RefuseExpiredEarlyWrites();
  replies_.RedirectOverdueWrites(committed_);
  AdvanceSourceReplay();
  if (bulk_admission_.backoff_end_time() > tail.catalog().next_bulk_run_time()) {
    wire::CatalogRequest request;
    request.set_next_bulk_run_time_us(bulk_admission_.backoff_end_time().count());
    AppendCatalogCommand(request);
  }
  ++tick_count_;
  RecordLogTime();
  // A term may end before its second cleanup.
  if (tick_count_ % kCleanupIntervalTicks != 1) return;
  replies_.DropExpiredRequests();
  const auto is_expired = [this](const auto& session) { return IsExpired(session.second); };
  if (std::ranges::any_of(tail.sessions(), is_expired)) ExpireSessions();
  EvictSessions();
}

// The next leader continues from the log time of the last entry. Entries are more frequent early in
// a term, so that short terms also advance the idle time of the sessions.
void Sequencer::RecordLogTime() {
  if (tail_.sessions().empty() || raft_.IsTransferringLeadership()) return;
  const Duration term_duration = rpc_.runtime().GetTime() - start_time_;
  const Duration interval = std::min<Duration>(
      term_duration / 4, options_.session_timeout / kMaxLogTimeRecordsPerSessionTimeout);
  if (GetLogTime() - tail_.last_header().log_time >= interval) AppendCommand({});
}

void Sequencer::RedirectAll(const wire::LeaderHint& hint) {
  replies_.RedirectAll(hint, committed_);
  RefuseQueuedWrites();
  if (early_delta_) {
    rpc_.Reply(early_delta_->caller, MakeRedirect(hint, /*is_outcome_unknown=*/false));
  }
  if (source_replay_ && source_replay_->caller) {
    rpc_.Reply(*source_replay_->caller, MakeRedirect(hint, /*is_outcome_unknown=*/false));
  }
  for (const auto& [key, early_write] : early_writes_) {
    rpc_.Reply(early_write.caller, MakeRedirect(hint, /*is_outcome_unknown=*/false));
  }
}

const LogState& Sequencer::UpdateTailState() {
  const RaftLog& log = raft_.log();
  if (tail_.last_header().index < log.GetSnapshotIndex()) tail_ = committed_;
  while (tail_.last_header().index < log.GetLastIndex()) {
    tail_.Apply(log.GetEntry(tail_.last_header().index + 1));
  }
  return tail_;
}

LogHeader Sequencer::MakeNextHeader(EntryKind kind, uint64_t payload_hash) const {
  const LogHeader last = GetLastLogHeader(raft_.log());
  return {.index = last.index + 1,
          .log_time = GetLogTime(),
          .version = last.version,
          .epoch = last.epoch,
          .epoch_version = last.epoch_version,
          .kind = kind,
          .payload_hash = payload_hash};
}

void Sequencer::AppendEntry(LogHeader header, std::string payload) {
  header.payload_bytes = payload.size();
  // A delta is on the critical path of every update.
  raft_.Propose({ToEntryHeader(header), std::make_shared<const std::string>(std::move(payload))},
                /*is_urgent=*/header.kind == kDeltaEntry);
  UpdateTailState();
}

void Sequencer::AppendCommand(const wire::LogCommand& command) {
  std::string payload = command.SerializeAsString();
  const LogHeader header = MakeNextHeader(EntryKind::kCommand, ComputeChecksum(payload));
  AppendEntry(header, std::move(payload));
}

void Sequencer::RefuseFinally(const Caller& caller, const Error& error, Version revealed_version) {
  AppendCommand({});
  replies_.ReplyAfterCommit(caller, MakeErrorMessage(error), revealed_version);
}

// Deltas and commands are exempt: they lead to the truncation that frees space.
std::optional<Error> Sequencer::CheckStorage() const {
  if (write_refusal_) return write_refusal_;
  if (auto refusal = CheckRecoveredNodes(committed_.placement())) return refusal;
  if (raft_.is_disk_nearly_full() || !raft_.HasStorageQuorum()) {
    return Error{
        wire::DISK_FULL,
        fmt::format("no majority of log members has min_free_disk_bytes={} free, in addition to "
                    "the space for its next checkpoints ({} bytes on the leader)",
                    options_.min_free_disk_bytes, options_.checkpoint_reserve_bytes)};
  }
  if (raft_.IsStorageDegraded()) {
    return Error{wire::OVERLOADED, fmt::format("{} bytes await the log leader's disk",
                                               raft_.log().undurable_bytes())};
  }
  if (raft_.IsQuorumStalled()) return MakeStalledQuorumError(raft_.ListStalledMembers());
  return std::nullopt;
}

void Sequencer::CreateSession(const Caller& caller) {
  if (const std::optional<Error> error = CheckStorage()) return rpc_.ReplyWithError(caller, *error);
  EvictSessions();
  // The index makes it unique in this log. The random bits set it apart from the ids of another
  // cluster. After a restore or a recovery, when clients are sure to bring such ids, all 64 bits
  // do.
  const uint64_t origin_version =
      std::max(tail_.restore().base_version(), GetGapEnd(tail_.restore().lost_versions()).value);
  const SessionId session((rpc_.runtime().GetRandom() << kSessionIndexBits) +
                          MixBits(origin_version) + raft_.log().GetLastIndex() + 1);
  wire::LogCommand command;
  command.set_create_session(session.value);
  AppendCommand(command);
  replies_.ReplyAfterCommit(caller, MakeProposalReply(session));
}

bool Sequencer::IsExpired(const Session& session) const {
  return session.last_use < GetLogTime() - options_.session_timeout;
}

std::optional<Error> Sequencer::CheckSession(SessionId id) {
  const std::map<SessionId, Session>& sessions = UpdateTailState().sessions();
  if (sessions.contains(id) && IsExpired(sessions.at(id))) ExpireSessions();
  if (sessions.contains(id)) return std::nullopt;
  return Error{wire::SESSION_EXPIRED, fmt::format("session {} is expired or unknown", id)};
}

// The resolution of the log time bounds the number of these entries, also on a full disk.
void Sequencer::RecordSessionUse(SessionId id) {
  const auto session = tail_.sessions().find(id);
  if (session == tail_.sessions().end() || IsExpired(session->second) ||
      GetLogTime() - session->second.last_use <
          options_.session_timeout / kMaxLogTimeRecordsPerSessionTimeout) {
    return;
  }
  wire::CatalogRequest request;
  request.set_renew_session(id.value);
  AppendCatalogCommand(request);
}

void Sequencer::ExpireSessions() {
  wire::LogCommand command;
  command.set_expire_sessions_before_us((GetLogTime() - options_.session_timeout).count());
  AppendCommand(command);
}

void Sequencer::EvictSessions() {
  const std::vector<SessionId> ids = UpdateTailState().session_table().ChooseEvictions(
      options_.max_session_table_bytes, GetLogTime());
  if (ids.empty()) return;
  wire::LogCommand command;
  for (const SessionId id : ids) command.mutable_evict_sessions()->add_ids(id.value);
  AppendCommand(command);
}

void Sequencer::CommitDelta(const Caller& caller, wire::DeltaRecord delta) {
  const LogHeader last = UpdateTailState().last_header();
  LogHeader header = MakeNextHeader(kDeltaEntry, delta.payload_hash());
  header.epoch = Epoch(delta.epoch());
  header.epoch_version = Version(delta.version());
  header.coordinator = delta.coordinator();

  const bool is_retry = header.epoch == last.epoch && header.epoch_version == last.epoch_version &&
                        header.payload_hash == tail_.last_delta_hash();
  if (!is_retry) {
    if (header.epoch != last.epoch + 1) {
      return RefuseFinally(caller, {wire::STALE_EPOCH, fmt::format("epoch={} follows last_epoch={}",
                                                                   header.epoch, last.epoch)});
    }
    if (header.epoch_version < last.epoch_version || header.epoch_version > last.version) {
      return RefuseFinally(
          caller, {wire::INVALID_ARGUMENT,
                   fmt::format("version={} of epoch={} is outside [{}, {}]", header.epoch_version,
                               header.epoch, last.epoch_version, last.version)});
    }
    if (!HasCommittedInputs(delta)) {
      // Any valid delta may win, so one suffices.
      if (!early_delta_) return void(early_delta_.emplace(caller, std::move(delta)));
      return rpc_.ReplyWithError(
          caller, {wire::OVERLOADED, fmt::format("a delta of epoch={} awaits the log's commit",
                                                 early_delta_->delta.epoch())});
    }
    SetDeltaCommitIndex(header, committed_.last_header().index);
    const bool is_bulk_delta = delta.payload().starts_with(kBulkDeltaMarker);
    AppendEntry(header, std::move(*delta.mutable_payload()));
    bulk_admission_.RecordDelta(header, is_bulk_delta);
    RecordEpochRate(last.epoch_version, header);
  }
  replies_.ReplyAfterCommit(caller, MakeProposalReply());
}

void Sequencer::RecordEpochRate(Version base_version, const LogHeader& delta) {
  base_version = std::max(base_version, GetGapEnd(tail_.restore().lost_versions()));
  if (delta.epoch_version <= base_version) return;
  const RaftLog& log = raft_.log();
  backlog_limit_.RecordEpoch(delta.epoch_version - base_version,
                             GetLogHeader(log, FindFirstIndexAfter(log, base_version)).log_time,
                             delta.log_time);
}

// The proposer has read committed entries. A deposed leader can have other entries with their
// versions and epochs, but never commits those. A commit in this term also keeps the position that
// the delta records from being disproved (ContainsPosition).
bool Sequencer::HasCommittedInputs(const wire::DeltaRecord& delta) const {
  const LogHeader& committed = committed_.last_header();
  return committed.term == term_ && committed.version >= Version(delta.version()) &&
         committed.epoch + 1 >= Epoch(delta.epoch());
}

void Sequencer::ResumeEarlyDelta() {
  if (!early_delta_ || !HasCommittedInputs(early_delta_->delta) || raft_.IsTransferringLeadership())
    return;
  EarlyDelta early_delta = *std::exchange(early_delta_, std::nullopt);
  CommitDelta(early_delta.caller, std::move(early_delta.delta));
}

}  // namespace spantree
