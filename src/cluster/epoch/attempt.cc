#include "cluster/epoch/attempt.h"

#include <algorithm>

#include "cluster/codec/tour_codec.h"
#include "graph/check.h"
#include "graph/link_codec.h"

namespace spantree {
namespace {

template <class Element>
void AppendElements(const std::vector<Element>& elements, std::vector<Element>& output) {
  output.insert(output.end(), elements.begin(), elements.end());
}

}  // namespace

Attempt::Attempt(std::shared_ptr<const ForestView> base, Version version,
                 std::span<const Update> updates, uint32_t slot_count)
    : base_(std::move(base)),
      cuts_(FindCuts(*base_, updates)),
      encoded_fragments_(EncodeFragments(cuts_.fragments)),
      is_covered_(slot_count),
      is_hedged_(slot_count),
      has_primary_result_(slot_count) {
  id_.set_base_epoch(base_->GetEpoch().value);
  id_.set_version(version.value);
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
    if (!has_primary_result_[covered.slot()]) slots.push_back(covered.slot());
  }
  return slots;
}

size_t Attempt::CountSlotsCoveredBefore(std::span<const Slot> slots) const {
  return std::ranges::find_first_of(covered_slots_, slots, {}, &CoveredSlot::slot) -
         covered_slots_.begin();
}

void Attempt::AddSlotResult(const wire::SlotResult& result) {
  if (!Matches(result.attempt())) return;
  if (!result.is_from_secondary() && result.part() != wire::SlotResult::CHANGED_LINKS) {
    has_primary_result_[result.slot()] = true;
  }
  if (IsCovered(result.slot())) return;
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
  CoveredSlot& covered = covered_slots_.emplace_back();
  covered.result.set_slot(result.slot());
  covered.result.set_is_from_secondary(result.is_from_secondary());
  covered.result.set_light_links(EncodeList(candidates.light));
  covered.result.set_unlabelled_light_links(EncodeList(candidates.unlabelled_light));
  covered.crossing_links = DecodeList<LabelledLink>(result.certificate());
  AppendElements(candidates.crossing, covered.crossing_links);
}

void Attempt::AddCellResult(const wire::CellResult& result) {
  if (!Matches(result.attempt())) return;
  const size_t previous_count = covered_slots_.size();
  for (const wire::CellResult::Slot& slot : result.slots()) {
    if (!slot.is_from_secondary()) has_primary_result_[slot.slot()] = true;
    if (IsCovered(slot.slot())) continue;
    is_covered_[slot.slot()] = true;
    covered_slots_.push_back({slot, {}});
  }
  if (covered_slots_.size() > previous_count) {
    covered_slots_.back().crossing_links = DecodeList<LabelledLink>(result.crossing_links());
  }
}

std::vector<LabelledLink> Attempt::ListCrossingLinks(size_t skipped_count) const {
  std::vector<LabelledLink> links;
  for (const CoveredSlot& covered : std::span(covered_slots_).subspan(skipped_count)) {
    AppendElements(covered.crossing_links, links);
  }
  return links;
}

wire::CellResult Attempt::MergeResults(size_t skipped_count) const {
  wire::CellResult result;
  *result.mutable_attempt() = id_;
  for (const CoveredSlot& covered : std::span(covered_slots_).subspan(skipped_count)) {
    *result.add_slots() = covered.result;
  }
  // Sparsification: the merged certificate has at most one link per cut.
  std::vector<LabelledLink> links = ListCrossingLinks(skipped_count);
  KeepSpanningForest(links, cuts_.fragments);
  result.set_crossing_links(EncodeList(links));
  return result;
}

Candidates Attempt::MergeCandidates() const {
  Candidates candidates = {.crossing = ListCrossingLinks(0)};
  for (const CoveredSlot& covered : covered_slots_) {
    AppendElements(DecodeList<LabelledLink>(covered.result.light_links()), candidates.light);
    AppendElements(DecodeList<Link>(covered.result.unlabelled_light_links()),
                   candidates.unlabelled_light);
  }
  return candidates;
}

std::string Attempt::PlanDelta(Candidates candidates) const {
  return spantree::PlanDelta(*base_, cuts_, std::move(candidates));
}

}  // namespace spantree
