// A write that repeats the updates of its sequence, but not their site names or job checksum.
#include "log/catalog_fixture.h"

namespace spantree {
namespace {

class ReusedSequenceTest : public CatalogTest {
 protected:
  ReusedSequenceTest() { ResumeJob(/*key=*/7); }

  Result<VersionRange> SendWrite(uint64_t sequence, std::string site_names,
                                 std::optional<uint64_t> job_checksum = std::nullopt) {
    WriteRequest request = MakeSessionWrite(session, sequence);
    request.site_names = std::move(site_names);
    request.job_checksum = job_checksum;
    return cluster.Write(std::move(request));
  }
};

TEST_F(ReusedSequenceTest, UnstoredSiteNamesAreRefused) {
  ASSERT_TRUE(SendWrite(1, "Aachen\n"));
  ASSERT_TRUE(SendWrite(2, ""));
  EXPECT_EQ(GetErrorCode(SendWrite(1, "Bonn\n")), wire::SEQUENCE_CONFLICT);
  EXPECT_EQ(GetErrorCode(SendWrite(2, "Bonn\n")), wire::SEQUENCE_CONFLICT);
  EXPECT_EQ(SendWrite(1, "Aachen\n").value(), MakeRange(1, 1));
}

TEST_F(ReusedSequenceTest, UnstoredJobChecksumIsRefused) {
  ASSERT_TRUE(SendWrite(1, "", 10));
  EXPECT_EQ(GetErrorCode(SendWrite(1, "", 11)), wire::SEQUENCE_CONFLICT);
  EXPECT_EQ(SendWrite(1, "", 10).value(), MakeRange(1, 1));
  ASSERT_TRUE(SendWrite(2, ""));
  EXPECT_EQ(GetErrorCode(SendWrite(2, "", 20)), wire::SEQUENCE_CONFLICT);
  EXPECT_EQ(SendWrite(1, "", 10).value(), MakeRange(1, 1));
}

}  // namespace
}  // namespace spantree
