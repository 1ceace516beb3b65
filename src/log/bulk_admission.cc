#include "log/bulk_admission.h"

namespace spantree {
namespace {

// The free disk space at which a run can start, and at which it ends, in units of
// min_free_disk_bytes.
constexpr uint64_t kStartMarginFactor = 3;
constexpr uint64_t kEndMarginFactor = 2;

}  // namespace

bool EndsInBulkRun(const RaftLog& log, const LogHeader& last) {
  if (last.version <= last.epoch_version) return false;
  const LogIndex index = FindFirstIndexAfter(log, Version(last.version.value - 1));
  return index <= last.index && GetLogHeader(log, index).bulk_role != BulkRole::kNone;
}

BulkAdmission::BulkAdmission(const RaftLog& log, const LogState& committed,
                             const LogOptions& options, FileSystem& file_system)
    : log_(log), committed_(committed), options_(options), file_system_(file_system) {
  // Log time stands still while the log is down, so a write before a restart delays no run.
  const LogIndex restart_index = log.GetTimeline(log.GetLastIndex()).base_position().index();
  for (LogIndex index = log.GetSnapshotIndex() + 1; index <= log.GetLastIndex(); ++index) {
    const LogHeader header = GetLogHeader(log, index);
    RecordEntry(header, header.bulk_role);
    if (header.update_count > 0 && header.bulk_role == BulkRole::kNone && index > restart_index) {
      quiet_end_time_ = header.log_time + options.bulk_quiet_time;
    }
    // Its payload may be on disk only.
    if (header.kind == kDeltaEntry) RecordDelta(header, /*is_bulk_delta=*/true);
  }
}

BulkRole BulkAdmission::AdmitEntry(const LogHeader& entry, BulkRole requested_role,
                                   Duration log_time) {
  const BulkRole role = ChooseRole(entry.session, requested_role, log_time);
  RecordEntry(entry, role);
  return role;
}

BulkRole BulkAdmission::ChooseRole(SessionId session, BulkRole requested_role, Duration log_time) {
  if (requested_role == BulkRole::kNone) {
    if (IsRunOpen() && session != run_->last_session) StartBackoff(log_time);
    quiet_end_time_ = log_time + options_.bulk_quiet_time;
    return BulkRole::kNone;
  }
  if (IsRunOpen()) {
    const uint64_t put_count = run_->end_version - run_->base_version;
    if (requested_role == BulkRole::kEnd) return BulkRole::kEnd;
    run_->is_full =
        put_count >= options_.max_bulk_run_updates || !HasDiskSpace(put_count, kEndMarginFactor);
    return run_->is_full ? BulkRole::kEnd : BulkRole::kContinuation;
  }
  // Every replica must have a checkpoint after the last run. That bounds the log, and lets a slot
  // finish loading before its labels are void again.
  if (run_ && committed_.truncated_version() < run_->end_version) return BulkRole::kNone;
  const Duration next_run_time =
      std::max({quiet_end_time_, backoff_end_time_, committed_.catalog().next_bulk_run_time()});
  const bool can_start = log_time >= next_run_time && requested_role != BulkRole::kEnd &&
                         HasDiskSpace(/*put_count=*/0, kStartMarginFactor);
  return can_start ? BulkRole::kStart : BulkRole::kNone;
}

bool BulkAdmission::HasDiskSpace(uint64_t put_count, uint64_t margin_factor) const {
  return file_system_.GetFreeBytes() >= margin_factor * options_.min_free_disk_bytes +
                                            options_.checkpoint_reserve_bytes +
                                            put_count * options_.checkpoint_bytes_per_bulk_put;
}

bool BulkAdmission::IsBetweenRuns() const {
  const LogHeader last = GetLastLogHeader(log_);
  return !is_log_retained_ && run_ && run_->is_full && run_->end_version == last.version &&
         !run_->has_ended_early && committed_.truncated_version() < run_->end_version;
}

void BulkAdmission::RecordDelta(const LogHeader& delta, bool is_bulk_delta) {
  if (!run_ || delta.epoch_version <= run_->base_version || std::exchange(run_->has_epoch, true))
    return;
  run_->has_ended_early = !is_bulk_delta || delta.epoch_version < run_->end_version;
  if (run_->has_ended_early) StartBackoff(delta.log_time);
}

void BulkAdmission::RecordEntry(const LogHeader& entry, BulkRole role) {
  if (role == BulkRole::kNone) return;
  if (role == BulkRole::kStart || !run_) {
    run_ = {.base_version = Version(entry.version.value - entry.update_count)};
  }
  run_->end_version = entry.version;
  run_->last_session = entry.session;
  run_->has_end_entry = role == BulkRole::kEnd;
}

bool BulkAdmission::IsRunOpen() const {
  const LogHeader last = GetLastLogHeader(log_);
  return run_ && !run_->has_end_entry && run_->end_version == last.version &&
         last.epoch_version <= run_->base_version;
}

bool BulkAdmission::IsRunAwaitingEpoch() const {
  return run_ && !IsRunOpen() && committed_.last_header().epoch_version <= run_->base_version;
}

Version BulkAdmission::GetAcknowledgementBound() const {
  const LogHeader last = GetLastLogHeader(log_);
  return run_ && last.epoch_version <= run_->base_version ? run_->base_version : last.version;
}

}  // namespace spantree
