// The blocks of a slot's checkpoint are arrays of its links.
#pragma once

#include <algorithm>

#include "graph/array_codec.h"
#include "graph/link.h"
#include "graph/slot.h"
#include "io/file_system.h"

namespace spantree {

// A file records the name under which it was written, and the name identifies the slot. It omits
// the count with which the cluster was founded; `founding_slot_count` is 0 if that never changed.
inline std::string FormatSlotCheckpointName(Slot slot, uint32_t founding_slot_count) {
  return founding_slot_count == 0 || slot.count() == founding_slot_count
             ? fmt::format("slot-{}.checkpoint", slot.index())
             : fmt::format("slot-{}-of-{}.checkpoint", slot.index(), slot.count());
}

// Throws CorruptionError unless `block` holds links of `slot`. Without a stored origin that is
// the only way to tell the checkpoint of another slot.
inline void CheckSlotBlock(Slot slot, std::string_view block) {
  const auto is_in_slot = [&](const Link& link) { return slot.ContainsLink(link.id); };
  if (block.size() % sizeof(Link) != 0 ||
      !std::ranges::all_of(DecodeArray<Link>(block), is_in_slot)) {
    throw CorruptionError(
        fmt::format("the checkpoint of slot {} of {} has a block that is not of this slot",
                    slot.index(), slot.count()));
  }
}

}  // namespace spantree
