// Measures for how long each replica of a service has had work without making progress. The node
// measures it, so a change of the log leader does not restart it.
#pragma once

#include <map>

#include "graph/ids.h"
#include "io/runtime.h"

namespace spantree {

using ReplicaReports = google::protobuf::RepeatedPtrField<wire::ReplicaReport>;

inline Duration GetStallDuration(const wire::ReplicaReport& replica) {
  return std::chrono::milliseconds(replica.stall_ms());
}

bool HasStalledReplica(const wire::ServiceReport& report);

// A replica has work while it does not serve, or lacks the last epoch of the log. Time counts only
// while the controller replies, a forest replica serves, and the local disk is not busy.
class ProgressMonitor {
 public:
  // A shorter time without progress is not reported.
  static constexpr Duration kStallTimeout = std::chrono::seconds(5);

  // `reply` answers the report that had `replicas`.
  void RecordReply(const ReplicaReports& replicas, const wire::ReportReply& reply, TimePoint now,
                   const DiskActivity& disk);
  // Raises ReplicaReport::stall_ms. A replica without progress does not count as serving.
  void MarkStalledReplicas(ReplicaReports& replicas, const DiskActivity& disk) const;

 private:
  struct State {
    std::pair<uint64_t, uint64_t> progress;  // ReplicaReport::version and progress_count.
    Duration stall_duration{};
  };

  std::map<Slot, State> states_;  // Of the replicas that have work.
  TimePoint reply_time_;
  Duration disk_busy_duration_{};  // At `reply_time_`.
};

}  // namespace spantree
