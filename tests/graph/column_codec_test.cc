#include <gtest/gtest.h>

#include <random>

#include "graph/check.h"
#include "graph/link_codec.h"
#include "graph/small_tasks.h"

namespace spantree {
namespace {

// Covers constant blocks, common divisors, common and individual widths, and all 64 widths.
std::vector<uint64_t> DrawColumn(std::mt19937_64& random) {
  std::vector<uint64_t> values(random() % (3 * kColumnBlockSize));
  const uint64_t minimum = random() % 2 * random();
  const uint64_t divisor = random() % 2 == 0 ? 1 : random() % 20;
  const uint64_t min_shift = random() % 64;
  const uint64_t shift_count = random() % 2 == 0 ? 1 : 64 - min_shift;
  for (uint64_t& value : values) {
    const uint64_t shift = min_shift + random() % shift_count;
    value = minimum + divisor * (random() >> shift);
  }
  return values;
}

TEST(ColumnCodecTest, ColumnsRoundTrip) {
  std::mt19937_64 random(1);
  std::vector<std::vector<uint64_t>> columns(3000);
  ColumnWriter writer;
  for (std::vector<uint64_t>& column : columns) {
    column = DrawColumn(random);
    writer.WriteValue(column.size());
    writer.WriteColumn(column.size(), [&](size_t index) { return column[index]; });
  }
  const std::string encoded = std::move(writer).TakeBytes();
  ColumnReader reader(encoded);
  for (const std::vector<uint64_t>& expected : columns) {
    std::vector<uint64_t> column(reader.ReadValue());
    reader.ReadColumn(column.size(), [&](size_t index, uint64_t value) { column[index] = value; });
    ASSERT_EQ(column, expected);
  }
  reader.CheckEnd();
}

TEST(ColumnCodecTest, ArbitraryLinksRoundTripAndTruncationIsRejected) {
  std::mt19937_64 random(2);
  const SmallTasks small_tasks;
  for (const size_t link_count :
       {0UL, 1UL, 2UL, kColumnChunkSize, kColumnChunkSize + 1, 3 * kColumnChunkSize}) {
    std::vector<Link> links;
    std::vector<LabelledLink> labelled_links;
    const auto draw_position = [&] { return TourPosition(static_cast<uint32_t>(random())); };
    while (links.size() < link_count) {
      links.push_back({LinkId(random()), SiteId(random()), SiteId(random()),
                       Cost::FromKey(static_cast<int64_t>(random()))});
      labelled_links.push_back({GetKey(links.back()),
                                {draw_position(), draw_position()},
                                static_cast<uint16_t>(random())});
    }
    EXPECT_EQ(DecodeList<LabelledLink>(EncodeList(labelled_links)), labelled_links);
    const std::string encoded = EncodeList(links);
    EXPECT_EQ(DecodeList<Link>(encoded), links);
    if (link_count == 0) continue;
    EXPECT_THROW(DecodeList<Link>(encoded.substr(0, encoded.size() - 1)), InvariantViolation);
  }
}

TEST(ColumnCodecTest, RejectsChunksWithWrongByteCounts) {
  for (const uint64_t byte_count : {0UL, 3UL, 1000UL, 1UL << 63, ~0UL}) {
    ColumnWriter writer;
    writer.WriteValue(2 * kColumnChunkSize);
    writer.WriteColumn(2, [&](size_t) { return byte_count; });
    const std::string encoded = std::move(writer).TakeBytes() + std::string(2000, '\0');
    EXPECT_THROW(DecodeList<LinkId>(encoded), InvariantViolation) << "byte_count=" << byte_count;
  }
}

TEST(ColumnCodecTest, DenseIdsAndShortCostsTakeFewBytes) {
  std::vector<Link> links;
  for (uint64_t id = 1'000'000; id < 1'001'000; ++id) {
    links.push_back({LinkId(id), SiteId(id), SiteId(id + 1),
                     Cost::FromDecimal(static_cast<int64_t>(100 + MixBits(id) % 100), -2)});
  }
  EXPECT_LT(EncodeList(links).size(), 5 * links.size());
}

}  // namespace
}  // namespace spantree
