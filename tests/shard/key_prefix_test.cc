// The key prefixes that background merges build, which only a large store gets.
#include <gtest/gtest.h>

#include "shard/link_store_model.h"
#include "shard/merge_policy.h"

namespace spantree {
namespace {

constexpr size_t kLinkCount = 400'000;

class KeyPrefixTest : public testing::Test {
 protected:
  void FinishCompactions() {
    while (const auto job = store.StartCompaction()) {
      job->run();
      job->finish();
    }
  }

  // Each epoch is small enough for lazy relabelling.
  void CommitSplices(size_t epoch_count) {
    for (size_t epoch = 0; epoch < epoch_count; ++epoch) {
      store.Search({}, Fragments());
      model.ApplyRandomSplice(1000, store);
    }
  }

  // Commits splices until a merge gives the top tier a prefix. Returns false if none does.
  bool BuildKeyPrefix() {
    for (int epoch = 0; epoch < 40; ++epoch) {
      CommitSplices(1);
      FinishCompactions();
      if (store.tiers().back().key_prefix() != nullptr) return true;
    }
    return false;
  }

  void CompareWithFullScan() {
    for (int trial = 0; trial < 10; ++trial) {
      const Fragments fragments = model.MakeFragments(20);
      const std::vector<Update> updates = model.MakeUpdates(100);
      const std::vector<CrossingLink> expected =
          store.Fork()->Search(updates, fragments, SearchMode::kFlatScan).certificate;
      EXPECT_EQ(store.Search(updates, fragments).certificate, expected) << "trial=" << trial;
    }
  }

  LinkStoreModel model{
      {.site_count = 200'000, .tour_length = 600'000, .link_id_count = 1 << 30, .cost_count = 1000},
      1};
  LinkStore store;
};

// A new prefix starts from the labels of the newest one below it.
TEST_F(KeyPrefixTest, IsCorrectAfterTheTierOfAnEarlierOneWasRelabelled) {
  model.ApplyUpdates(model.MakeUpdates(kLinkCount, 100), store);
  FinishCompactions();
  // These links make the first prefix's tier too large for the later merges.
  for (int epoch = 0; epoch < 2; ++epoch) {
    CommitSplices(5);
    model.ApplyUpdates(model.MakeUpdates(kLinkCount / 18, 100), store);
  }
  FinishCompactions();
  ASSERT_NE(store.tiers().back().key_prefix(), nullptr);
  const size_t prefix_tier_index = store.GetTierCount() - 1;
  const auto prefix_tier_table = store.tiers().back().segment().table;
  CompareWithFullScan();

  while (kMinLinksPerPiece * CountPendingPieces(store.tiers()) <= store.GetLinkCount()) {
    CommitSplices(1);
  }
  FinishCompactions();
  ASSERT_EQ(CountPendingPieces(store.tiers()), 0);

  ASSERT_TRUE(BuildKeyPrefix());
  ASSERT_EQ(store.tiers()[prefix_tier_index].segment().table, prefix_tier_table);
  CompareWithFullScan();
}

TEST_F(KeyPrefixTest, IsDroppedUntilARebuildIfItUnitesNoFragments) {
  // The lightest tenth of the links are self-loops.
  std::vector<Update> puts = model.MakeUpdates(kLinkCount, 100);
  for (Update& put : std::span(puts).first(kLinkCount / 10)) {
    put.link.site_b = put.link.site_a;
    put.link.cost = Cost::FromKey(INT32_MIN);
  }
  model.ApplyUpdates(puts, store);
  FinishCompactions();
  ASSERT_TRUE(BuildKeyPrefix());
  CompareWithFullScan();
  EXPECT_EQ(store.tiers().back().key_prefix(), nullptr);
  EXPECT_FALSE(BuildKeyPrefix());

  model.ApplyUpdates(model.MakeUpdates(kLinkCount / 4, 100), store);
  FinishCompactions();
  EXPECT_TRUE(BuildKeyPrefix());
}

}  // namespace
}  // namespace spantree
