#include "log/lost_versions.h"

#include <gtest/gtest.h>

namespace spantree {
namespace {

// Restore i has the backup version 10i + 5 and the base version 10i + 10.
TEST(LostVersionsTest, EveryLostVersionStaysRefusedAndRecentCoveredOnesAreAccepted) {
  wire::LostVersions encoded;
  for (uint64_t count = 1; count <= 20; ++count) {
    const Version base_version(10 * count);
    AddLostVersions(encoded, Version(10 * count - 5), base_version);
    ASSERT_TRUE(AreLostVersionsValid(encoded, base_version));
    EXPECT_FALSE(AreLostVersionsValid(encoded, Version(base_version.value - 1)));
    const LostVersions lost_versions(encoded);
    for (uint64_t version = 0; version <= base_version.value + 5; ++version) {
      const bool is_merged = version > 5 && version / 10 + LostVersions::kMaxRangeCount <= count;
      EXPECT_EQ(lost_versions.CheckVersion(Version(version)).has_value(),
                version % 10 > 5 || is_merged)
          << "count=" << count << " version=" << version;
    }
    encoded = lost_versions.EncodeRanges();
  }
  encoded.mutable_ranges()->SwapElements(0, 1);
  EXPECT_FALSE(AreLostVersionsValid(encoded, Version(1000)));
}

TEST(LostVersionsTest, BaseVersionDirectlyAfterTheBackupLosesNothing) {
  wire::LostVersions encoded;
  AddLostVersions(encoded, Version(5), Version(6));
  EXPECT_TRUE(encoded.ranges().empty());
}

}  // namespace
}  // namespace spantree
