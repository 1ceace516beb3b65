// Decides, during one term of leadership, which writes form a bulk run (docs/updates.md).
//
// A run is open while it is at the end of the log and no epoch covers any part of it. Its epoch
// rebuilds the forest and relabels every slot, and other writes wait for that. So a run starts only
// if no other client is writing, and an interrupted one is not restarted for a while.
#pragma once

#include "log/log_options.h"
#include "log/log_state.h"
#include "raft/raft_log.h"

namespace spantree {

// Starts the delta of a bulk run. It is no format version of forest/delta.h.
inline constexpr char kBulkDeltaMarker = '\xff';

// True if the last update through the entry `last` is in a bulk run, and has no epoch. Commands,
// such as commit records, may follow that update.
bool EndsInBulkRun(const RaftLog& log, const LogHeader& last);

class BulkAdmission {
 public:
  // The references must outlive it.
  BulkAdmission(const RaftLog& log, const LogState& committed, const LogOptions& options,
                FileSystem& file_system);

  // True from the end of a run that has reached its size limit until the next one can start. Bulk
  // requests are refused meanwhile, since ordinary epochs would only delay that start.
  bool IsBetweenRuns() const;
  // Returns the role of `entry`, which is appended next.
  BulkRole AdmitEntry(const LogHeader& entry, BulkRole requested_role, Duration log_time);

  void RecordDelta(const LogHeader& delta, bool is_bulk_delta);
  // No truncation comes while the log is retained, so bulk requests then take ordinary epochs.
  void SetLogRetained(bool is_retained) { is_log_retained_ = is_retained; }

  bool IsRunOpen() const;
  // True from the end of the latest run until its epoch is committed.
  bool IsRunAwaitingEpoch() const;
  // True if the latest run ends at or after `version`.
  bool HasRunAtOrAfter(Version version) const { return run_ && run_->end_version >= version; }
  // The end of the latest bulk_backoff, in log time.
  Duration backoff_end_time() const { return backoff_end_time_; }
  // No leader has acknowledged a version above the result.
  Version GetAcknowledgementBound() const;

 private:
  struct Run {
    Version base_version;
    Version end_version;
    SessionId last_session;
    bool has_end_entry = false;
    bool has_epoch = false;
    bool has_ended_early = false;  // Its first epoch is an ordinary one, or ends inside it.
    bool is_full = false;          // Known only to the leader that ended the run.
  };

  BulkRole ChooseRole(SessionId session, BulkRole requested_role, Duration log_time);
  bool HasDiskSpace(uint64_t put_count, uint64_t margin_factor) const;
  void RecordEntry(const LogHeader& entry, BulkRole role);
  void StartBackoff(Duration log_time) { backoff_end_time_ = log_time + options_.bulk_backoff; }

  const RaftLog& log_;
  const LogState& committed_;
  const LogOptions& options_;
  FileSystem& file_system_;
  std::optional<Run> run_;     // The latest.
  Duration quiet_end_time_{};  // In log time.
  Duration backoff_end_time_{};
  bool is_log_retained_ = false;
};

}  // namespace spantree
