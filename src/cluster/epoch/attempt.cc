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

bool HasBase(const wire::AttemptId& id, const ForestView& view) {
  return Epoch(id.base_epoch()) == view.GetEpoch() &&
         Version(id.base_version()) == view.GetVersion() && id.tour_hash() == view.GetTourHash();
}

bool IsSameAttempt(const wire::AttemptId& left, const wire::AttemptId& right) {
  return left.base_epoch() == right.base_epoch() && left.base_version() == right.base_version() &&
         left.tour_hash() == right.tour_hash() && left.version() == right.version() &&
         left.has_start_version() == right.has_start_version() &&
         left.start_version() == right.start_version();
}

Attempt::Attempt(std::shared_ptr<const ForestView> base_view, Version version,
                 std::span<const Update> updates)
    : base(std::move(base_view)),
      id(MakeAttemptId(*base, version)),
      update_count(updates.size()),
      cuts(FindCuts(*base, updates)),
      encoded_fragments(std::make_shared<SharedPayload>(EncodeFragments(cuts.fragments))) {}

Attempt::Attempt(std::shared_ptr<const ForestView> base_view, wire::AttemptId overlapped_id,
                 uint64_t epoch_update_count, std::string fragments)
    : base(std::move(base_view)),
      id(std::move(overlapped_id)),
      update_count(epoch_update_count),
      cuts{DecodeFragments(fragments)},
      encoded_fragments(std::make_shared<SharedPayload>(std::move(fragments))) {}

}  // namespace spantree
