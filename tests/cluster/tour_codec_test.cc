#include "cluster/codec/tour_codec.h"

#include <gtest/gtest.h>

#include "graph/check.h"
#include "graph/column_codec.h"
#include "graph/random_splice.h"
#include "graph/small_tasks.h"

namespace spantree {
namespace {

TEST(TourCodecTest, SpliceRoundTrips) {
  const SmallTasks small_tasks;
  std::mt19937_64 random(1);
  EXPECT_EQ(DecodeSplice(EncodeSplice(Splice())).piece_count(), 1);
  for (const uint32_t tour_length : {2U, 100U, 15'000'000U, UINT32_MAX}) {
    for (const size_t piece_count : {0, 1, 10, 5000}) {
      const Splice splice = MakeRandomSplice(random, tour_length, piece_count);
      const Splice decoded = DecodeSplice(EncodeSplice(splice));
      EXPECT_TRUE(std::ranges::equal(decoded.offsets().steps(), splice.offsets().steps()))
          << "tour_length=" << tour_length << " piece_count=" << piece_count;
    }
  }
}

TEST(TourCodecTest, SpliceWithGapsRoundTrips) {
  const SmallTasks small_tasks;
  std::mt19937_64 random(1);
  for (const uint32_t tour_length : {2U, 100U, 15'000'000U, UINT32_MAX}) {
    for (const size_t piece_count : {0, 1, 10, 5000}) {
      const Splice splice = MakeRandomSpliceWithGaps(random, tour_length, piece_count);
      const Splice decoded = DecodeSplice(EncodeSplice(splice));
      ASSERT_TRUE(std::ranges::equal(decoded.offsets().steps(), splice.offsets().steps()))
          << "tour_length=" << tour_length << " piece_count=" << piece_count;
      ASSERT_EQ(ListLastSources(decoded), ListLastSources(splice));
    }
  }
}

// Both pieces start 5 positions before the next one. The rank code 0 means the next rank.
std::string EncodeTwoPieces(uint64_t second_rank_code, uint64_t source_gap, uint64_t target_gap) {
  ColumnWriter writer;
  writer.WriteValue(2);
  writer.WriteColumn(2, [&](size_t index) { return index * second_rank_code; });
  for (const uint64_t value : {uint64_t{5}, source_gap, target_gap}) {
    writer.WriteColumn(2, [&](size_t) { return value; });
  }
  return std::move(writer).TakeBytes();
}

TEST(TourCodecTest, RejectsSpliceWithRepeatedRank) {
  // Both codes mean rank 0.
  EXPECT_THROW(DecodeSplice(EncodeTwoPieces(1, 0, 0)), InvariantViolation);
}

TEST(TourCodecTest, RejectsSpliceWithInconsistentGaps) {
  EXPECT_EQ(DecodeSplice(EncodeTwoPieces(0, 4, 4)).GetLastSource(1), 5);
  EXPECT_THROW(DecodeSplice(EncodeTwoPieces(0, 5, 5)), InvariantViolation);
  EXPECT_THROW(DecodeSplice(EncodeTwoPieces(0, 1, 2)), InvariantViolation);
  EXPECT_THROW(DecodeSplice(EncodeTwoPieces(0, 0, uint64_t{1} << 32)), InvariantViolation);
}

// The fragment numbers are arbitrary rather than nested, so that every transition occurs.
TEST(TourCodecTest, FragmentsRoundTrip) {
  const SmallTasks small_tasks;
  std::mt19937_64 random(2);
  for (const uint32_t fragment_count : {1, 2, 5, 1000}) {
    Fragments fragments{.count = fragment_count, .tour_length = UINT32_MAX};
    const auto draw_fragment = [&] { return static_cast<uint32_t>(random() % fragment_count); };
    std::vector<StepFunction::Step> steps;
    for (const uint32_t start :
         MakeRandomBoundaries(random, UINT32_MAX, 200 + 5 * fragment_count)) {
      steps.push_back({start, draw_fragment()});
      const Link link{.id = LinkId(random()),
                      .cost = Cost::FromKey(static_cast<int64_t>(random()))};
      fragments.dearer_links.push_back({link, draw_fragment(), draw_fragment()});
    }
    std::ranges::sort(fragments.dearer_links, IsLighter, &CrossingLink::link);
    fragments.by_position = StepFunction(std::move(steps));

    const Fragments decoded = DecodeFragments(EncodeFragments(fragments));
    EXPECT_EQ(decoded.count, fragments.count);
    EXPECT_EQ(decoded.tour_length, fragments.tour_length);
    EXPECT_TRUE(std::ranges::equal(decoded.by_position.steps(), fragments.by_position.steps()));
    const std::vector<CrossingLink>& links = fragments.dearer_links;
    ASSERT_EQ(decoded.dearer_links.size(), links.size());
    for (size_t index = 0; index < links.size(); ++index) {
      const auto& [bound, fragment_a, fragment_b] = decoded.dearer_links[index];
      EXPECT_EQ(fragment_a, links[index].fragment_a);
      EXPECT_EQ(fragment_b, links[index].fragment_b);
      EXPECT_GE(GetKey(bound), GetKey(links[index].link));
      const size_t last_index = std::min(index + links.size() / 64, links.size() - 1);
      EXPECT_LE(GetKey(bound), GetKey(links[last_index].link));
    }
  }
}

}  // namespace
}  // namespace spantree
