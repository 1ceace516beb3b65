// The timeouts of the queries that need the slots (docs/limits.md), which gateways also know.
#pragma once

#include "rpc/timeouts.h"

namespace spantree {

// The limits on a query's wait for its round, on the silence of a slot, and on the whole round.
inline constexpr Duration kSlotQueueTimeout = std::chrono::seconds(3);
inline constexpr Duration kSlotLookupTimeout = std::chrono::seconds(1);
inline constexpr Duration kSlotRoundTimeout = std::chrono::seconds(5);

inline Duration GetSlotRoundTimeout(const wire::AnalysisRequest& request) {
  return kSlotRoundTimeout + Timeouts::GetLargeRequestAllowance(request.what_if_update_count());
}

// Such a request may take up to kSlotRoundTimeout, so a gateway does not hedge it by time.
inline bool SearchesSlots(const wire::AnalysisRequest& request) {
  return request.needs_tolerance() || request.has_what_if_updates();
}

}  // namespace spantree
