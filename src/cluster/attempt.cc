#include "cluster/attempt.h"

#include <algorithm>

#include "cluster/certificate_merge.h"
#include "cluster/tour_codec.h"
#include "graph/check.h"
#include "graph/link_codec.h"

namespace spantree {

Attempt::Attempt(std::shared_ptr<const ForestView> base, std::span<const Update> updates,
                 uint32_t slot_count)
    : base_(std::move(base)),
      cuts_(FindCuts(*base_, updates)),
      encoded_fragments_(EncodeFragments(cuts_.fragments)),
      is_covered_(slot_count),
      is_hedged_(slot_count) {
  id_.set_base_epoch(base_->GetEpoch().value);
  id_.set_version((base_->GetVersion() + updates.size()).value);
  id_.set_tour_hash(base_->GetTourHash());
}

bool Attempt::Matches(const wire::AttemptId& id) const {
  if (id.base_epoch() != id_.base_epoch()) return false;
  SPANTREE_CHECK(id.tour_hash() == id_.tour_hash(), "base_epoch={} tour_hash={} expected={}",
                 id.base_epoch(), id.tour_hash(), id_.tour_hash());
  return id.version() == id_.version();
}

bool Attempt::NeedsSearch(const wire::WorkRequest::Slot& replica) const {
  if (IsCovered(replica.slot())) return false;
  return !replica.is_secondary() || IsHedged(replica.slot()) ||
         (replica.is_eager() && !spare_results_.contains(replica.slot()));
}

void Attempt::HedgeSlot(Slot slot) {
  is_hedged_[slot] = true;
  if (const auto spare = spare_results_.extract(slot)) AddSlotResult(spare.mapped());
}

std::vector<Slot> Attempt::ListMissingSlots() const {
  std::vector<Slot> slots;
  for (Slot slot = 0; slot < is_covered_.size(); ++slot) {
    if (!IsCovered(slot)) slots.push_back(slot);
  }
  return slots;
}

std::vector<Slot> Attempt::ListLateSlots() const {
  std::vector<Slot> slots;
  for (const CoveredSlot& covered : covered_slots_) {
    if (covered.is_from_secondary) slots.push_back(covered.slot);
  }
  return slots;
}

size_t Attempt::CountSlotsCoveredBefore(std::span<const Slot> slots) const {
  return std::ranges::find_first_of(covered_slots_, slots, {}, &CoveredSlot::slot) -
         covered_slots_.begin();
}

void Attempt::AddSlotResult(const wire::SlotResult& result) {
  if (!Matches(result.attempt()) || IsCovered(result.slot())) return;
  if (result.is_from_secondary() && !IsHedged(result.slot())) {
    spare_results_.emplace(result.slot(), result);
    return;
  }
  if (!classified_links_.contains(result.slot())) {
    if (result.part() == wire::SlotResult::CERTIFICATE) return;
    ClassifyLinks(*base_, cuts_, DecodeList<Link>(result.changed_links()),
                  classified_links_[result.slot()]);
  }
  if (result.part() == wire::SlotResult::CHANGED_LINKS) return;
  Candidates candidates = std::move(classified_links_.extract(result.slot()).mapped());
  is_covered_[result.slot()] = true;
  covered_slots_.push_back({result.slot(), result.is_from_secondary(), EncodeList(candidates.light),
                            DecodeList<CrossingLink>(result.certificate()),
                            std::move(candidates.crossing)});
}

void Attempt::AddCellResult(const wire::CellResult& result) {
  if (!Matches(result.attempt())) return;
  const size_t previous_count = covered_slots_.size();
  for (const wire::CellResult::Slot& slot : result.slots()) {
    if (IsCovered(slot.slot())) continue;
    is_covered_[slot.slot()] = true;
    covered_slots_.push_back({slot.slot(), slot.is_from_secondary(), slot.light_links(), {}, {}});
  }
  if (covered_slots_.size() > previous_count) {
    covered_slots_.back().certificate = DecodeList<CrossingLink>(result.crossing_links());
  }
}

// Sparsification: the merged certificate has at most one link per cut.
std::vector<CrossingLink> Attempt::MergeCrossingLinks(size_t skipped_count) const {
  std::vector<std::span<const CrossingLink>> certificates;
  std::vector<CrossingLink> heavy_links;
  for (const CoveredSlot& covered : std::span(covered_slots_).subspan(skipped_count)) {
    certificates.emplace_back(covered.certificate);
    heavy_links.insert(heavy_links.end(), covered.heavy_links.begin(), covered.heavy_links.end());
  }
  UnionFind groups(cuts_.fragments.count);
  KeepSpanningForest(heavy_links, groups);
  certificates.emplace_back(heavy_links);
  return MergeCertificates(std::move(certificates), cuts_.fragments.count);
}

wire::CellResult Attempt::MergeResults(size_t skipped_count) const {
  wire::CellResult result;
  *result.mutable_attempt() = id_;
  for (const CoveredSlot& covered : std::span(covered_slots_).subspan(skipped_count)) {
    wire::CellResult::Slot& slot = *result.add_slots();
    slot.set_slot(covered.slot);
    slot.set_is_from_secondary(covered.is_from_secondary);
    slot.set_light_links(covered.light_links);
  }
  result.set_crossing_links(EncodeList(MergeCrossingLinks(skipped_count)));
  return result;
}

Candidates Attempt::MergeCandidates() const {
  std::vector<Link> light_links;
  for (const CoveredSlot& covered : covered_slots_) {
    const std::vector<Link> links = DecodeList<Link>(covered.light_links);
    light_links.insert(light_links.end(), links.begin(), links.end());
  }
  return {MergeCrossingLinks(0), std::move(light_links)};
}

std::string Attempt::PlanDelta(Candidates candidates) const {
  return spantree::PlanDelta(*base_, cuts_, std::move(candidates));
}

}  // namespace spantree
