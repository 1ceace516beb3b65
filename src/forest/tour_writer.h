// Writes the version of the tour that results from a splice. It copies only the chunks in which an
// interval ends or a token changes, and the groups that have those or a reversed link.
#pragma once

#include "forest/tour_reader.h"
#include "forest/tour_splice.h"

namespace spantree {

struct PlacedToken {
  Token token;
  uint32_t position;
  TokenKind kind;
};

struct TourEdit {
  std::span<const TourInterval> intervals;
  // Both by position, and ended by a token at UINT32_MAX.
  std::span<const PlacedToken> inserted_tokens;  // In the new tour, between the intervals.
  std::span<const PlacedToken> replaced_tokens;  // In the old tour. They keep their kinds.
};

// Returns the new groups in order, and adds what they replace to `garbage`, whose death is the new
// sequence. `table` must be the newest version of `store`.
std::vector<GroupList> WriteTour(const TourTable& table, const TourEdit& edit, TourStore& store,
                                 Garbage& garbage);

}  // namespace spantree
