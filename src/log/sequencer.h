// Turns requests into entries during one term of leadership: deduplication, admission control and
// the assignment of versions.
//
// It validates against the state at the end of the log, which is not committed, and stale if this
// leader has been deposed. So a final refusal waits for the commit of an entry appended after the
// request arrived. Refusals that only ask for a retry go out at once.
//
// For the same reason a delta waits until this log has committed its updates and its base epoch.
// Versions and epoch numbers identify content only in the committed prefix.
//
// Writes are handled in the order of their arrival. One that lacks only newer memory reports waits
// for them in a queue, and so do all later ones: neither its retry nor its client's next write may
// be answered while it can still apply.
#pragma once

#include <deque>
#include <map>

#include "log/backlog_limit.h"
#include "log/bulk_admission.h"
#include "log/look_alike_guard.h"
#include "log/put_admission.h"
#include "log/reply_queue.h"

namespace spantree {

std::optional<Error> CheckRestoreIsComplete(const LogState& state);

class Sequencer {
 public:
  // The references must outlive it, and `raft` must lead in the same term during each call except
  // RedirectAll.
  Sequencer(Rpc& rpc, Raft& raft, const LogState& committed, const LogOptions& options,
            const std::optional<Error>& put_refusal);

  Term term() const { return term_; }

  void HandleProposal(const Caller& caller, wire::Proposal proposal);
  void HandleBoundsRequest(const Caller& caller, const wire::BoundsRequest& request);
  void ProposePlacement(wire::Placement placement, uint64_t base_revision);
  void ProposeTruncation(Version version, Epoch epoch, uint64_t placement_revision);
  bool IsBetweenBulkRuns() const { return bulk_admission_.IsBetweenRuns(); }
  // A large request may fit once the nodes have released their free pages.
  bool NeedsFreeMemory() const { return rpc_.runtime().GetTime() < release_end_time_; }
  // Returns the refusal that every new write or session gets now, if there is one.
  std::optional<Error> CheckStorage() const;
  void SetLogRetained(bool is_retained) { bulk_admission_.SetLogRetained(is_retained); }
  void SetWriteRefusal(std::optional<Error> refusal) { write_refusal_ = std::move(refusal); }
  void SetOutageRefusal(std::optional<Error> refusal) { outage_refusal_ = std::move(refusal); }

  void HandleTick();
  // Appends the delta and the CommitRecord that wait for the current commit index, if any. Call it
  // before Raft::TakeOutput.
  void RecordCommits();
  void SendFinalReplies() { replies_.SendFinalReplies(committed_); }
  // Answers every open request at the end of the term.
  void RedirectAll(const wire::LeaderHint& hint);

 private:
  struct QueuedWrite {
    Caller caller;
    wire::WriteProposal write;
    size_t byte_count = 0;
    TimePoint deadline;
    bool is_waiting = false;  // MustAwaitReports has returned true for it.
    UpdateCounts counts;
    uint32_t slot_count = 0;  // To which `counts` refer, or 0 until they are known.
  };
  // A write that has overtaken a predecessor in its session.
  struct EarlyWrite {
    Caller caller;
    wire::WriteProposal write;
    TimePoint deadline;
  };
  // A query for the sources at an earlier version, for which another thread replays the log.
  struct SourceReplay {
    wire::SourceQuery query;
    std::optional<Caller> caller;  // That of the latest retry, until it is answered.
    LogIndex last_index = 0;
    LogIndex next_index = 0;
    bool is_running = false;  // While it is set, the other thread owns the fields below.
    std::optional<LogState> state;
    std::optional<wire::Message> reply;
  };
  // A delta whose updates or base epoch this leader has not committed yet.
  struct EarlyDelta {
    Caller caller;
    wire::DeltaRecord delta;
  };
  using EarlyWrites = std::multimap<std::pair<SessionId, uint64_t>, EarlyWrite>;

  // sequencer.cc
  Duration GetLogTime() const { return rpc_.runtime().GetTime() - log_time_origin_; }
  const LogState& UpdateTailState();
  // Returns the header of the next entry, which changes neither version nor epoch.
  LogHeader MakeNextHeader(EntryKind kind, uint64_t payload_hash) const;
  void AppendEntry(LogHeader header, std::string payload);
  void AppendCommand(const wire::LogCommand& command);
  // The refusal reveals the outcome of the write that ends at `revealed_version`, if that is not 0.
  void RefuseFinally(const Caller& caller, const Error& error, Version revealed_version = {});
  void CreateSession(const Caller& caller);
  bool IsExpired(const Session& session) const;
  // Returns SESSION_EXPIRED unless `id` is open at the end of the log.
  std::optional<Error> CheckSession(SessionId id);
  // Restarts the idle time of `id`, if it is open, for a request that appends no entry of its own.
  void RecordSessionUse(SessionId id);
  void ExpireSessions();
  void EvictSessions();
  void RecordLogTime();
  void CommitDelta(const Caller& caller, wire::DeltaRecord delta);
  void RecordEpochRate(Version base_version, const LogHeader& delta);
  bool HasCommittedInputs(const wire::DeltaRecord& delta) const;
  void ResumeEarlyDelta();

