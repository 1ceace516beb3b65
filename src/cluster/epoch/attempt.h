// One attempt at an epoch: a base view, a later version, and the cuts of the updates between them.
// Immutable, so executors can read it. Abandoning it changes nothing.
#pragma once

#include <memory>

#include "cluster/codec/shared_payloads.h"
#include "forest/epoch.h"

namespace spantree {

wire::AttemptId MakeAttemptId(const ForestView& base, Version version);
// Competing deltas can lead to different views with one epoch number.
bool HasBase(const wire::AttemptId& id, const ForestView& view);
bool IsSameAttempt(const wire::AttemptId& left, const wire::AttemptId& right);

struct Attempt {
  // `updates` are those between the version of `base_view` and `version`.
  Attempt(std::shared_ptr<const ForestView> base_view, Version version,
          std::span<const Update> updates);

  const std::shared_ptr<const ForestView> base;
  const wire::AttemptId id;
  const uint64_t update_count;
  const EpochCuts cuts;
  const std::shared_ptr<const SharedPayload> encoded_fragments;
};

}  // namespace spantree
