// The path of a write: queue, sequence check, admission control, append.
#include <set>

#include "graph/check.h"
#include "log/messages.h"
#include "log/packed_updates.h"
#include "log/sequencer.h"
#include "log/version_gap.h"

namespace spantree {
namespace {

// Two of the longest report intervals. The rest of the call timeout is for the write's epoch.
constexpr Duration kReportWaitTimeout = std::chrono::seconds(2);
constexpr size_t kMaxQueuedWriteBytes = 8 << 20;
// Covers a client's retries, so that only its first attempt delays other writes.
constexpr Duration kReleaseDuration = std::chrono::seconds(10);
constexpr Duration kEarlyWriteTimeout = std::chrono::milliseconds(500);
constexpr size_t kMaxEarlyWrites = 16'384;
constexpr size_t kMaxEarlyWriteBytes = 128 << 20;

// Without an offset, it is the payload_hash of an entry without effects.
uint64_t ComputeRequestHash(const wire::WriteProposal& write) {
  const uint64_t hash = write.payload_hash();
  return write.has_source_offset() ? ComputeChecksum(write.source_offset(), hash) : hash;
}

// An insertion would double the capacity, which the log's cache does not account for.
std::string JoinPayload(std::string_view prefix, std::string_view body) {
  std::string payload;
  payload.reserve(prefix.size() + body.size());
  payload.append(prefix).append(body);
  return payload;
}

}  // namespace

void Sequencer::EnqueueWrite(const Caller& caller, wire::WriteProposal write) {
  const size_t byte_count = sizeof(QueuedWrite) + write.ByteSizeLong();
  const TimePoint deadline = rpc_.runtime().GetTime() + kReportWaitTimeout;
  queued_write_bytes_ += byte_count;
  queued_writes_.push_back({caller, std::move(write), byte_count, deadline});
}

bool Sequencer::RequestFreePages(const UpdateCounts& counts) {
  // A node keeps its free pages released as far as a batch needs the memory.
  if (counts.update_count <= kUpdatesPerBatch) return false;
  const LogState& tail = UpdateTailState();
  const LogHeader& last = tail.last_header();
  const Version gap_end = GetGapEnd(tail.restore().lost_versions());
  const std::optional<Error> size_refusal = put_admission_.CheckRequestSize(counts, last, gap_end);
  const std::optional<Error> refusal =
      size_refusal ? size_refusal : put_admission_.CheckPuts(counts, last, gap_end);
  // Without a backlog, only the age of the reports can delay a large request.
  const bool awaits_reports = size_refusal && last.version - last.epoch_version < kUpdatesPerBatch;
  if (!refusal || (refusal->code != wire::MEMORY_FULL && !awaits_reports)) return false;
  const TimePoint now = rpc_.runtime().GetTime();
  if (!NeedsFreeMemory()) release_start_time_ = now;
  release_end_time_ = now + kReleaseDuration;
  return now < release_start_time_ + kReportWaitTimeout;
}

bool Sequencer::MustAwaitReports(const QueuedWrite& queued) {
  if (put_refusal_ || outage_refusal_) return false;
  if (RequestFreePages(queued.counts)) return true;
  if (has_report_wait_expired_) return false;
  const LogState& tail = UpdateTailState();
  if (!put_admission_.AwaitsOnlyReports(queued.counts, tail.last_header(),
                                        GetGapEnd(tail.restore().lost_versions()),
                                        queued.is_waiting) ||
      CheckStorage()) {
    return false;
  }
  if (!queued.write.has_session()) return true;
  const auto session = tail.sessions().find(SessionId(queued.write.session()));
  return session != tail.sessions().end() &&
         queued.write.sequence() == session->second.last_sequence + 1;
}

void Sequencer::HandleQueuedWrites() {
  while (!queued_writes_.empty()) {
    QueuedWrite& first = queued_writes_.front();
    if (const uint32_t slot_count = options_.put_limit.slot_count; first.slot_count != slot_count) {
      first.counts = CountPayloadUpdates(first.write.encoded_updates(), slot_count);
      first.slot_count = slot_count;
    }
    if (MustAwaitReports(first)) {
      first.is_waiting = true;
      if (queued_write_bytes_ - first.byte_count <= kMaxQueuedWriteBytes &&
          rpc_.runtime().GetTime() < first.deadline)
        return;
      has_report_wait_expired_ = true;
    }
    QueuedWrite queued = std::move(queued_writes_.front());
    queued_writes_.pop_front();
    queued_write_bytes_ -= queued.byte_count;
    const SessionId session(queued.write.session());
    HandleWrite(queued.caller, std::move(queued.write), queued.counts);
    ResumeEarlyWrites(session);
  }
}

// After a redirect, their gateways would resend them to the next leader in any order.
void Sequencer::RefuseQueuedWrites() {
  for (; !queued_writes_.empty(); queued_writes_.pop_front()) {
    rpc_.ReplyWithError(queued_writes_.front().caller,
                        {wire::OVERLOADED,
                         "the log leader stepped down while the request awaited "
                         "the memory reports of the replicas"});
  }
  queued_write_bytes_ = 0;
}

void Sequencer::HandleWrite(const Caller& caller, wire::WriteProposal write,
                            const UpdateCounts& counts) {
  if (write.has_session() && !CheckSequence(caller, write)) return;
  if (const std::optional<Error> error = CheckAdmission(write, counts)) {
    RecordSessionUse(SessionId(write.session()));
    return rpc_.ReplyWithError(caller, *error);
  }
  if (write.has_session() &&
      write.sequence() > tail_.sessions().at(SessionId(write.session())).last_sequence + 1) {
    return HoldEarlyWrite(caller, std::move(write));
  }
  const PendingWrites& writes = tail_.pending_writes();
  if (const auto error = CheckWriteAgainstCatalog(write)) {
    return RefuseFinally(caller, *error,
                         error->code == wire::CONFLICT ? writes.GetLastVersion() : Version());
  }
  Result<std::string> new_site_names = AdmitSiteNames(write.site_names(), write.look_alike_keys());
  if (!new_site_names)
    return RefuseFinally(caller, new_site_names.error(), writes.GetSiteNameVersion());
  AppendWrite(caller, std::move(write), counts, std::move(*new_site_names));
}

// Returns true if `write` is new and within its session's window. Otherwise it answers `caller`.
bool Sequencer::CheckSequence(const Caller& caller, const wire::WriteProposal& write) {
  const SessionId id(write.session());
  const auto refuse_write = [&](const Error& error) {
    RefuseFinally(caller, error, tail_.pending_writes().GetSessionVersion(id));
  };
  if (const std::optional<Error> error = CheckSession(id)) {
    refuse_write(*error);
    return false;
  }

  const Session& session = tail_.sessions().at(id);
  const uint64_t sequence = write.sequence();
  if (sequence > session.last_sequence && sequence - session.last_sequence <= kSessionWindow) {
    return true;
  }
  const AppliedWrite* original = session.FindWrite(sequence);
  if (original == nullptr) {
    refuse_write({wire::SEQUENCE_CONFLICT,
                  fmt::format("sequence {} is outside the window of {} requests around "
                              "the last accepted sequence {} of session {}",
                              sequence, kSessionWindow, session.last_sequence, id)});
  } else if (original->payload_hash != ComputeRequestHash(write)) {
    refuse_write({wire::SEQUENCE_CONFLICT,
                  fmt::format("sequence {} of session {} was used for other updates{}", sequence,
                              id, write.has_source_offset() ? " or another offset" : "")});
  } else if (const std::string_view effect = FindUnstoredEffect(write); !effect.empty()) {
    refuse_write({wire::SEQUENCE_CONFLICT,
                  fmt::format("sequence {} of session {} was used with {}", sequence, id, effect)});
  } else {
    RecordSessionUse(id);
    ReplyToWrite(caller, write, original->versions);
  }
  return false;
}

// The request hash omits both effects, and leaders of all releases must compute the same one. No
// name is ever removed, and a job has the checksum of its session's last request.
std::string_view Sequencer::FindUnstoredEffect(const wire::WriteProposal& write) const {
  const SessionId id(write.session());
  const wire::Job* job = tail_.catalog().job_table().FindJobOfSession(id);
  if (write.has_job_checksum() && write.sequence() == tail_.sessions().at(id).last_sequence &&
      !(job != nullptr && job->has_checksum() && job->checksum() == write.job_checksum())) {
    return "another job_checksum";
  }
  if (write.site_names().empty()) return {};
  try {
    if (tail_.catalog().GetSiteNames().FindNewLines(write.site_names()).empty()) return {};
  } catch (const InputError&) {
    return "other site names, since these are invalid";
  }
  return "other site names";
}

std::optional<Error> Sequencer::CheckAdmission(const wire::WriteProposal& write,
                                               const UpdateCounts& counts) {
  if (std::optional<Error> error = CheckStorage()) return error;
  const LogHeader last = GetLastLogHeader(raft_.log());
  if (static_cast<BulkRole>(write.bulk_role()) == BulkRole::kContinuation &&
      bulk_admission_.IsBetweenRuns()) {
    return Error{wire::OVERLOADED,
                 fmt::format("the next bulk run waits for every replica's checkpoint of version {}",
                             last.version)};
  }
  if (last.version < UpdateTailState().GetRestoredVersion() &&
      write.session() != tail_.restore().session()) {
    return MakeRestoreError(last.version, tail_.GetRestoredVersion());
  }
  const Version gap_end = GetGapEnd(tail_.restore().lost_versions());
  const uint64_t backlog_updates = last.version - std::max(last.epoch_version, gap_end);
  const uint64_t max_update_count = std::min(
      {backlog_limit_.GetUpdateLimit(GetLogTime()) - 1, options_.max_backlog_updates,
       bulk_admission_.IsRunOpen() ? UINT64_MAX : options_.put_limit.max_backlog_update_count});
  // A run's puts await its one epoch, and so does the write that ends it.
  if (backlog_updates > max_update_count &&
      !(bulk_admission_.IsRunOpen() &&
        (write.bulk_role() == 0 || put_admission_.HasMemoryForBulkRun(last)))) {
    return Error{wire::OVERLOADED,
                 fmt::format("{} updates await their epoch, more than the current limit of {}",
                             backlog_updates, max_update_count)};
  }
  if (auto error = put_admission_.CheckRequestSize(counts, last, gap_end)) return error;
  // The requests of a run are answered at their commit, and a pause of 3 s would end it.
  if (outage_refusal_ && !(write.bulk_role() != 0 && bulk_admission_.IsRunOpen()))
    return outage_refusal_;
  if (put_refusal_ && counts.put_count > 0) return put_refusal_;
  return put_admission_.CheckPuts(counts, last, gap_end);
}

void Sequencer::AppendWrite(const Caller& caller, wire::WriteProposal write,
                            const UpdateCounts& counts, std::string new_site_names) {
  const LogHeader last = GetLastLogHeader(raft_.log());
  const VersionRange versions = {last.version + 1, last.version + write.update_count()};
  LogHeader header = MakeNextHeader(kUpdatesEntry, write.payload_hash());
  header.version = versions.last;
  header.update_count = write.update_count();
  header.session = SessionId(write.session());
  header.sequence = write.sequence();
  wire::WriteEffects effects = MakeWriteEffects(write, std::move(new_site_names));
  std::string payload = std::move(*write.mutable_encoded_updates());
  if (effects.ByteSizeLong() > 0) {
    effects.set_request_hash(ComputeRequestHash(write));
    const std::string prefix = effects.SerializeAsString();
    payload = JoinPayload(prefix, payload);
    header.coordinator = static_cast<uint32_t>(prefix.size());
    header.payload_hash = ComputeChecksum(payload);
  }
  if (write.update_count() > 0) {
    header.bulk_role =
        bulk_admission_.AdmitEntry(header, static_cast<BulkRole>(write.bulk_role()), GetLogTime());
    put_admission_.RecordRequest(header, counts);
  }
  if (counts.put_count > 0 && queued_writes_.empty()) has_report_wait_expired_ = false;
  AppendEntry(header, std::move(payload));
  ReplyToWrite(caller, write, versions);
}

// Outside a run, the withheld acknowledgements are a bulk client's flow control.
void Sequencer::ReplyToWrite(const Caller& caller, const wire::WriteProposal& write,
                             VersionRange versions) {
  const bool is_bulk_request = write.bulk_role() != 0;
  if (write.update_count() == 0) {
    // No epoch follows it either, but it reveals that the session's earlier writes are stored.
    // Lookups find its names only after those that precede them.
    const PendingWrites& writes = tail_.pending_writes();
    replies_.ConfirmBulkWrite(
        caller, VersionRange(),
        std::max(writes.GetSessionVersion(SessionId(write.session())),
                 write.site_names().empty() ? Version() : writes.GetSiteNameVersion()));
  } else if (is_bulk_request && bulk_admission_.HasRunAtOrAfter(versions.last)) {
    replies_.ConfirmBulkWrite(caller, versions);
  } else {
    replies_.AcknowledgeWrite(caller, versions);
  }
}

void Sequencer::AcknowledgeCommittedWrite(const Caller& caller, const wire::CommittedWrite& write) {
  const VersionRange versions = {Version(write.first_version()), Version(write.last_version())};
  if (write.forced_recovery_count() != UpdateTailState().forced_recovery_count()) {
    return rpc_.ReplyWithError(
        caller,
        {wire::OUTCOME_UNKNOWN, fmt::format("a recovery may have lost version {}", versions.last)});
  }
  replies_.AcknowledgeWrite(caller, versions);
}

void Sequencer::HoldEarlyWrite(const Caller& caller, wire::WriteProposal write) {
  if (early_writes_.size() >= kMaxEarlyWrites || early_write_bytes_ >= kMaxEarlyWriteBytes) {
    return rpc_.ReplyWithError(
        caller, {wire::OVERLOADED,
                 fmt::format("{} requests await an earlier sequence", early_writes_.size())});
  }
  early_write_bytes_ += write.encoded_updates().size();
  const std::pair key(SessionId(write.session()), write.sequence());
  const auto copy = early_writes_.find(key);
  const TimePoint deadline = copy != early_writes_.end()
                                 ? copy->second.deadline
                                 : rpc_.runtime().GetTime() + kEarlyWriteTimeout;
  early_writes_.emplace(key, EarlyWrite{caller, std::move(write), deadline});
}

Sequencer::EarlyWrite Sequencer::TakeEarlyWrite(EarlyWrites::iterator position) {
  early_write_bytes_ -= position->second.write.encoded_updates().size();
  return std::move(early_writes_.extract(position).mapped());
}

void Sequencer::ResumeEarlyWrites(SessionId session) {
  while (!early_writes_.empty() && tail_.sessions().contains(session)) {
    const auto next = early_writes_.lower_bound({session, 0});
    const uint64_t next_sequence = tail_.sessions().at(session).last_sequence + 1;
    if (next == early_writes_.end() || next->first > std::pair(session, next_sequence)) return;
    EarlyWrite early_write = TakeEarlyWrite(next);
    const UpdateCounts counts =
        CountPayloadUpdates(early_write.write.encoded_updates(), options_.put_limit.slot_count);
    HandleWrite(early_write.caller, std::move(early_write.write), counts);
  }
}

// The copies of a write share one deadline and are refused together, so its outcome is known.
void Sequencer::RefuseExpiredEarlyWrites() {
  if (early_writes_.empty()) return;
  std::set<EarlyWrites::key_type> queued_keys;
  for (const QueuedWrite& queued : queued_writes_)
    queued_keys.emplace(SessionId(queued.write.session()), queued.write.sequence());
  const TimePoint now = rpc_.runtime().GetTime();
  for (auto next = early_writes_.begin(); next != early_writes_.end();) {
    const auto position = next++;
    if (position->second.deadline > now || queued_keys.contains(position->first)) continue;
    const auto [session, sequence] = position->first;
    rpc_.ReplyWithError(
        TakeEarlyWrite(position).caller,
        {wire::UNAVAILABLE,
         fmt::format("sequence {} of session {} awaits an earlier sequence, which has not been "
                     "accepted",
                     sequence, session)});
  }
}

}  // namespace spantree
