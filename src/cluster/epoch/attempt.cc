#include "cluster/epoch/attempt.h"

#include "cluster/codec/tour_codec.h"

namespace spantree {

wire::AttemptId MakeAttemptId(const ForestView& base, Version version) {
  wire::AttemptId id;
  id.set_base_epoch(base.GetEpoch().value);
  id.set_base_version(base.GetVersion().value);
  id.set_tour_hash(base.GetTourHash());
  id.set_version(version.value);
  return id;
}

<<<<<<< HEAD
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
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}  // namespace

Attempt::Attempt(std::shared_ptr<const ForestView> base, std::span<const Update> updates,
                 uint32_t slot_count)
    : base_(std::move(base)),
      cuts_(FindCuts(*base_, updates)),
      encoded_fragments_(EncodeFragments(cuts_.fragments)),
      is_covered_(slot_count),
      is_hedged_(slot_count),
      has_primary_result_(slot_count) {
  id_.set_base_epoch(base_->GetEpoch().value);
  id_.set_version((base_->GetVersion() + updates.size()).value);
  id_.set_tour_hash(base_->GetTourHash());
=======
bool HasBase(const wire::AttemptId& id, const ForestView& view) {
  return IsSameAttempt(id, MakeAttemptId(view, Version(id.version())));
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}

bool IsSameAttempt(const wire::AttemptId& left, const wire::AttemptId& right) {
  return left.base_epoch() == right.base_epoch() && left.base_version() == right.base_version() &&
         left.tour_hash() == right.tour_hash() && left.version() == right.version();
}

Attempt::Attempt(std::shared_ptr<const ForestView> base_view, std::span<const Update> updates)
    : base(std::move(base_view)),
      id(MakeAttemptId(*base, base->GetVersion() + updates.size())),
      cuts(FindCuts(*base, updates)),
      encoded_fragments(std::make_shared<SharedPayload>(EncodeFragments(cuts.fragments))) {}

}  // namespace spantree
