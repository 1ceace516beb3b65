#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>
#include <set>

#include "graph/parallel_for.h"
#include "graph/random_splice.h"
#include "shard/segment_builder.h"
#include "shard/segment_labeller.h"

namespace spantree {
namespace {

constexpr uint32_t kSiteCount = 50;

LinkBlock DrawLinks(std::mt19937_64& random, size_t link_count, uint64_t id_count) {
  const uint64_t cost_count = uint64_t{1} << random() % 30;
  LinkBlock links(link_count);
  for (Link& link : links) {
    link = {LinkId(random() % id_count), SiteId(random() % kSiteCount),
            SiteId(random() % kSiteCount),
            Cost::FromDecimal(static_cast<int64_t>(random() % cost_count) - 2)};
  }
  return links;
}

TEST(SegmentBuilderTest, KeepsTheLastLinkOfEachIdInKeyOrder) {
  SetComputeThreadCount(3);
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    // The large input has distinct ids with equal 32-bit hashes.
    const size_t max_block_size = seed == 0 ? 150'000 : 30;
    const uint64_t id_count = seed == 0 ? 2'000'000 : 1 + random() % 500;
    std::vector<LinkBlock> blocks(seed == 0 ? 5 : random() % 5);
    std::map<LinkId, Link> last_links;
    for (LinkBlock& block : blocks) {
      block = DrawLinks(random, random() % max_block_size, id_count);
      for (const Link& link : block) last_links[link.id] = link;
    }
    std::vector<Link> expected;
    expected.reserve(last_links.size());
    for (const auto& [id, link] : last_links) expected.push_back(link);
    std::ranges::sort(expected, IsLighter);
    std::vector<Link> links;
    for (const Segment& part : BuildUnlabelledParts(std::move(blocks))) {
      std::ranges::copy(part.links(), std::back_inserter(links));
    }
    EXPECT_TRUE(links == expected) << "seed=" << seed;
  }
  SetComputeThreadCount(1);
}

// The replicas of a slot exchange blocks by their indexes.
TEST(SegmentLabellerTest, ListsEachSiteOnceInAnOrderIndependentOfTheThreadCount) {
  constexpr uint64_t kDistinctSiteCount = 30'000;
  LinkBlock links;
  for (uint64_t index = 0; index < 3 * kDistinctSiteCount; ++index) {
    links.push_back({LinkId(index), SiteId(MixBits(index % kDistinctSiteCount)),
                     SiteId(MixBits(MixBits(index) % 100)), Cost::FromDecimal(index % 7)});
  }
  const auto list_sites = [&](size_t thread_count) {
    SetComputeThreadCount(thread_count);
    const SegmentLabeller labeller(BuildUnlabelledParts({links}), /*links_per_block=*/1000);
    std::vector<SiteId> sites;
    for (size_t index = 0; index < labeller.block_count(); ++index) {
      std::ranges::copy(labeller.ListSites(index), std::back_inserter(sites));
    }
    return sites;
  };
  const std::vector<SiteId> sites = list_sites(8);
  EXPECT_TRUE(sites == list_sites(1));
  EXPECT_EQ(sites.size(), kDistinctSiteCount);
  EXPECT_EQ(std::set(sites.begin(), sites.end()).size(), kDistinctSiteCount);
}

TEST(SegmentLabellerTest, MovesBlocksOfAnyEpochsToTheLast) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Segment> segments(1 + random() % 3);
    for (Segment& segment : segments) {
      segment = BuildUnlabelledParts({DrawLinks(random, random() % 100, 1000)}).front();
    }
    SegmentLabeller labeller(std::move(segments),
                             /*links_per_block=*/1 + random() % 8);
    std::vector<TourPosition> positions(kSiteCount);
    for (uint32_t site = 0; site < kSiteCount; ++site) positions[site] = TourPosition(1 + site);
    std::vector<size_t> block_indexes(labeller.block_count());
    std::iota(block_indexes.begin(), block_indexes.end(), 0);
    std::ranges::shuffle(block_indexes, random);
    for (const size_t block_index : block_indexes) {
      std::vector<TourPosition> labels;
      for (const SiteId site : labeller.ListSites(block_index)) {
        labels.push_back(positions[site.value]);
      }
      labeller.SetLabels(block_index, labels);
      while (random() % 2 == 0) {
        const Splice splice = MakeRandomSplice(random, 2 * kSiteCount, 1 + random() % 10);
        for (TourPosition& position : positions) position = splice.Translate(position);
        labeller.ApplySplice(splice);
      }
    }
    for (const Segment& segment : std::move(labeller).FinishSegments()) {
      for (size_t index = 0; index < segment.links().size(); ++index) {
        const Link& link = segment.links()[index];
        const Label expected =
            IsSelfLoop(link) ? Label()
                             : Label{positions[link.site_a.value], positions[link.site_b.value]};
        ASSERT_EQ((*segment.labels)[index].position_a, expected.position_a) << "seed=" << seed;
        ASSERT_EQ((*segment.labels)[index].position_b, expected.position_b) << "seed=" << seed;
      }
    }
  }
}

}  // namespace
}  // namespace spantree
