// One version of the tour: its groups in order. A rank is the index of one of them. Each edit
// writes a new table, of about 30 bytes per 700 sites. Immutable, apart from cached maxima.
#pragma once

#include "forest/tour_store.h"

namespace spantree {

// A group, apart from its position and depth.
struct GroupSummary {
  uint32_t index;
  uint32_t id;
  uint16_t token_count;
  uint16_t closer_count;
  uint16_t opener_count;
};

using GroupList = UninitializedVector<GroupSummary>;

class TourTable {
 public:
  static constexpr uint32_t kFanout = 16;

  struct Entry {
    uint32_t start;
    int32_t depth;  // Before its first token.
    uint32_t group_index;
    uint32_t group_id;
  };
  // Level 0 has an element per group, and each other level one per kFanout of the level below.
  struct Level {
    std::vector<int32_t> min_depths;  // Padded to a multiple of kFanout.
    // Atomic; above level 0. By Direction: the maximum of the ascent from this element's minimum
    // depth to that of the next sibling with a lower one. 0 until a reader has computed it.
    mutable std::vector<std::array<Token, 2>> cached_maxima;
  };

  // Adds the concatenation of `parts` to `store` as its newest version, garbage.death.
  TourTable(std::span<const GroupList> parts, Garbage garbage, TourStore& store);
  TourTable(const TourTable&) = delete;
  TourTable& operator=(const TourTable&) = delete;
  ~TourTable() { *is_released_ = true; }

  Sequence sequence() const { return sequence_; }
  const RecordDirectory& site_directory() const { return site_directory_; }
  const RecordDirectory& link_directory() const { return link_directory_; }
  const Level& GetLevel(size_t level) const { return levels_[level]; }

  uint32_t GetGroupCount() const { return entries_.size() - 1; }
  uint32_t GetTourLength() const { return entries_.back().start; }
  // The entry at GetGroupCount() is the end of the tour.
  const Entry& GetEntry(uint32_t rank) const { return entries_[rank]; }
  int GetMinDepth(uint32_t rank) const { return levels_[0].min_depths[rank]; }
  GroupSummary GetSummary(uint32_t rank) const {
    const Entry& entry = entries_[rank];
    const Entry& next = entries_[rank + 1];
    return {entry.group_index, entry.group_id, static_cast<uint16_t>(next.start - entry.start),
            static_cast<uint16_t>(entry.depth - GetMinDepth(rank)),
            static_cast<uint16_t>(next.depth - GetMinDepth(rank))};
  }

  // An id that this version lacks has rank 0.
  const uint32_t& GetRankOf(uint32_t group_id) const {
    return ranks_by_id_[group_id < ranks_by_id_.size() ? group_id : 0];
  }
  // A rank at or shortly before that of `position`.
  const uint32_t& GetRankBefore(uint32_t position) const {
    return ranks_by_position_[position >> kPositionShift];
  }
  uint32_t FindRankAt(uint32_t position) const {
    uint32_t rank = GetRankBefore(position);
    while (entries_[rank + 1].start <= position) ++rank;
    return rank;
  }
  // Of the groups [begin, end), or INT32_MAX if there are none.
  int FindMinDepth(uint32_t begin, uint32_t end) const;

 private:
  static constexpr int kPositionShift = 11;

  void BuildUpperLevels();

  Sequence sequence_;
  RecordDirectory site_directory_;
  RecordDirectory link_directory_;
  std::vector<Entry> entries_;
  std::vector<Level> levels_;
  std::vector<uint32_t> ranks_by_id_;
  std::vector<uint32_t> ranks_by_position_;
  TourStore::ReleaseFlag is_released_;
};

}  // namespace spantree
