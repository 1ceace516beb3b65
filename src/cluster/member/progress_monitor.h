// Measures for how long each replica of a service has had work without enough progress. The node
// measures it, so a change of the log leader does not restart it.
#pragma once

#include <map>
#include <optional>

#include "cluster/member/reports.h"

namespace spantree {

inline Duration GetStallDuration(const wire::ReplicaReport& replica) {
  return std::chrono::milliseconds(replica.stall_ms());
}

bool HasStalledReplica(const wire::ServiceReport& report);

// A replica has work while it does not serve, or lacks the last epoch of the log. It is stalled if
// it makes no step, if it keeps falling behind the log, or if it is too slow for a full log. Time
// counts only while the controller replies and a forest replica serves.
class ProgressMonitor {
 public:
  // A shorter time without progress is not reported.
  static constexpr Duration kStallTimeout = std::chrono::seconds(5);

  explicit ProgressMonitor(Duration replacement_timeout)
      : replacement_timeout_(replacement_timeout) {}

  // `reply` answers the report that had `replicas`. `transfer_time` is Rpc::last_progress_time.
  void RecordReply(const ReplicaReports& replicas, const wire::ReportReply& reply, TimePoint now,
                   const DiskActivity& disk, std::optional<TimePoint> transfer_time);
  // Raises ReplicaReport::stall_ms, and sets has_recent_stall. A replica without a step does not
  // count as serving.
  void MarkStalledReplicas(ReplicaReports& replicas, TimePoint now, const DiskActivity& disk);

 private:
  // The wait for the next step.
  struct Step {
    std::pair<uint64_t, uint64_t> progress;  // ReplicaReport::version and progress_count.
    Duration idle_duration{};                // While neither the disk nor the network was busy.
    Duration transfer_duration{};
  };

  // Lasts until the replica has the version that ended the log at its start.
  struct CatchUpRound {
    uint64_t target_version = 0;
    uint64_t initial_lag = 0;  // In updates.
    uint64_t replayed_version = 0;
    Duration duration{};
    bool is_falling_behind = false;  // As of the last change of `replayed_version`.
  };

  struct State {
    Step step;
    std::optional<CatchUpRound> round;
    Duration full_log_duration{};
  };

  static void UpdateRound(std::optional<CatchUpRound>& round, const wire::ReplicaReport& replica,
                          uint64_t log_version, Duration elapsed);

  const Duration replacement_timeout_;
  std::map<Slot, State> states_;                // Of the replicas that have work.
  std::map<Slot, TimePoint> long_stall_times_;  // For ReplicaReport::has_recent_stall.
  TimePoint reply_time_;
  Duration disk_busy_duration_{};  // At `reply_time_`.
};

}  // namespace spantree
