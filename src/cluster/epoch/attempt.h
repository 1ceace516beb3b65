// One attempt at an epoch: a base view, a later version, and the cuts of the updates between them.
// Immutable, so executors can read it. Abandoning it changes nothing.
#pragma once

#include <memory>

#include "cluster/codec/shared_payloads.h"
#include "forest/epoch.h"

namespace spantree {

<<<<<<< HEAD
class Attempt {
 public:
  // `updates` are those from the version of `base` on.
  Attempt(std::shared_ptr<const ForestView> base, Version version, std::span<const Update> updates,
          uint32_t slot_count);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
class Attempt {
 public:
  // `updates` are those from the version of `base` on.
  Attempt(std::shared_ptr<const ForestView> base, std::span<const Update> updates,
          uint32_t slot_count);
=======
wire::AttemptId MakeAttemptId(const ForestView& base, Version version);
// Competing deltas can lead to different views with one epoch number.
bool HasBase(const wire::AttemptId& id, const ForestView& view);
bool IsSameAttempt(const wire::AttemptId& left, const wire::AttemptId& right);
inline uint64_t CountUpdates(const wire::AttemptId& id) { return id.version() - id.base_version(); }
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)

struct Attempt {
  // `updates` are those from the version of `base_view` on.
  Attempt(std::shared_ptr<const ForestView> base_view, std::span<const Update> updates);

  const std::shared_ptr<const ForestView> base;
  const wire::AttemptId id;
  const EpochCuts cuts;
  const std::shared_ptr<const SharedPayload> encoded_fragments;
};

}  // namespace spantree
