// The links of a slot at a later version than its checkpoint's, without a slot replica.
#pragma once

#include "io/checkpoint_file.h"
#include "io/lifetime.h"
#include "log/log_client.h"

namespace spantree {

using EncodedUpdates = std::shared_ptr<std::string>;

// Reads the updates of `slot` in (after_version, through_version]. Waits for the log, and fails if
// that does not continue `after_version`. `lifetime` cancels it.
void ReadSlotUpdates(LogClient& log, Lifetime& lifetime, Slot slot, Version after_version,
                     Version through_version, const Callback<EncodedUpdates>& callback,
                     const EncodedUpdates& earlier_updates = std::make_shared<std::string>());

// Blocking. Passes each link of `checkpoint`, as it is after `encoded_updates`, to `sink` once.
// A null `checkpoint` is the empty slot.
void ReplaySlot(CheckpointReader* checkpoint, Slot slot, std::string_view encoded_updates,
                const std::function<void(std::span<const Link>)>& sink);

}  // namespace spantree
