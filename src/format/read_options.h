// The parameters `consistency`, `min_version` and `at_version` of a read.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "graph/ids.h"

namespace spantree {

enum class Consistency : uint8_t {
  kLinearizable,  // Includes all that any client has observed. Needs the log's majority.
  kLocal,         // One forest replica answers, also in a partition.
};

struct ReadOptions {
  // Only a constraint: it never weakens `consistency`.
  std::optional<Version> min_version;
  Consistency consistency = Consistency::kLinearizable;
  // The version of a snapshot, which alone answers. `consistency` then has no effect.
  std::optional<Version> at_version;

  bool operator==(const ReadOptions&) const = default;
};

// Throws InputError.
Consistency ParseConsistency(std::string_view text);

// Returns the request target with the parameters that differ from their defaults.
std::string AppendReadOptions(std::string target, const ReadOptions& options);
// The target of a local read of the total. Status 410 shows that `min_version` is lost.
std::string FormatLocalTotalTarget(Version min_version);

}  // namespace spantree
