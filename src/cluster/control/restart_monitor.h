// Detects a forest or shard service that restarts repeatedly without completing its checkpoints.
// Its reports prevent the timeout of an unreachable service, and each boot resets its checkpoint
// interval and its ProgressMonitor, so it would block the truncation of the log indefinitely.
//
// A gateway has no replicas, so its monitor detects a node that is never up for long.
#pragma once

#include <optional>

#include "cluster/topology/config.h"
#include "graph/ids.h"
#include "io/runtime.h"

namespace spantree {

// The boot count returns to 0 when one boot has had no replica for half of the replacement timeout,
// or when all replicas serve. While writes await a truncation of the log (`needs_truncation`),
// their checkpoints must also be current or have advanced.
class RestartMonitor {
 public:
  using State = wire::OutageNotice::Restarts;

  RestartMonitor() = default;
  // Continues the count of another leader. The time without a leader does not count.
  RestartMonitor(const State& state, TimePoint now);

  // Returns nullopt while the boot count is 0.
  std::optional<State> EncodeState(Address service, TimePoint now) const;
  void RecordReport(const wire::ServiceReport& report, TimePoint now, const ClusterOptions& options,
                    bool needs_truncation);

  // The service has booted again more than the replacement timeout after its second boot. Only a
  // boot sets this, so a load may take any time.
  bool is_in_crash_loop() const { return is_in_crash_loop_; }
  // Also before the replacement timeout.
  bool has_restarted_repeatedly() const { return boot_count_ > 2; }
  // False while the same repair may have ended the crash loops of this service and of `peer`.
  bool HasBootedSinceRecoveryOf(const RestartMonitor& peer) const {
    return last_boot_time_ >= peer.recovery_time_;
  }

 private:
  int boot_count_ = 0;
  bool is_in_crash_loop_ = false;
  bool has_last_reply_ = true;  // Of the previous report.
  TimePoint second_boot_time_;
  TimePoint last_boot_time_;
  TimePoint recovery_time_ = TimePoint::min();  // The end of the last crash loop.
  TimePoint active_time_;       // Of the last boot, or the last report with a replica.
  Version checkpoint_version_;  // The lowest claim in the last report in which all replicas served.
};

}  // namespace spantree
