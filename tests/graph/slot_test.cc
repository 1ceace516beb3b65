#include "graph/slot.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace spantree {
namespace {

Slot DrawSlot(std::mt19937_64& random, uint32_t max_count) {
  const uint32_t count = 1 + random() % max_count;
  return Slot(random() % count, count);
}

TEST(SlotTest, BoundariesAreExactlyWhereTheIndexChanges) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 10'000; ++round) {
    const Slot slot = DrawSlot(random, round % 2 == 0 ? 20 : kMaxSlotCount);
    const auto get_index = [&](uint64_t hash) { return hash * slot.count() / kSlotHashCount; };
    ASSERT_EQ(get_index(slot.first_hash()), slot.index()) << slot;
    ASSERT_EQ(get_index(slot.end_hash() - 1), slot.index()) << slot;
    ASSERT_EQ(get_index(slot.end_hash()), slot.index() + 1) << slot;
  }
}

TEST(SlotTest, CoverageIsTheUnionOfItsSlots) {
  // Each count up to 8 divides this one, so each of those slots is a union of unit slots.
  constexpr uint32_t kUnitCount = 840;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    SlotCoverage coverage;
    std::vector<bool> covered_units(kUnitCount);
    const auto is_covered = [&](Slot unit) -> bool { return covered_units[unit.index()]; };
    for (int round = 0; round < 12; ++round) {
      const Slot slot = DrawSlot(random, 8);
      const std::vector<Slot> units = ListOverlappingSlots(slot, kUnitCount);
      ASSERT_EQ(units.size(), kUnitCount / slot.count());
      ASSERT_EQ(coverage.ContainsSlot(slot), std::ranges::all_of(units, is_covered));
      ASSERT_EQ(coverage.OverlapsSlot(slot), std::ranges::any_of(units, is_covered));
      coverage.AddSlot(slot);
      for (const Slot unit : units) covered_units[unit.index()] = true;
      const auto covered_count = std::ranges::count(covered_units, true);
      ASSERT_EQ(coverage.IsComplete(), covered_count == kUnitCount);
      ASSERT_NEAR(coverage.GetFraction() * kUnitCount, covered_count, 0.001);
      const LinkId id(random());
      ASSERT_EQ(coverage.ContainsLink(id), covered_units[GetSlotIndex(id, kUnitCount)]);
    }
  }
}

}  // namespace
}  // namespace spantree
