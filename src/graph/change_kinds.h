// Distinguishes the swaps of a TreeChange from its reprices.
#pragma once

#include <algorithm>
#include <span>

#include "graph/query.h"

namespace spantree {

// Views of a TreeChange. A moved link leaves with its old sites and enters with its new ones.
struct ChangeKinds {
  std::span<const Link> entered;
  std::span<const Link> left;
  std::span<const Link> repriced;
  std::span<const Link> repriced_at_old_costs;  // In the same order.
};

// Forest::ApplyDelta puts the repriced links last in both lists, in the same order.
inline ChangeKinds SplitByKind(const TreeChange& change) {
  const std::span<const Link> removed = change.removed;
  const std::span<const Link> added = change.added;
  const auto is_reprice = [](const Link& before, const Link& after) {
    return before.id == after.id && before.site_a == after.site_a && before.site_b == after.site_b;
  };
  const auto last_swap =
      std::mismatch(removed.rbegin(), removed.rend(), added.rbegin(), added.rend(), is_reprice);
  const size_t repriced_count = last_swap.first - removed.rbegin();
  return {.entered = added.first(added.size() - repriced_count),
          .left = removed.first(removed.size() - repriced_count),
          .repriced = added.last(repriced_count),
          .repriced_at_old_costs = removed.last(repriced_count)};
}

}  // namespace spantree
