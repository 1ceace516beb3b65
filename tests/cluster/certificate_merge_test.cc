#include "cluster/slot/certificate_merge.h"

#include <gtest/gtest.h>

#include <random>

#include "cluster/epoch/merge_plan.h"

namespace spantree {
namespace {

std::vector<CrossingLink> ComputeSpanningForest(std::vector<CrossingLink> links,
                                                uint32_t fragment_count) {
  UnionFind groups(fragment_count);
  KeepSpanningForest(links, groups);
  return links;
}

// Members with random certificates, on a network that duplicates and reorders.
class MergeNetwork {
 public:
  explicit MergeNetwork(uint64_t seed) : random_(seed) {
    const uint32_t member_count = 1 + random_() % 12;
    const uint64_t cost_count = seed % 2 == 0 ? 2 : 1'000'000;
    for (uint32_t rank = 0; rank < member_count; ++rank) {
      std::vector<CrossingLink> links(random_() % (seed % 3 == 0 ? 10 : 3 * fragment_count_));
      for (CrossingLink& each : links) {
        each = {{.id = LinkId(random_()),
                 .cost = Cost::FromKey(static_cast<int64_t>(random_() % cost_count))},
                DrawFragment(),
                DrawFragment()};
        all_links_.push_back(each);
      }
      members_.emplace_back(rank, member_count, fragment_count_,
                            ComputeSpanningForest(links, fragment_count_));
      CollectMessages(members_.back());
    }
  }

  uint32_t fragment_count() const { return fragment_count_; }
  bool IsFinished() const { return std::ranges::all_of(members_, &CertificateMerge::IsFinished); }

  void DeliverMessages(double loss_probability) {
    while (!messages_.empty()) {
      std::swap(messages_[random_() % messages_.size()], messages_.back());
      const CertificateMerge::Message message = messages_.back();
      if (random_() % 5 != 0) messages_.pop_back();
      if (std::bernoulli_distribution(loss_probability)(random_)) continue;
      members_[message.destination_rank].HandleMessage(message.body);
      CollectMessages(members_[message.destination_rank]);
    }
  }

  // Returns the number of remaining links.
  size_t ExpectSameSpanningForest() const {
    std::vector<CrossingLink> links;
    for (const CertificateMerge& member : members_) {
      std::ranges::copy(member.GetRemainingLinks(), std::back_inserter(links));
    }
    EXPECT_EQ(ComputeSpanningForest(links, fragment_count_),
              ComputeSpanningForest(all_links_, fragment_count_));
    return links.size();
  }

 private:
  uint32_t DrawFragment() { return random_() % fragment_count_; }
  void CollectMessages(CertificateMerge& member) {
    std::ranges::move(member.TakeMessages(), std::back_inserter(messages_));
  }

  std::mt19937_64 random_;
  const uint32_t fragment_count_ = 1 + random_() % 400;
  std::vector<CrossingLink> all_links_;
  std::vector<CertificateMerge> members_;
  std::vector<CertificateMerge::Message> messages_;
};

TEST(CertificateMergeTest, KeepsTheSpanningForestAndFewOtherLinks) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    MergeNetwork network(seed);
    network.DeliverMessages(/*loss_probability=*/0);
    EXPECT_TRUE(network.IsFinished());
    EXPECT_LE(network.ExpectSameSpanningForest(), network.fragment_count() * 3 / 2);
  }
}

TEST(CertificateMergeTest, MembersThatStopInAnyRoundKeepTheSpanningForest) {
  int unfinished_count = 0;
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    MergeNetwork network(seed);
    network.DeliverMessages(/*loss_probability=*/0.01);
    network.ExpectSameSpanningForest();
    unfinished_count += network.IsFinished() ? 0 : 1;
  }
  EXPECT_GT(unfinished_count, 40);
}

TEST(MergePlanTest, DividesThePrimariesEvenly) {
  std::map<Slot, NodeId> primaries;
  for (uint32_t index = 0; index < 8; ++index) primaries[Slot(index, 8)] = 100 + index;
  const MergePlan plan(primaries, /*max_member_count=*/5);
  ASSERT_NE(plan.FindMembers(Slot(2, 8), 102), nullptr);
  const auto& slots = plan.FindMembers(Slot(2, 8), 102)->slots();
  EXPECT_EQ(std::vector<Slot>(slots.begin(), slots.end()), ListOverlappingSlots(Slot(0, 2), 8));
  EXPECT_EQ(plan.FindMembers(Slot(2, 8), 103), nullptr);
  EXPECT_EQ(plan.EstimateSavedLinks(/*cut_count=*/1000), 0);
  EXPECT_EQ(MergePlan(primaries, /*max_member_count=*/8).EstimateSavedLinks(1000), 4000);
  EXPECT_EQ(MergePlan(primaries, /*max_member_count=*/2).FindMembers(Slot(2, 8), 102), nullptr);
}

}  // namespace
}  // namespace spantree
