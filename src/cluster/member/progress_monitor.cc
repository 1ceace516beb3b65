#include "cluster/member/progress_monitor.h"

#include "io/rpc.h"

namespace spantree {
namespace {

// Twice the longest report interval. A longer gap means that the log had no reachable leader.
constexpr Duration kMaxReplyGap = std::chrono::seconds(2);

std::pair<uint64_t, uint64_t> GetProgress(const wire::ReplicaReport& replica) {
  return {replica.version(), replica.progress_count()};
}

// A forest replica reports a version too, but stops serving when it falls behind.
bool IsLoadedSlot(const wire::ReplicaReport& replica) {
  return Slot(replica.slot()).IsValid() && replica.has_version();
}

bool HasWork(const wire::ReplicaReport& replica, const wire::ReportReply& reply) {
  return !replica.is_serving() ||
         (IsLoadedSlot(replica) && replica.version() < reply.last_epoch_version());
}

}  // namespace

bool HasStalledReplica(const wire::ServiceReport& report) {
  return std::ranges::any_of(report.replicas(),
                             [](const auto& replica) { return replica.stall_ms() > 0; });
}

void ProgressMonitor::RecordReply(const ReplicaReports& replicas, const wire::ReportReply& reply,
                                  TimePoint now, const DiskActivity& disk,
                                  std::optional<TimePoint> transfer_time) {
  const Duration elapsed = std::min(now - std::exchange(reply_time_, now), kMaxReplyGap);
  // Negative if a call that took longer than the gap has completed.
  const Duration idle_duration =
      elapsed - (disk.busy_duration - std::exchange(disk_busy_duration_, disk.busy_duration));
  const bool is_transferring = transfer_time && now - *transfer_time <= elapsed;
  const std::map<Slot, State> previous_states = std::exchange(states_, {});
  if (reply.serving_forests().empty()) return;
  for (const wire::ReplicaReport& replica : replicas) {
    if (!HasWork(replica, reply)) continue;
    const auto previous = previous_states.find(Slot(replica.slot()));
    if (previous == previous_states.end()) {
      states_[Slot(replica.slot())] = {.step = {GetProgress(replica)}};
      continue;
    }
    State& state = states_[Slot(replica.slot())] = previous->second;
    if (state.step.progress != GetProgress(replica)) {
      state.step = {GetProgress(replica)};
    } else if (is_transferring && !IsLoadedSlot(replica) &&
               state.step.transfer_duration < kMaxTransferTimeout) {
      // Not for a loaded slot, which would count as serving however far it is behind.
      state.step.transfer_duration += elapsed;
    } else {
      state.step.idle_duration = std::max(state.step.idle_duration + idle_duration, Duration());
    }
    UpdateRound(state.round, replica, reply.last_epoch_version(), elapsed);
    state.full_log_duration = reply.is_log_full() ? state.full_log_duration + elapsed : Duration();
  }
}

// The lag is compared only after a step, since one step, such as a bulk epoch, can take minutes.
void ProgressMonitor::UpdateRound(std::optional<CatchUpRound>& round,
                                  const wire::ReplicaReport& replica, uint64_t log_version,
                                  Duration elapsed) {
  const uint64_t version = replica.replayed_version();
  if (!replica.has_replayed_version() || version >= log_version) return round.reset();
  const uint64_t lag = log_version - version;
  if (!round || version >= round->target_version) {
    round = {.target_version = log_version, .initial_lag = lag, .replayed_version = version};
    return;
  }
  round->duration += elapsed;
  if (std::exchange(round->replayed_version, version) != version) {
    round->is_falling_behind = lag > round->initial_lag;
  }
}

void ProgressMonitor::MarkStalledReplicas(ReplicaReports& replicas, TimePoint now,
                                          const DiskActivity& disk) {
  std::erase_if(long_stall_times_,
                [&](const auto& entry) { return now - entry.second >= replacement_timeout_ / 2; });
  for (wire::ReplicaReport& replica : replicas) {
    Duration duration = disk.IsStalled() ? disk.stall_duration : Duration();
    if (const auto entry = states_.find(Slot(replica.slot())); entry != states_.end()) {
      const auto& [step, round, full_log_duration] = entry->second;
      if (step.progress == GetProgress(replica) && step.idle_duration >= kStallTimeout) {
        duration = std::max(duration, step.idle_duration);
        replica.set_is_serving(false);
      }
      // Unlike a missing step, a lag below the timeout is normal after a burst or a restart.
      const Duration lag_duration = std::max(
          full_log_duration, round && round->is_falling_behind ? round->duration : Duration());
      if (lag_duration > std::max(replacement_timeout_, kStallTimeout)) {
        duration = std::max(duration, lag_duration);
      }
    }
    replica.set_stall_ms(
        std::max<uint64_t>(replica.stall_ms(), duration / std::chrono::milliseconds(1)));
    if (GetStallDuration(replica) > replacement_timeout_ / 2)
      long_stall_times_[Slot(replica.slot())] = now;
    replica.set_has_recent_stall(long_stall_times_.contains(Slot(replica.slot())));
  }
}

}  // namespace spantree
