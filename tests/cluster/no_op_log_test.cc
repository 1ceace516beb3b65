#include "cluster/slot/no_op_log.h"

#include <gtest/gtest.h>

namespace spantree {
namespace {

TEST(NoOpLogTest, DropsOldestBatchesAndReportsWhereItStarts) {
  NoOpLog log(Version(0), /*max_bytes=*/10'000);
  for (uint64_t version = 0; version < 5000; version += 1000) {
    log.AddBatch(Version(version), Version(version + 1000), /*update_count=*/1000,
                 std::vector<uint32_t>(1000));
  }
  wire::NoOpReport::Slot result;
  log.FillResult({Version(1), Version(4000)}, result);
  EXPECT_EQ(result.first_version(), 3001U);
  ASSERT_EQ(result.no_ops_size(), 1);
  EXPECT_EQ(result.no_ops(0).from_version(), 3000U);
}

}  // namespace
}  // namespace spantree
