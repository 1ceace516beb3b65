// A generation acknowledges no write once a later one runs at the address of one of its nodes.
#pragma once

#include <fmt/format.h>

#include <optional>

#include "io/result.h"
#include "wire/placement.pb.h"

namespace spantree {

// Returns the refusal of writes, with the remedy, or nullopt if `placement` permits them.
inline std::optional<Error> CheckRecoveredNodes(const wire::Placement& placement) {
  if (placement.recovered_nodes().empty()) return std::nullopt;
  const wire::RecoveredNode& first = placement.recovered_nodes(0);
  return Error{
      wire::UNAVAILABLE,
      fmt::format("this generation refuses writes, because node {} has been recovered without it, "
                  "as generation {}. Each may have acknowledged writes that the other lacks. To "
                  "keep the recovered cluster, export those and stop this generation's nodes. To "
                  "keep this one, stop the recovered nodes, and start them with empty data "
                  "directories or remove them from this cluster",
                  first.node(), first.generation_id())};
}

}  // namespace spantree
