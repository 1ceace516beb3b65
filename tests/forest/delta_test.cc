#include "forest/delta.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "graph/check.h"
#include "graph/column_codec.h"

namespace spantree {
namespace {

Delta MakeDelta() {
  return {.base_tour_hash = 0x0123456789abcdef,
          .has_cuts = true,
          .removed_links = {LinkId(1), LinkId(~uint64_t{0})},
          .added_links = {{{Cost::FromDecimal(-5), LinkId(2)}, {TourPosition(3), TourPosition(4)}}},
          .repriced_links = {{Cost::FromDecimal(6), LinkId(7)}},
          .removed_virtual_links = {SiteId(8)},
          .new_sites = {SiteId(9)},
          .reclaimed_sites = {SiteId(10)}};
}

TEST(DeltaTest, RoundTrips) {
  EXPECT_EQ(DecodeDelta(EncodeDelta(MakeDelta())), MakeDelta());
  EXPECT_EQ(DecodeDelta(EncodeDelta({})), Delta());
}

TEST(DeltaTest, ReadsTheUndividedListsOfVersion2) {
  Delta expected = {.base_tour_hash = 7, .has_cuts = true};
  ColumnWriter writer;
  for (const uint64_t value : {7UL, 1UL, 3 * kColumnChunkSize}) writer.WriteValue(value);
  writer.WriteColumn(3 * kColumnChunkSize, [&](size_t index) {
    return expected.removed_links.emplace_back(MixBits(index)).value;
  });
  for (int empty_list = 0; empty_list < 5; ++empty_list) writer.WriteValue(0);
  EXPECT_EQ(DecodeDelta('\2' + std::move(writer).TakeBytes()), expected);
  EXPECT_EQ(DecodeDelta(EncodeDelta(expected)), expected);
}

TEST(DeltaTest, HasDocumentedSize) {
  constexpr uint64_t kSwapCount = 1000;
  constexpr uint32_t kTourLength = 15'000'001;
  Delta delta;
  for (uint64_t index = 0; index < kSwapCount; ++index) {
    delta.removed_links.emplace_back(MixBits(4 * index));
    delta.added_links.push_back(
        {{Cost::FromDecimal(static_cast<int64_t>(index * index)), LinkId(MixBits(4 * index + 1))},
         {TourPosition(MixBits(4 * index + 2) % kTourLength),
          TourPosition(MixBits(4 * index + 3) % kTourLength)}});
  }
  EXPECT_LE(EncodeDelta(delta).size(), kSwapCount * (8 + 17));
}

TEST(DeltaTest, RejectsWrongLength) {
  const std::string encoded = EncodeDelta(MakeDelta());
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_THROW(DecodeDelta(encoded.substr(0, size)), InvariantViolation) << "size=" << size;
  }
  EXPECT_THROW(DecodeDelta(encoded + '\0'), InvariantViolation);
}

TEST(DeltaTest, RejectsUnknownFormatVersion) {
  std::string encoded = EncodeDelta({});
  encoded[0] = 99;
  EXPECT_THAT([&] { DecodeDelta(encoded); },
              testing::ThrowsMessage<InvariantViolation>(testing::HasSubstr("format_version=99")));
}

}  // namespace
}  // namespace spantree
