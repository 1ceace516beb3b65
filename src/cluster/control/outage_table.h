// How long each failed service has been failing, according to the last log leader. Its successor
// continues these durations, since it would otherwise start the replacement timeout again.
//
// Durations need no common clock, and the time without a leader does not count. A member that
// misses a notice at worst replaces a service early that is down when that member is elected.
#pragma once

#include <map>
#include <optional>

#include "io/runtime.h"

namespace spantree {

class OutageTable {
 public:
  using Outages = std::map<Address, Duration>;

  // Zero for a service without an outage.
  Duration GetDuration(Address service) const;
  // On the leader of `term`. Returns the notice for the other log members, unless the table was and
  // remains empty.
  std::optional<wire::Message> PublishOutages(uint64_t term, Outages outages);
  void HandleNotice(const wire::OutageNotice& notice);

 private:
  Outages outages_;
};

}  // namespace spantree
