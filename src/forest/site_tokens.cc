#include "forest/site_tokens.h"

#include <algorithm>

namespace spantree {

// One more word, so that 32 bits can be read or written from any position.
SiteTokens::SiteTokens(uint32_t tour_length)
    : tour_length_(tour_length), words_(tour_length / 32 + 2) {
  words_[0].bits = 1;
}

void SiteTokens::SetToken(TourPosition position, bool is_site) {
  if (position.value >= tour_length_) return;
  uint32_t& bits = words_[position.value / 32].bits;
  const uint32_t mask = 1U << (position.value % 32);
  bits = is_site ? bits | mask : bits & ~mask;
}

void SiteTokens::CopyTokens(const SiteTokens& source, const Splice& splice) {
  const auto pieces = splice.offsets().steps();
  for (size_t index = 0; index < pieces.size(); ++index) {
    const StepFunction::Step later = pieces[std::min(index + kPrefetchDistance, pieces.size() - 1)];
    PrefetchRank(TourPosition(std::min(later.start + later.value, tour_length_)));
    uint32_t from = pieces[index].start;
    uint32_t to = from + pieces[index].value;
    if (from >= source.tour_length_ || to >= tour_length_) continue;
    uint32_t remaining = 1 + std::min({GetLastArgument(pieces, index) - from,
                                       source.tour_length_ - 1 - from, tour_length_ - 1 - to});
    for (; remaining > 0; from += 32, to += 32) {
      const uint32_t count = std::min(remaining, 32U);
      const RankWord* word = &source.words_[from / 32];
      const uint64_t window = (uint64_t{word[1].bits} << 32 | word[0].bits) >> (from % 32);
      const uint64_t bits = (window & ((uint64_t{1} << count) - 1)) << (to % 32);
      words_[to / 32].bits |= bits;
      words_[to / 32 + 1].bits |= bits >> 32;
      remaining -= count;
    }
  }
}

uint32_t SiteTokens::ComputeRanks() {
  uint32_t rank = 0;
  for (RankWord& word : words_) {
    word.rank = rank;
    rank += std::popcount(word.bits);
  }
  return rank;
}

}  // namespace spantree
