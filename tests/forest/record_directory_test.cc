#include "forest/record_directory.h"

#include <gtest/gtest.h>

namespace spantree {
namespace {

// Record i has the id i / 3, so each id has up to three records.
void ReadIds(std::span<const uint32_t> indexes, uint64_t* ids) {
  for (const uint32_t index : indexes) *ids++ = index / 3;
}

bool HasIndex(const RecordDirectory& directory, uint32_t index) {
  return directory.FindIndex(index / 3, [=](uint32_t found) { return found == index; }) == index;
}

TEST(RecordDirectoryTest, CopiesKeepTheirEntriesWhileTheDirectoryGrowsAndErases) {
  constexpr uint32_t kRoundSize = 2000;
  RecordDirectory directory;
  std::vector<RecordDirectory> copies;
  for (uint32_t round = 0; round < 12; ++round) {
    std::vector<uint32_t> indexes(kRoundSize);
    std::iota(indexes.begin(), indexes.end(), 1 + round * kRoundSize);
    directory.InsertIndexes(indexes, ReadIds);
    std::erase_if(indexes, [](uint32_t index) { return index % 4 != 0; });
    directory.EraseIndexes(indexes, ReadIds);
    copies.push_back(directory);
  }
  for (size_t round = 0; round < copies.size(); ++round) {
    for (uint32_t index = 1; index <= (round + 1) * kRoundSize; ++index) {
      ASSERT_EQ(HasIndex(copies[round], index), index % 4 != 0) << "round=" << round;
    }
  }
}

}  // namespace
}  // namespace spantree
