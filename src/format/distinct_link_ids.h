// Refuses a repeated link id as soon as it is read, for an input that is stored while it is read.
// That needs all ids in memory, at 10 to 20 bytes each; DuplicateFinder needs less, but answers
// only at the end.
#pragma once

#include <array>
#include <string_view>

#include "graph/ids.h"
#include "graph/large_array.h"

namespace spantree {

inline constexpr std::string_view kRepeatedLinkIdRemedy =
    "give each link its own id, or add an op column if the later row is to replace the earlier one";

class DistinctLinkIds {
 public:
  DistinctLinkIds();

  // Adds the ids of the next rows, on the compute threads. Throws InputError for the first that an
  // earlier row had.
  void AddIds(std::span<const LinkId> ids);

 private:
  // A set of nonzero hashes with linear probing, because Boost's cannot be prefetched. The order of
  // the slots is that of the hashes, so growth accesses memory sequentially.
  struct Partition {
    size_t GetHomeIndex(uint64_t hash) const { return (__uint128_t{hash} * slots.size()) >> 64; }
    // Returns the slot that holds `hash`, or else the empty one that would.
    uint64_t& FindSlot(uint64_t hash);
    bool InsertHash(uint64_t hash);

    LargeArray<uint64_t> slots;
    size_t hash_count = 0;
  };

  // Inserts those of `hashes` whose partition is in [begin, end), in order. Returns the index of
  // the first that is not new, or else hashes.size().
  size_t InsertHashes(std::span<const uint64_t> hashes, size_t begin, size_t end);

  // Growing a single table would pause the input for longer than a bulk run's idle timeout.
  std::array<Partition, 256> partitions_;
  bool has_zero_hash_ = false;
  uint64_t row_count_ = 0;
};

}  // namespace spantree
