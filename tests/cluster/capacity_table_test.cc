#include "cluster/control/capacity_table.h"

#include <gtest/gtest.h>

namespace spantree {
namespace {

NodeLoad MakeLoad(uint64_t limit_bytes, uint64_t forest_bytes, int slot_count,
                  uint64_t bytes_per_slot = 100) {
  return {limit_bytes, forest_bytes, slot_count * bytes_per_slot, slot_count};
}

TEST(CapacityTableTest, LoadProvesTheCapacityOfEqualAndLargerNodesOnly) {
  CapacityTable table;
  table.RecordLoads(std::array{MakeLoad(1000, 0, 8), MakeLoad(2000, 500, 3)});
  EXPECT_FALSE(table.GetCapacity(900).CanHoldReplicas(/*has_forest=*/false, 1));
  EXPECT_EQ(table.GetCapacity(999).slot_count, 8);
  EXPECT_FALSE(table.GetCapacity(1000).CanHoldReplicas(/*has_forest=*/true, 0));
  EXPECT_EQ(table.GetCapacity(3000).slot_count, 8);
  EXPECT_EQ(table.GetCapacity(3000).slot_count_with_forest, 3);
}

TEST(CapacityTableTest, LoadOfAFailedNodeCountsUntilTheGraphGrows) {
  CapacityTable table;
  table.RecordLoads(std::array{MakeLoad(1000, 0, 8), MakeLoad(1000, 500, 3)});
  table.RecordLoads(std::array{MakeLoad(9000, 500, 1)});
  EXPECT_EQ(table.GetCapacity(1000).slot_count_with_forest, 3);
  table.RecordLoads(std::array{MakeLoad(9000, 510, 1)});
  EXPECT_FALSE(table.GetCapacity(1000).CanHoldReplicas(/*has_forest=*/true, 0));
  EXPECT_EQ(table.GetCapacity(1000).slot_count, 8);
  // The small node serves, but lags.
  table.RecordLoads(std::array{MakeLoad(1000, 0, 8), MakeLoad(9000, 510, 8, 110)});
  EXPECT_EQ(table.GetCapacity(1000).slot_count, 0);
}

}  // namespace
}  // namespace spantree
