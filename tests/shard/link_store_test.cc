#include "shard/link_store.h"

#include <gmock/gmock.h>

#include "graph/array_codec.h"
#include "shard/link_store_model.h"

namespace spantree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Link MakeLink(uint64_t id, uint64_t site_a, uint64_t site_b, int64_t cost_key) {
  return {LinkId(id), SiteId(site_a), SiteId(site_b), Cost::FromKey(cost_key)};
}

// Each site's position is its id.
void PutLinks(const std::vector<Link>& links, LinkStore& store) {
  std::vector<Update> updates;
  std::vector<TourPosition> labels;
  for (const Link& link : links) {
    updates.push_back(Update::MakePut(link));
    labels.insert(labels.end(), {TourPosition(link.site_a.value), TourPosition(link.site_b.value)});
  }
  store.ApplyUpdates(updates, labels);
}

// Fragment 1 is [begin, end).
Fragments MakeOneCut(uint32_t begin, uint32_t end, uint32_t tour_length) {
  return {StepFunction({{0, 0}, {begin, 1}, {end, 0}}), 2, tour_length};
}

TEST(LinkStoreTest, SearchDoesNotWaitForTheMergeOfTheLastUpdates) {
  LinkStore store;
  for (uint64_t id = 1; id <= 3; ++id) PutLinks({MakeLink(id, 2, 6, 10 - id)}, store);
  const Fragments cut = MakeOneCut(5, 9, 10);
  const CrossingLink expected_link = {MakeLink(3, 2, 6, 7), 0, 1};
  EXPECT_THAT(store.Search({}, cut).certificate, ElementsAre(expected_link));
  EXPECT_EQ(store.GetTierCount(), 3);
  store.MergeNewestTier();
  EXPECT_EQ(store.GetTierCount(), 2);
  EXPECT_THAT(store.Search({}, cut).certificate, ElementsAre(expected_link));
}

class TwoCrossingLinksTest : public testing::Test {
 protected:
  TwoCrossingLinksTest() { PutLinks({lighter, heavier}, store); }

  SearchResult SearchAfterReprice(const Link& link, int64_t cost_key) {
    return store.Search(std::array{Update::MakeReprice(link.id, Cost::FromKey(cost_key))}, cut);
  }

  const Link lighter = MakeLink(1, 2, 6, 5);
  const Link heavier = MakeLink(2, 7, 3, 9);
  const Fragments cut = MakeOneCut(5, 9, 10);
  LinkStore store;
};

TEST_F(TwoCrossingLinksTest, DearerLinkCompetesAtItsNewCost) {
  EXPECT_THAT(SearchAfterReprice(lighter, 8).certificate,
              ElementsAre(CrossingLink{MakeLink(1, 2, 6, 8), 0, 1}));
  EXPECT_THAT(SearchAfterReprice(lighter, 10).certificate,
              ElementsAre(CrossingLink{heavier, 1, 0}));
}

TEST_F(TwoCrossingLinksTest, DearerCutLinkOfAnotherSlotExcludesOnlyHeavierLinks) {
  Fragments fragments = cut;
  fragments.dearer_links = {{MakeLink(3, 1, 5, 4), 0, 1}};
  EXPECT_THAT(store.Search({}, fragments).certificate, IsEmpty());
  fragments.dearer_links = {{MakeLink(3, 1, 5, 5), 0, 1}};
  EXPECT_THAT(store.Search({}, fragments).certificate, ElementsAre(CrossingLink{lighter, 0, 1}));
}

TEST_F(TwoCrossingLinksTest, AttemptIsComparedWithCommittedStateNotAbandonedAttempt) {
  SearchAfterReprice(heavier, 2);
  const SearchResult result = SearchAfterReprice(heavier, 3);
  EXPECT_THAT(result.changed_links, ElementsAre(MakeLink(2, 7, 3, 3)));
  EXPECT_THAT(result.certificate, ElementsAre(CrossingLink{lighter, 0, 1}));
}

TEST_F(TwoCrossingLinksTest, NoLinkIsExaminedWithoutCuts) {
  const SearchResult result = store.Search({}, Fragments{.tour_length = 10});
  EXPECT_THAT(result.certificate, IsEmpty());
  EXPECT_EQ(result.examined_count, 0);
}

TEST_F(TwoCrossingLinksTest, PutOfEqualLinkReplacesArbitraryLabel) {
  store.ApplyUpdates(std::array{Update::MakePut(lighter)},
                     std::array{TourPosition(UINT32_MAX), TourPosition(0)});
  PutLinks({lighter}, store);
  EXPECT_THAT(store.Search({}, cut).certificate, ElementsAre(CrossingLink{lighter, 0, 1}));
}

TEST_F(TwoCrossingLinksTest, WrongLabelCountIsRejectedWithoutChange) {
  EXPECT_THROW(store.ApplyUpdates(std::array{Update::MakePut(MakeLink(3, 2, 3, 0))}, {}),
               InvariantViolation);
  EXPECT_EQ(store.GetLinkCount(), 2);
}

TEST(LinkStoreTest, SnapshotOutlivesStore) {
  auto store = std::make_unique<LinkStore>();
  PutLinks({MakeLink(1, 2, 3, 4)}, *store);
  const auto snapshot = store->TakeSnapshot();
  store.reset();
  std::vector<Link> links;
  snapshot->WriteBlocks(10, [&](std::string_view block) { links = DecodeArray<Link>(block); });
  EXPECT_THAT(links, ElementsAre(MakeLink(1, 2, 3, 4)));
}

TEST(LinkStoreTest, TierCountStaysBoundedWithoutCompaction) {
  LinkStore store;
  LinkStoreModel model(
      {.site_count = 3000, .tour_length = 9001, .link_id_count = 20000, .cost_count = 1000}, 1);
  for (int epoch = 0; epoch < 2000; ++epoch) {
    model.ApplyRandomSplice(100, store);
    model.ApplyUpdates(model.MakeUpdates(100), store);
    ASSERT_LE(store.GetTierCount(), 24) << "epoch=" << epoch;
  }
}

// The parameter limits the spans: short ones need the span classes, and long ones the cost levels.
class MiddleCutTest : public testing::TestWithParam<uint32_t> {};

TEST_P(MiddleCutTest, ExaminesAtMostOnePercentOfLinks) {
  constexpr uint32_t kTourLength = 1'000'000;
  constexpr size_t kLinkCount = 400'000;
  std::mt19937_64 random(1);
  std::vector<Link> links;
  for (uint64_t id = 0; id < kLinkCount; ++id) {
    const uint64_t site_a = 1 + random() % (kTourLength - 1);
    const uint64_t site_b = 1 + (site_a + random() % GetParam()) % (kTourLength - 1);
    links.push_back(MakeLink(id, site_a, site_b, random() % 1'000'000));
  }
  LinkStore store;
  PutLinks(links, store);

  const Fragments cut = MakeOneCut(kTourLength / 4, 3 * kTourLength / 4, kTourLength);
  const SearchResult result = store.Search({}, cut);
  EXPECT_EQ(result.certificate.size(), 1);
  EXPECT_EQ(result.certificate, store.Search({}, cut, SearchMode::kFlatScan).certificate);
  EXPECT_LE(result.examined_count, kLinkCount / 100);
}

INSTANTIATE_TEST_SUITE_P(MaxSpans, MiddleCutTest, testing::Values(30, 1000, 1'000'000));

}  // namespace
}  // namespace spantree