  // sequencer_catalog.cc
  void HandleCatalogRequest(const Caller& caller, const wire::CatalogRequest& request);
  // Returns the last pending version of the request's session if that has ended, and otherwise 0.
  Version GetRevealedVersion(const wire::CatalogRequest& request) const;
  // Returns the new names among `lines`. Unless this is a dry run, the next entry must store them.
  Result<std::string> AdmitSiteNames(std::string_view lines, const wire::LookAlikeKeys& keys,
                                     bool is_dry_run = false);
  // These validate `request`, append its entries and return its reply.
  Result<wire::CatalogReply> ChangeCatalog(const wire::CatalogRequest& request);
  Result<wire::CatalogReply> StartJob(const wire::CatalogRequest& request);
  Result<wire::CatalogReply> DeleteSource(const wire::CatalogRequest& request);
  Result<wire::CatalogReply> GuardLinkIds(const wire::CatalogRequest& request);
  void AppendCatalogCommand(const wire::CatalogRequest& request);
  std::optional<Error> CheckWriteAgainstCatalog(const wire::WriteProposal& write) const;
  wire::WriteEffects MakeWriteEffects(const wire::WriteProposal& write,
                                      std::string new_site_names) const;

  // sequencer_sources.cc
  std::optional<Error> CheckOffsetsAreReadable() const;
  void HandleSourceQuery(const Caller& caller, const wire::SourceQuery& query);
  void StartSourceReplay(const Caller& caller, const wire::SourceQuery& query);
  void AdvanceSourceReplay();

  // sequencer_restore.cc
  void StartRestore(const Caller& caller, const wire::Restore& restore);

  // sequencer_writes.cc
  void EnqueueWrite(const Caller& caller, wire::WriteProposal write);
  // Returns true while the request should wait for the reports that follow the release.
  bool RequestFreePages(const UpdateCounts& counts);
  bool MustAwaitReports(const QueuedWrite& queued);
  void HandleQueuedWrites();
  void RefuseQueuedWrites();
  void HandleWrite(const Caller& caller, wire::WriteProposal write, const UpdateCounts& counts);
  bool CheckSequence(const Caller& caller, const wire::WriteProposal& write);
  // Names what `write` would store besides its updates, but its sequence has not. Empty if nothing.
  std::string_view FindUnstoredEffect(const wire::WriteProposal& write) const;
  std::optional<Error> CheckAdmission(const wire::WriteProposal& write, const UpdateCounts& counts);
  void AppendWrite(const Caller& caller, wire::WriteProposal write, const UpdateCounts& counts,
                   std::string new_site_names);
  void ReplyToWrite(const Caller& caller, const wire::WriteProposal& write, VersionRange versions);
  void AcknowledgeCommittedWrite(const Caller& caller, const wire::CommittedWrite& write);
  void HoldEarlyWrite(const Caller& caller, wire::WriteProposal write);
  EarlyWrite TakeEarlyWrite(EarlyWrites::iterator position);
  void ResumeEarlyWrites(SessionId session);
  void RefuseExpiredEarlyWrites();

  Rpc& rpc_;
  Raft& raft_;
  const LogState& committed_;
  const LogOptions& options_;
  const std::optional<Error>& put_refusal_;
  std::optional<Error> write_refusal_;
  std::optional<Error> outage_refusal_;
  const Term term_;
  const TimePoint start_time_ = rpc_.runtime().GetTime();
  // Log time continues from the last entry at the rate of this leader's monotonic clock.
  const TimePoint log_time_origin_;
  LogState tail_;
  BulkAdmission bulk_admission_;
  BacklogLimit backlog_limit_{options_};
  LookAlikeGuard look_alike_guard_;
  PutAdmission put_admission_{options_.put_limit};
  ReplyQueue replies_;
  std::deque<QueuedWrite> queued_writes_;
  size_t queued_write_bytes_ = 0;
  // Set until a put is appended with an empty queue, so that the copies of a request are refused
  // together, and its retries do not delay each delete.
  bool has_report_wait_expired_ = false;
  TimePoint release_start_time_;
  TimePoint release_end_time_ = TimePoint::min();
  EarlyWrites early_writes_;
  size_t early_write_bytes_ = 0;
  std::optional<EarlyDelta> early_delta_;
  std::shared_ptr<SourceReplay> source_replay_;
  uint64_t tick_count_ = 0;
};

}  // namespace spantree
