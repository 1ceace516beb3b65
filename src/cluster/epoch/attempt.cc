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
  return IsSameAttempt(id, MakeAttemptId(view, Version(id.version())));
}

bool IsSameAttempt(const wire::AttemptId& left, const wire::AttemptId& right) {
  return left.base_epoch() == right.base_epoch() && left.base_version() == right.base_version() &&
         left.tour_hash() == right.tour_hash() && left.version() == right.version();
}

Attempt::Attempt(std::shared_ptr<const ForestView> base_view, Version version,
                 std::span<const Update> updates)
    : base(std::move(base_view)),
      id(MakeAttemptId(*base, version)),
      update_count(updates.size()),
      cuts(FindCuts(*base, updates)),
      encoded_fragments(std::make_shared<SharedPayload>(EncodeFragments(cuts.fragments))) {}

}  // namespace spantree
