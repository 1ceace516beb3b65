#include "rpc/scatter_gather.h"

#include <gmock/gmock.h>

#include <random>

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;
using testing::ElementsAre;
using enum ReplicaRole;

constexpr TimePoint kStart(1000ms);
constexpr ScatterGather::Timing kTiming = {1ms, 0.25, 100ms};

std::vector<Slot> ListAllSlots(uint32_t count) {
  return ListOverlappingSlots(kWholeHashSpace, count);
}

TEST(ScatterGatherTest, HedgesOnceAfterTheMedianResultAndThenRetries) {
  const std::vector<Slot> slots = ListAllSlots(4);
  ScatterGather gather(kTiming, kStart);
  EXPECT_TRUE(gather.AddResult(slots[0], kPrimary, kStart + 4ms));
  EXPECT_FALSE(gather.AddResult(slots[0], kSecondary, kStart + 5ms));
  EXPECT_EQ(gather.GetDeadline(), kStart + 100ms);
  gather.AddResult(slots[2], kPrimary, kStart + 8ms);
  EXPECT_EQ(gather.GetDeadline(), kStart + 11ms);
  EXPECT_FALSE(gather.TakeDueRequest(slots, kStart + 10ms));

  ScatterGather::Request request = gather.TakeDueRequest(slots, kStart + 11ms).value();
  EXPECT_THAT(request.missing_slots, ElementsAre(slots[1], slots[3]));
  EXPECT_FALSE(request.is_retry);
  gather.AddResult(slots[1], kSecondary, kStart + 15ms);
  for (const Duration time : {100ms, 200ms}) {
    EXPECT_EQ(gather.GetDeadline(), kStart + time);
    request = gather.TakeDueRequest(slots, kStart + time).value();
    EXPECT_THAT(request.missing_slots, ElementsAre(slots[3]));
    EXPECT_TRUE(request.is_retry);
  }
  EXPECT_FALSE(gather.IsComplete());
  gather.AddResult(slots[3], kPrimary, kStart + 210ms);
  EXPECT_TRUE(gather.IsComplete());
  EXPECT_FALSE(gather.TakeDueRequest(slots, kStart + 1000ms));
}

TEST(ScatterGatherTest, SlotIsLateIfOnlySecondariesAnsweredInAnyOrder) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    ScatterGather gather(kTiming, kStart);
    std::map<Slot, bool> has_primary_result;
    for (int index = 0; index < 10; ++index) {
      const Slot slot(random() % 6, 6);
      const ReplicaRole role = random() % 3 == 0 ? kPrimary : kSecondary;
      EXPECT_EQ(gather.AddResult(slot, role, kStart), !has_primary_result.contains(slot));
      has_primary_result[slot] |= role == kPrimary;
    }
    std::vector<Slot> expected;
    for (const auto& [slot, has_result] : has_primary_result) {
      if (!has_result) expected.push_back(slot);
    }
    EXPECT_EQ(gather.ListLateSlots(), expected) << "seed=" << seed;
  }
}

TEST(ScatterGatherTest, RequiredSlotIsCoveredBySlotsOfANewerMap) {
  ScatterGather gather(kTiming, kStart, {Slot(1, 3)});
  EXPECT_THAT(gather.ListMissingSlots(ListAllSlots(4)), ElementsAre(Slot(1, 4), Slot(2, 4)));
  gather.AddResult(Slot(1, 4), kPrimary, kStart);
  EXPECT_FALSE(gather.IsComplete());
  gather.AddResult(Slot(2, 4), kPrimary, kStart);
  EXPECT_TRUE(gather.IsComplete());
}

TEST(ScatterGatherTest, IsCompleteExactlyIfEveryLinkHasAResult) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<LinkId> uncovered_links(2000);
    for (LinkId& link_id : uncovered_links) link_id = LinkId(random());
    ScatterGather gather(kTiming, kStart);
    while (!uncovered_links.empty()) {
      ASSERT_FALSE(gather.IsComplete()) << "seed=" << seed;
      const uint32_t count = 3 + random() % 3;
      const Slot slot(random() % count, count);
      const size_t covered_count =
          std::erase_if(uncovered_links, std::bind_front(&Slot::ContainsLink, slot));
      ASSERT_EQ(gather.AddResult(slot, kPrimary, kStart), covered_count > 0) << "seed=" << seed;
    }
    EXPECT_TRUE(gather.IsComplete()) << "seed=" << seed;
  }
}

TEST(GatherRelayTest, ForwardsWhenAllPrimariesHaveAnswered) {
  GatherRelay relay(1ms, kStart);
  relay.AwaitResult(Slot(0, 4), kPrimary);
  relay.AwaitResult(Slot(1, 4), kPrimary);
  relay.AwaitResult(Slot(2, 4), kSecondary);
  EXPECT_TRUE(relay.AddResult(Slot(0, 4), kPrimary, kStart + 10ms));
  EXPECT_FALSE(relay.TakeDueForwarding(kStart + 10ms));
  relay.AddResult(Slot(1, 4), kPrimary, kStart + 11ms);
  EXPECT_TRUE(relay.TakeDueForwarding(kStart + 11ms));
  EXPECT_FALSE(relay.AddResult(Slot(1, 4), kPrimary, kStart + 12ms));
  EXPECT_EQ(relay.GetDeadline(), TimePoint::max());
}

TEST(GatherRelayTest, StragglerDelaysAResultByHalfOfItsLatency) {
  GatherRelay relay(1ms, kStart);
  for (const Slot slot : ListAllSlots(3)) relay.AwaitResult(slot, kPrimary);
  relay.AddResult(Slot(0, 3), kPrimary, kStart + 10ms);
  relay.AddResult(Slot(1, 3), kPrimary, kStart + 14ms);
  EXPECT_FALSE(relay.TakeDueForwarding(kStart + 15ms));
  EXPECT_TRUE(relay.TakeDueForwarding(kStart + 16ms));
  EXPECT_FALSE(relay.TakeDueForwarding(kStart + 100ms));
}

}  // namespace
}  // namespace spantree
