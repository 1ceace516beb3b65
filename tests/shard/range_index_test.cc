// Layouts and updates after which a range index could read as many entries as a scan.
#include <gtest/gtest.h>

#include <random>

#include "graph/parallel_for.h"
#include "graph/union_find.h"
#include "shard/link_store.h"
#include "shard/segment_builder.h"

namespace spantree {
namespace {

// A site's id is its tour position, and a link's id is its index in `links`.
class RangeIndexTest : public testing::Test {
 protected:
  ~RangeIndexTest() override {
    SetMaxGrainSizeForTesting(SIZE_MAX);
    SetComputeThreadCount(1);
  }

  uint32_t DrawBelow(uint32_t limit) { return random() % limit; }

  // Each link is heavier than all previous ones.
  LinkId AddLink(uint32_t position_a, uint32_t position_b) {
    const LinkId id(links.size());
    links.push_back({id, SiteId(position_a), SiteId(position_b),
                     Cost::FromKey(static_cast<int64_t>(id.value))});
    is_deleted.push_back(false);
    return id;
  }

  void LoadStore() {
    std::vector<SegmentEntry> entries;
    entries.reserve(links.size());
    for (const Link& link : links) {
      entries.push_back(
          {&link, {TourPosition(link.site_a.value), TourPosition(link.site_b.value)}});
    }
    std::vector<Segment> parts = {SortIntoSegment(entries)};
    IndexParts(parts);
    store = std::make_unique<LinkStore>(std::move(parts));
  }

  void DeleteLinks(std::span<const LinkId> ids) {
    std::vector<Update> updates;
    for (const LinkId id : ids) {
      updates.push_back(Update::MakeDelete(id));
      is_deleted[id.value] = true;
    }
    store->ApplyUpdates(updates, {});
  }

  // Returns the number of jobs.
  int FinishCompactions() {
    int job_count = 0;
    for (; const auto job = store->StartCompaction(); ++job_count) {
      job->run();
      job->finish();
    }
    return job_count;
  }

  std::vector<CrossingLink> RunKruskal(const Fragments& fragments) const {
    std::vector<CrossingLink> certificate;
    UnionFind groups(fragments.count);
    for (const Link& link : links) {
      if (certificate.size() + 1 == fragments.count) break;
      const uint32_t fragment_a = fragments.by_position.GetValue(link.site_a.value);
      const uint32_t fragment_b = fragments.by_position.GetValue(link.site_b.value);
      if (!is_deleted[link.id.value] && groups.Unite(fragment_a, fragment_b)) {
        certificate.push_back({link, fragment_a, fragment_b});
      }
    }
    return certificate;
  }

  // Also checks the certificate.
  uint64_t CountExaminedLinks(const Fragments& fragments) {
    const SearchResult result = store->Search({}, fragments, SearchMode::kIndex);
    EXPECT_EQ(result.certificate, RunKruskal(fragments));
    return result.examined_count;
  }

  // A chain of towns, each of which has an interval in both halves of the tour.
  static constexpr uint32_t kTownCount = 2000;
  static constexpr uint32_t kTownLength = 37;
  static constexpr uint32_t kChainLength = 2 * kTownCount * kTownLength;

  uint32_t DrawTownPosition(uint32_t town) {
    const uint32_t position = town * kTownLength + DrawBelow(kTownLength);
    return DrawBelow(2) == 0 ? position : kChainLength - 1 - position;
  }

  void AddTownLinks() {
    for (int index = 0; index < 200'000; ++index) {
      const uint32_t town = DrawBelow(kTownCount);
      AddLink(DrawTownPosition(town), DrawTownPosition(town));
    }
  }

  static Fragments CutChain(uint32_t fragment_count) {
    std::vector<StepFunction::Step> steps(size_t{2} * fragment_count);
    for (uint32_t index = 0; index < steps.size(); ++index) {
      steps[index] = {index * (kTownCount / fragment_count) * kTownLength,
                      std::min(index, 2 * fragment_count - 1 - index)};
    }
    return {StepFunction(steps), fragment_count, kChainLength};
  }

