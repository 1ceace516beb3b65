// What a log leader must know from its predecessor before it has any reports: how long each failed
// service has been failing or restarting, and whose memory is full. It would otherwise start the
// replacement timeout again, and accept puts.
//
// Durations need no common clock, and the time without a leader does not count. Each member also
// stores the table, apart from the restarts. A stale one at worst replaces a service early that is
// down at the election.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/control/restart_monitor.h"

namespace spantree {

class OutageTable {
 public:
  using Outages = std::map<Address, Duration>;
  using Restarts = std::map<Address, RestartMonitor::State>;

  // Zero for a service without an outage.
  Duration GetDuration(Address service) const;
  RestartMonitor CreateRestartMonitor(Address service, TimePoint now) const;
  const std::set<Address>& full_services() const { return full_services_; }
  // On the leader of `term`. Returns the notice for the other log members, unless the table was and
  // remains empty and `is_notice_required` is false.
  std::optional<wire::Message> PublishOutages(uint64_t term, Outages outages, Restarts restarts,
                                              std::set<Address> full_services,
                                              bool is_notice_required);
  void HandleNotice(const wire::OutageNotice& notice);

  // The result changes rarely: durations are rounded down, and limited to just above `timeout`.
  wire::OutageNotice MakeStoredNotice(Duration timeout) const;

 private:
  bool IsEmpty() const { return outages_.empty() && restarts_.empty() && full_services_.empty(); }

  Outages outages_;
  Restarts restarts_;
  std::set<Address> full_services_;
};

}  // namespace spantree
