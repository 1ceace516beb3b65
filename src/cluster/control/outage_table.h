// What a log leader must know from its predecessor before it has any reports: how long each failed
// service has been failing, and whose memory is full. It would otherwise start the replacement
// timeout again, and accept puts.
//
// Durations need no common clock, and the time without a leader does not count. Each member also
// stores the table. A stale one at worst replaces a service early that is down at the election.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "io/runtime.h"

namespace spantree {

class OutageTable {
 public:
  using Outages = std::map<Address, Duration>;

  // Zero for a service without an outage.
  Duration GetDuration(Address service) const;
  const std::set<Address>& full_services() const { return full_services_; }
  // On the leader of `term`. Returns the notice for the other log members, unless the table was and
  // remains empty and `is_notice_required` is false.
  std::optional<wire::Message> PublishOutages(uint64_t term, Outages outages,
                                              std::set<Address> full_services,
                                              bool is_notice_required);
  void HandleNotice(const wire::OutageNotice& notice);

  // The result changes rarely: durations are rounded down, and limited to just above `timeout`.
  wire::OutageNotice MakeStoredNotice(Duration timeout) const;

 private:
  bool IsEmpty() const { return outages_.empty() && full_services_.empty(); }

  Outages outages_;
  std::set<Address> full_services_;
};

}  // namespace spantree