  std::mt19937_64 random{1};
  std::vector<Link> links;
  std::vector<bool> is_deleted;
  std::unique_ptr<LinkStore> store;
};

TEST_F(RangeIndexTest, LinksBetweenTwoIntervalsOfAFragmentAreSkipped) {
  AddTownLinks();
  for (uint32_t town = 1; town < kTownCount; ++town) {
    AddLink(DrawTownPosition(town - 1), DrawTownPosition(town));
  }
  LoadStore();
  EXPECT_LT(CountExaminedLinks(CutChain(8)), links.size() / 10);
  // These intervals are shorter than two blocks.
  EXPECT_LT(CountExaminedLinks(CutChain(50)), links.size() / 3);
}

TEST_F(RangeIndexTest, NeighbourOfAHubDoesNotReadItsLinks) {
  constexpr uint32_t kTourLength = 1'000'000;
  constexpr uint32_t kHubPosition = 500'000;
  for (int index = 0; index < 50'000; ++index) AddLink(kHubPosition, DrawBelow(kHubPosition));
  AddLink(kHubPosition + 1, 0);
  LoadStore();
  const Fragments cut = {StepFunction({{0, 0}, {kHubPosition + 1, 1}, {kHubPosition + 2, 0}}), 2,
                         kTourLength};
  EXPECT_LT(CountExaminedLinks(cut), 100);
}

// The lightest links join two regions, and die. They are too few for a rebuild of the base.
TEST_F(RangeIndexTest, DeadBoundaryLinksLeaveTheIndex) {
  constexpr uint32_t kRegionLength = 20'000;
  std::vector<LinkId> boundary_ids(7000);
  for (LinkId& id : boundary_ids) {
    id = AddLink(DrawBelow(kRegionLength), kRegionLength + DrawBelow(kRegionLength));
  }
  for (int index = 0; index < 200'000; ++index) {
    const uint32_t first = DrawBelow(2) * kRegionLength;
    AddLink(first + DrawBelow(kRegionLength), first + DrawBelow(kRegionLength));
  }
  AddLink(0, kRegionLength);
  LoadStore();
  const Fragments cut = {StepFunction({{0, 0}, {kRegionLength, 1}}), 2, 2 * kRegionLength};
  DeleteLinks(boundary_ids);
  for (int search = 0; search < 10; ++search) {
    CountExaminedLinks(cut);
    FinishCompactions();
  }
  EXPECT_LT(CountExaminedLinks(cut), links.size() / 10);
}

TEST_F(RangeIndexTest, SearchesStayCheapWhileTheLightestLinksDie) {
  constexpr uint32_t kTourLength = 20'000;
  constexpr uint32_t kFragmentCount = 4;
  constexpr int kEpochCount = 100;
  constexpr size_t kDeletesPerEpoch = 75;
  for (int index = 0; index < 200'000; ++index) {
    AddLink(DrawBelow(kTourLength), DrawBelow(kTourLength));
  }
  LoadStore();
  std::vector<StepFunction::Step> steps(kFragmentCount);
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    steps[index] = {index * (kTourLength / kFragmentCount), index};
  }
  const Fragments fragments = {StepFunction(steps), kFragmentCount, kTourLength};
  uint64_t examined_count = 0;
  int job_count = 0;
  for (int epoch = 0; epoch < kEpochCount; ++epoch) {
    std::vector<LinkId> ids;
    while (ids.size() < kDeletesPerEpoch) ids.emplace_back(epoch * kDeletesPerEpoch + ids.size());
    DeleteLinks(ids);
    examined_count += CountExaminedLinks(fragments);
    job_count += FinishCompactions();
  }
  EXPECT_LT(examined_count / kEpochCount, links.size() / 10);
  EXPECT_LT(job_count, kEpochCount / 10);
}

TEST_F(RangeIndexTest, DeadLinksThatNoSearchReadsStartNoJob) {
  constexpr uint32_t kFragmentCount = 8;
  AddTownLinks();
  std::vector<LinkId> ids;
  for (int index = 0; index < 7000; ++index) {
    const uint32_t town = DrawBelow(kTownCount - 1);
    const LinkId id = AddLink(DrawTownPosition(town), DrawTownPosition(town + 1));
    if ((town + 1) % (kTownCount / kFragmentCount) != 0) ids.push_back(id);
  }
  LoadStore();
  DeleteLinks(ids);
  for (int search = 0; search < 20; ++search) CountExaminedLinks(CutChain(kFragmentCount));
  EXPECT_EQ(FinishCompactions(), 0);
}

// The index has three levels of nodes. Clusters of several sizes are spread over intervals, so that
// lists are complete in some and full in others. The fragments follow the clusters only roughly.
TEST_F(RangeIndexTest, MatchesKruskalOnScatteredClusters) {
  constexpr uint32_t kIntervalCount = 600;
  constexpr uint32_t kIntervalLength = 333;
  constexpr uint32_t kTourLength = kIntervalCount * kIntervalLength;
  constexpr uint32_t kClusterCount = 40;
  SetMaxGrainSizeForTesting(8);
  std::vector<uint32_t> clusters(kIntervalCount);  // By interval.
  std::vector<std::vector<uint32_t>> intervals(kClusterCount);
  for (uint32_t interval = 0, cluster = 0; interval < kIntervalCount; ++interval) {
    if (DrawBelow(5) == 0) cluster = DrawBelow(1 + DrawBelow(kClusterCount));
    intervals[clusters[interval] = cluster].push_back(interval);
  }
  for (uint32_t index = 0; index < 150'000; ++index) {
    const uint32_t position = DrawBelow(50) == 0 ? DrawBelow(2) : DrawBelow(kTourLength);
    const std::vector<uint32_t>& own = intervals[clusters[position / kIntervalLength]];
    if (DrawBelow(50'000'000) < index) {
      AddLink(position, DrawBelow(kTourLength));
    } else {
      AddLink(position, own[DrawBelow(own.size())] * kIntervalLength + DrawBelow(kIntervalLength));
    }
  }
  LoadStore();
  for (int trial = 0; trial < 100 && !HasFailure(); ++trial) {
    const uint32_t fragment_count = 2 + DrawBelow(kClusterCount);
    const uint32_t intervals_per_stray = 1 << DrawBelow(12);
    std::vector<StepFunction::Step> steps;
    for (uint32_t interval = 0; interval < kIntervalCount; ++interval) {
      const uint32_t start = interval * kIntervalLength;
      const uint32_t fragment = (clusters[interval] + trial) % fragment_count;
      steps.push_back({start, fragment});
      if (DrawBelow(intervals_per_stray) != 0) continue;
      const uint32_t stray_start = start + DrawBelow(kIntervalLength - 3);
      steps.insert(steps.end(), {{stray_start, DrawBelow(fragment_count)},
                                 {stray_start + 1 + DrawBelow(3), fragment}});
    }
    const Fragments fragments = {StepFunction(steps), fragment_count, kTourLength};
    SetComputeThreadCount(trial % 4 == 0 ? 3 : 1);
    CountExaminedLinks(fragments);
    // The links that a search selects are those that head its lists.
    std::vector<LinkId> ids;
    for (const CrossingLink& crossing : RunKruskal(fragments)) {
      if (DrawBelow(8) == 0) ids.push_back(crossing.link.id);
    }
    DeleteLinks(ids);
  }
}

}  // namespace
}  // namespace spantree
