// Decides, on the log leader, when no epoch can commit because the forest or a slot has no serving
// replica. A new write is then refused, since a stored one would time out with an unknown outcome.
#pragma once

#include <optional>
#include <span>

#include "cluster/control/health_summary.h"

namespace spantree {

class ReplicaOutageMonitor {
 public:
  explicit ReplicaOutageMonitor(const Timeouts& timeouts) : call_timeout_(timeouts.call_timeout) {}

  // Returns the refusal for new writes, if any. Call it at least once per report interval.
  // `unserved_sets` have no serving replica according to `reports`.
  std::optional<Error> CheckOutage(const ReportTable& reports,
                                   std::span<const ReplicaSetId> unserved_sets, Epoch last_epoch,
                                   TimePoint now);

 private:
  const Duration call_timeout_;
  // The term and the last epoch since `outage_start_time_`.
  std::pair<uint64_t, Epoch> progress_;
  std::optional<TimePoint> outage_start_time_;
};

}  // namespace spantree
