// One attempt at an epoch on one forest replica: its cuts, and the candidates of the slots that are
// covered so far. Abandoning it changes nothing.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "forest/epoch.h"
#include "wire/cluster.pb.h"

namespace spantree {

class Attempt {
 public:
  // `updates` are those from the version of `base` on.
  Attempt(std::shared_ptr<const ForestView> base, Version version, std::span<const Update> updates,
          uint32_t slot_count);

  const wire::AttemptId& id() const { return id_; }
  Epoch base_epoch() const { return base_->GetEpoch(); }
  Version version() const { return Version(id_.version()); }
  uint64_t update_count() const { return version() - base_->GetVersion(); }
  const Fragments& fragments() const { return cuts_.fragments; }
  const std::string& encoded_fragments() const { return encoded_fragments_; }

  bool Matches(const wire::AttemptId& id) const;
  bool IsCovered(Slot slot) const { return is_covered_[slot]; }
  // A secondary replica searches only if it is eager or its slot is hedged.
  bool NeedsSearch(const wire::WorkRequest::Slot& replica) const;
  size_t GetCoveredCount() const { return covered_slots_.size(); }
  bool CoversAllSlots() const { return covered_slots_.size() == is_covered_.size(); }

  // The number of slots that were covered before the first of `slots`, or in all if none is.
  size_t CountSlotsCoveredBefore(std::span<const Slot> slots) const;

  std::vector<Slot> ListMissingSlots() const;
  // The slots that only secondary replicas have covered. A primary that was overtaken but has
  // answered since would not have delayed the attempt.
  std::vector<Slot> ListLateSlots() const;

  bool IsHedged(Slot slot) const { return is_hedged_[slot]; }
  // Accepts the results of secondary replicas for `slot`, including one that has been set aside.
  void HedgeSlot(Slot slot);
  // Both ignore a result of another attempt, or one that covers no further slot.
  void AddSlotResult(const wire::SlotResult& result);
  void AddCellResult(const wire::CellResult& result);

  // The merged result of the covered slots, except the `skipped_count` that were covered first.
  wire::CellResult MergeResults(size_t skipped_count) const;
  // Requires CoversAllSlots.
  Candidates MergeCandidates() const;
  std::string PlanDelta(Candidates candidates) const;

 private:
  struct CoveredSlot {
    wire::CellResult::Slot result;
    // A cell's merged certificate is stored with the last slot that it covers.
    std::vector<LabelledLink> crossing_links;

    Slot slot() const { return result.slot(); }
  };

  std::vector<LabelledLink> ListCrossingLinks(size_t skipped_count) const;

  const std::shared_ptr<const ForestView> base_;
  const EpochCuts cuts_;
  const std::string encoded_fragments_;
  wire::AttemptId id_;
  std::vector<bool> is_covered_;
  std::vector<bool> is_hedged_;
  std::vector<bool> has_primary_result_;
  std::map<Slot, wire::SlotResult> spare_results_;  // From secondaries of slots not hedged.
  std::map<Slot, Candidates> classified_links_;     // Of split results that lack their certificate.
  std::vector<CoveredSlot> covered_slots_;
};

}  // namespace spantree
