#include "forest/id_map.h"

#include <gtest/gtest.h>

#include "forest/id_filter.h"

#include "graph/slot.h"

namespace spantree {
namespace {

// With GetSlotIndex's hash, these ids would saturate a part of the filter and make the map
// quadratic.
TEST(IdMapTest, IdsOfOneSlotSpreadOverTheFilterAndTheMap) {
  constexpr uint32_t kIdCount = 1'000'000;
  IdFilter filter(kIdCount);
  IdMap map;
  map.Reserve(kIdCount);
  uint32_t false_positive_count = 0;
  for (uint64_t id = 0; map.size() < kIdCount; ++id) {
    if (GetSlotIndex(LinkId(id), /*slot_count=*/16) != 0) continue;
    false_positive_count += filter.Insert(id);
    ASSERT_LT(false_positive_count, kIdCount / 50);
    const auto index = static_cast<uint32_t>(map.size());
    map.Insert(id, index);
    ASSERT_EQ(map.FindIndex(id), index);
  }
}

}  // namespace
}  // namespace spantree
