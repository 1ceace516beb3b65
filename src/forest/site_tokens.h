#pragma once

#include <bit>

#include "graph/large_vector.h"
#include "graph/splice.h"

namespace spantree {

// Which positions of a tour are the tokens of sites or of the root.
class SiteTokens {
 public:
  // Only the root's token is set.
  explicit SiteTokens(uint32_t tour_length);

  // Both ignore positions past the end of the tour.
  void SetToken(TourPosition position, bool is_site);
  // Sets the positions to which `splice` maps those of `source`.
  void CopyTokens(const SiteTokens& source, const Splice& splice);
  // Must follow all changes. Returns the number of set positions.
  uint32_t ComputeRanks();

  // The number of set positions before `position`.
  uint32_t GetRank(TourPosition position) const {
    const RankWord word = words_[position.value / 32];
    return word.rank + std::popcount(word.bits & ((1U << (position.value % 32)) - 1));
  }
  [[gnu::always_inline]] void PrefetchRank(TourPosition position) const {
    __builtin_prefetch(&words_[position.value / 32]);
  }
  uint32_t tour_length() const { return tour_length_; }
  size_t CountBytes() const { return words_.size() * sizeof(RankWord); }

 private:
  struct RankWord {
    uint32_t bits;
    uint32_t rank;
  };

  uint32_t tour_length_;
  LargeVector<RankWord> words_;
};

}  // namespace spantree
