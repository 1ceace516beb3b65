// The origin's part in one slot query: it sends the query to the cells until the results of one
// epoch cover the slots that the answer needs, and then requests the searches of that epoch.
// Destroying it stops it.
#pragma once

#include <deque>
#include <set>

#include "cluster/codec/slot_query.h"
#include "cluster/epoch/forest_replica.h"

namespace spantree {

struct SlotQueryOutcome {
  LinkAnalysis analysis;
  wire::SlotQueryResult result;  // With one element per slot, in slot order.
  std::set<Slot> late_slots;     // The hedged slots whose primaries have not answered.
};

class SlotQueryRound {
 public:
  // `callback` must destroy the round.
  SlotQueryRound(Member& member, const ForestReplica& replica, wire::SlotQuery query,
                 Callback<SlotQueryOutcome> callback)
      : member_(member),
        replica_(replica),
        query_(std::move(query)),
        callback_(std::move(callback)) {}

  void StartQuery();
  void HandleCellResult(const wire::SlotQueryResult& result);
  // The replica may have a new epoch.
  void HandleProgress();

 private:
  void StartLookups();
  void SendQuery(const wire::SlotQuery& query);
  // Sends the query, then again after `delay`, twice that, and so on.
  void RepeatQuery(Duration delay);
  void HedgeMissingSlots(Duration delay);
  void HandleLookupTimeout();
  // Unless `is_final`, a slot whose no-ops start too late awaits its other replicas.
  std::optional<SlotQueryOutcome> FindOutcome(const std::string& epoch_id, bool is_final) const;
  void CompleteLookups(SlotQueryOutcome outcome);
  // Repeats itself, which recovers lost messages and shows that each searching replica is alive.
  void RequestSearches();
  void HandleSearchResult(const wire::SlotQueryResult& result);
  void CompleteQuery(Result<SlotQueryOutcome> outcome);

  Member& member_;
  const ForestReplica& replica_;
  wire::SlotQuery query_;
  Callback<SlotQueryOutcome> callback_;
  std::set<NodeId> recipients_;
  std::deque<std::pair<std::string, SlotQueryPlan>> plans_;  // By epoch_id, oldest first.
  std::map<std::string, wire::SlotQueryResult> results_;     // By epoch_id.
  // Present in the second phase. Its certificate covers the finished searches.
  std::optional<SlotQueryOutcome> outcome_;
  std::map<Slot, TimePoint> search_contact_times_;  // Of the unfinished searches.
  Lifetime phase_lifetime_;
  Lifetime lifetime_;
};

}  // namespace spantree
