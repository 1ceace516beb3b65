#include "forest/site_tokens.h"

namespace spantree {

SiteTokens::SiteTokens(uint32_t tour_length)
    : tour_length_(tour_length), words_(tour_length / 32 + 1) {
  words_[0].bits = 1;
}

void SiteTokens::SetToken(TourPosition position) {
  if (position.value < tour_length_) words_[position.value / 32].bits |= 1U << position.value % 32;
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
