#include "cluster/member/progress_monitor.h"

namespace spantree {
namespace {

// Twice the longest report interval. A longer gap means that the log had no reachable leader.
constexpr Duration kMaxReplyGap = std::chrono::seconds(2);

std::pair<uint64_t, uint64_t> GetProgress(const wire::ReplicaReport& replica) {
  return {replica.version(), replica.progress_count()};
}

bool HasWork(const wire::ReplicaReport& replica, const wire::ReportReply& reply) {
  return !replica.is_serving() ||
         (replica.has_version() && replica.version() < reply.last_epoch_version());
}

}  // namespace

bool HasStalledReplica(const wire::ServiceReport& report) {
  return std::ranges::any_of(report.replicas(),
                             [](const auto& replica) { return replica.stall_ms() > 0; });
}

void ProgressMonitor::RecordReply(const ReplicaReports& replicas, const wire::ReportReply& reply,
                                  TimePoint now, const DiskActivity& disk) {
  // Negative if a call that took longer than the gap has completed.
  const Duration idle_duration =
      std::min(now - std::exchange(reply_time_, now), kMaxReplyGap) -
      (disk.busy_duration - std::exchange(disk_busy_duration_, disk.busy_duration));
  const std::map<Slot, State> previous_states = std::exchange(states_, {});
  if (reply.serving_forests().empty()) return;
  for (const wire::ReplicaReport& replica : replicas) {
    if (!HasWork(replica, reply)) continue;
    State& state = states_[replica.slot()] = {GetProgress(replica)};
    const auto previous = previous_states.find(replica.slot());
    if (previous != previous_states.end() && previous->second.progress == state.progress) {
      state.stall_duration = std::max(previous->second.stall_duration + idle_duration, Duration());
    }
  }
}

void ProgressMonitor::MarkStalledReplicas(ReplicaReports& replicas,
                                          const DiskActivity& disk) const {
  for (wire::ReplicaReport& replica : replicas) {
    Duration duration = disk.IsStalled() ? disk.stall_duration : Duration();
    const auto entry = states_.find(replica.slot());
    if (entry != states_.end() && entry->second.progress == GetProgress(replica) &&
        entry->second.stall_duration >= kStallTimeout) {
      duration = std::max(duration, entry->second.stall_duration);
      replica.set_is_serving(false);
    }
    replica.set_stall_ms(
        std::max<uint64_t>(replica.stall_ms(), duration / std::chrono::milliseconds(1)));
  }
}

}  // namespace spantree
