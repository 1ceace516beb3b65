// Computes the maxima of ascents: paths from a site toward the root.
//
// Walking the tour from a point in either direction, the links of its ascent are the tokens at
// which the depth reaches a new minimum. Minimum depths alone select the groups and chunks that
// have such tokens, so their scans are queued and prefetched.
#pragma once

#include "forest/tour_reader.h"

namespace spantree {

class AscentQueue {
 public:
  explicit AscentQueue(const TourReader& reader);

  // Raises *result, by the next FlushScans, to the maximum between the ancestors of `cursor` at
  // `depth` and at the lower `target_depth`.
  void AddAscent(const Cursor& cursor, Direction direction, int depth, int target_depth,
                 Token* result);
  void FlushScans();

 private:
  // The maximum of a whole ascent, which is its own parent, or of a part that the table will cache.
  struct Frame {
    Token maximum;
    Token* output;
    uint32_t parent;
  };
  // Its depths are relative to the group.
  struct GroupScan {
    const Group* group;
    uint32_t frame;
    int depth;
    int target_depth;
    int min_depth;
    Direction direction;
  };
  struct ChunkScan {
    const Chunk* chunk;
    uint32_t frame;
    uint8_t size;
    uint8_t closer_count;
    uint8_t offset;
    uint8_t skip_count;
    uint8_t link_count;
    Direction direction;
  };
  // A scan for which the group's whole ascent is read, as tokens_[first_token, end_token).
  struct CacheFill {
    GroupScan scan;
    size_t first_token;
    size_t end_token;
  };
  static constexpr uint32_t kNoFrame = UINT32_MAX;

  void RaiseFrame(uint32_t frame, Token token) {
    frames_[frame].maximum = reader_.GetHeavier(frames_[frame].maximum, token);
  }
  // Both visit the children beyond `lane`, and return the depth that they reach.
  int AscendTable(uint32_t level, uint32_t parent, int lane, Direction direction, int depth,
                  int target_depth, uint32_t frame);
  int AscendGroup(const Group& group, int lane, Direction direction, int depth, int target_depth,
                  uint32_t frame);
  void AddChunkScan(const Group& group, int lane, ChunkScan scan);
  void ExpandGroupScans();
  void RunChunkScans();
  void FillCache(const CacheFill& fill);

  const TourReader reader_;
  std::vector<Frame> frames_;
  std::vector<GroupScan> group_scans_;
  std::vector<ChunkScan> chunk_scans_;
  std::vector<CacheFill> fills_;
  size_t token_count_ = 0;            // Of chunk_scans_.
  std::vector<const Token*> tokens_;  // In their order, each toward the root.
};

}  // namespace spantree
