#include "cluster/control/restart_monitor.h"

#include <algorithm>

namespace spantree {

RestartMonitor::RestartMonitor(const State& state, TimePoint now)
    : boot_count_(state.boot_count()),
      is_in_crash_loop_(state.is_in_crash_loop()),
      second_boot_time_(now - Duration(state.second_boot_age_us())),
      last_boot_time_(now - Duration(state.last_boot_age_us())),
      active_time_(now - Duration(state.idle_duration_us())),
      checkpoint_version_(state.checkpoint_version()) {}

std::optional<RestartMonitor::State> RestartMonitor::EncodeState(Address service,
                                                                 TimePoint now) const {
  if (boot_count_ == 0) return std::nullopt;
  State state;
  state.set_node(service.node);
  state.set_service(static_cast<uint32_t>(service.service));
  state.set_boot_count(boot_count_);
  state.set_second_boot_age_us((now - second_boot_time_).count());
  state.set_last_boot_age_us((now - last_boot_time_).count());
  state.set_idle_duration_us((now - active_time_).count());
  state.set_is_in_crash_loop(is_in_crash_loop_);
  state.set_checkpoint_version(checkpoint_version_.value);
  return state;
}

void RestartMonitor::RecordReport(const wire::ServiceReport& report, TimePoint now,
                                  const ClusterOptions& options, bool needs_truncation) {
  // Consecutive reports without last_reply are retries, or boots that end before their second
  // report.
  const bool is_new_boot =
      !report.has_last_reply() &&
      (has_last_reply_ || now - active_time_ >= options.replacement_timeout / 4);
  has_last_reply_ = report.has_last_reply();
  if (is_new_boot) {
    active_time_ = last_boot_time_ = now;
    if (++boot_count_ <= 2) second_boot_time_ = now;
    is_in_crash_loop_ |= now - second_boot_time_ > options.replacement_timeout;
  }
  const auto& replicas = report.replicas();
  if (!replicas.empty()) active_time_ = now;
  bool has_recovered = now - active_time_ >= options.replacement_timeout / 2;
  if (!replicas.empty() && std::ranges::all_of(replicas, &wire::ReplicaReport::is_serving)) {
    Version min_version(UINT64_MAX);
    bool are_checkpoints_current = true;
    for (const wire::ReplicaReport& replica : replicas) {
      min_version = std::min(min_version, Version(replica.checkpoint_version()));
      are_checkpoints_current &= replica.checkpoint_version() >= replica.replayed_version();
    }
    has_recovered =
        !needs_truncation || min_version > checkpoint_version_ || are_checkpoints_current;
    checkpoint_version_ = min_version;
  }
  if (has_recovered) {
    boot_count_ = 0;
    if (is_in_crash_loop_) recovery_time_ = now;
    is_in_crash_loop_ = false;
  }
}

}  // namespace spantree
