// The blocks of a slot's checkpoint are arrays of its links.
#pragma once

#include <algorithm>

#include "graph/array_codec.h"
#include "graph/link.h"
#include "graph/slot.h"
#include "io/file_system.h"

namespace spantree {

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
