// The timeouts of the queries that need the slots (docs/analysis.md), which gateways also know.
#pragma once

#include "io/runtime.h"

namespace spantree {

// The limits on a query's wait for its round, on the silence of a slot, and on the whole round.
inline constexpr Duration kSlotQueueTimeout = std::chrono::seconds(3);
inline constexpr Duration kSlotLookupTimeout = std::chrono::seconds(1);
inline constexpr Duration kSlotRoundTimeout = std::chrono::seconds(5);

<<<<<<< HEAD
// Equal for a forest and a slot replica exactly if both are at the same committed epoch.
std::string EncodeEpochId(Epoch epoch, Version version, uint64_t tour_hash);
// The epoch_id of the results of `query` that a forest replica at `view` can use.
std::string GetEpochId(const wire::SlotQuery& query, const ForestView& view);

// A query at one epoch. Equal on all forest replicas.
struct SlotQueryPlan {
  SlotQueryPlan(const wire::SlotQuery& query, std::shared_ptr<const ForestView> view,
                uint32_t slot_count);

  LinkAnalysis analysis;
  std::map<Slot, wire::SlotTask::Slot> tasks;  // Of the slots that the answer needs.
};

// Both results must be of one query and epoch.
void MergeSlotQueryResults(const wire::SlotQueryResult& source, wire::SlotQueryResult& target);
wire::Message MakeSlotQueryResultMessage(wire::SlotQueryResult result);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
// Equal for a forest and a slot replica exactly if both are at the same committed epoch.
std::string EncodeEpochId(Epoch epoch, Version version, uint64_t tour_hash);
// The epoch_id of the results of `query` that a forest replica at `view` can use.
std::string GetEpochId(const wire::SlotQuery& query, const ForestView& view);

// A query at one epoch. Equal on all forest replicas.
struct SlotQueryPlan {
  SlotQueryPlan(const wire::SlotQuery& query, std::shared_ptr<const ForestView> view,
                uint32_t slot_count);

  LinkAnalysis analysis;
  std::map<Slot, wire::SlotTask::Slot> tasks;  // Of the slots that the answer needs.
};

// Both results must be of one query and epoch.
void MergeSlotQueryResults(const wire::SlotQueryResult& source, wire::SlotQueryResult& target);
void SendSlotQueryResult(Runtime& runtime, NodeId forest, wire::SlotQueryResult result);
=======
// Such a request may take up to kSlotRoundTimeout, so a gateway does not hedge it by time.
inline bool SearchesSlots(const wire::AnalysisRequest& request) {
  return request.needs_tolerance() || request.has_what_if_updates();
}
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)

}  // namespace spantree
