// What the three parties to a slot query share (docs/analysis.md).
//
// A slot replica holds only its latest epoch, so no party can choose the epoch of the answer.
// Instead the cells repeat the query at each epoch, every result names its epoch, and the origin
// answers at the first epoch for which it has its own view and a result of every slot that it
// needs. In that first phase the slots only look up links, and take a snapshot if links are cut. In
// a second phase, one replica of each slot searches its snapshot of the chosen epoch on a lane.
#pragma once

#include <map>

#include "forest/link_analysis.h"
#include "io/runtime.h"

namespace spantree {

// The limits on a query's wait for its round, on the first phase, and on the whole round.
inline constexpr Duration kSlotQueueTimeout = std::chrono::seconds(3);
inline constexpr Duration kSlotLookupTimeout = std::chrono::seconds(1);
inline constexpr Duration kSlotRoundTimeout = std::chrono::seconds(5);
// Each party drops its state of a query after this long without a message about it. It exceeds the
// time for which an epoch occupies a service thread.
inline constexpr Duration kSlotContactTimeout = std::chrono::seconds(2);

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

}  // namespace spantree
