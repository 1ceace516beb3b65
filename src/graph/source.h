// A source is a named feed of updates, whose writer stores its offset with them (docs/updates.md).
#pragma once

#include <optional>
#include <string>

#include "graph/ids.h"

namespace spantree {

inline constexpr size_t kMaxSourceCount = 1024;
inline constexpr size_t kMaxSourceNameBytes = 128;
inline constexpr size_t kMaxSourceOffsetBytes = 1024;

struct SourceState {
  std::string name;
  std::optional<std::string> offset;
  // Stored by the requests without an offset that followed the last one with an offset.
  uint64_t updates_after_offset = 0;
  // The last one that opened the source, even if it has ended. Absent after a restore.
  std::optional<SessionId> session;

  friend bool operator==(const SourceState&, const SourceState&) = default;
};

}  // namespace spantree
