#include <gmock/gmock.h>

#include "cluster/epoch/epoch_history.h"
#include "cluster/epoch/epoch_limit.h"
#include "forest/forest.h"

namespace spantree {
namespace {

using std::chrono::milliseconds;

TEST(EpochLimitTest, RisesWithTheGraphWhileEpochsAreFast) {
  EpochLimit limit(200'000);
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 200'000);
  limit.RecordEpoch(1000, Duration(0));
  EXPECT_EQ(limit.GetUpdateLimit(1'000'000), 200'000);
  EXPECT_EQ(limit.GetUpdateLimit(5'000'000), 400'000);
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 800'000);
  limit.RecordEpoch(400'000, milliseconds(1000));
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 600'000);
  limit.RecordEpoch(400'000, milliseconds(5000));
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 200'000);
}

TEST(EpochHistoryTest, BacklogDisplacesAtMostOneThirdOfTheEpochs) {
  constexpr uint64_t kRecordBytes = 100'000;
  for (const auto& [backlog_count, expected_epoch_count] :
       {std::pair(0, 29), std::pair(5, 24), std::pair(20, 19), std::pair(40, 19)}) {
    EpochHistory history(*Forest().GetView(),
                         {.history_bytes = 30 * kRecordBytes, .min_history_duration = {}});
    for (uint64_t epoch = 1; epoch <= 100; ++epoch) {
      while (history.last_version() < Version(epoch + backlog_count)) {
        history.AddUpdates(
            {history.last_version(), history.last_version() + 1, std::string(kRecordBytes, '\0')});
      }
<<<<<<< HEAD
      history.AddEpoch(*Forest::Build({}, Epoch(epoch), Version(epoch))->GetView(), nullptr, {},
                       TimePoint());
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
      history.AddEpoch(*Forest::Build({}, Epoch(epoch), Version(epoch))->GetView(), nullptr, {});
=======
      history.AddEpoch(*Forest::Build({}, Epoch(epoch), Version(epoch))->GetView(),
                       EncodeEpoch(nullptr, {}));
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
    }
    EXPECT_EQ(Version(100) - history.first_version(), expected_epoch_count)
        << "backlog_count=" << backlog_count;
  }
}

<<<<<<< HEAD
TEST(AttemptTest, SlotIsLateIfOnlySecondariesAnsweredInAnyOrder) {
  constexpr uint32_t kSlotCount = 6;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    Attempt attempt(Forest().GetView(), Version(0), {}, kSlotCount);
    std::map<Slot, bool> has_primary_result;
    for (int index = 0; index < 10; ++index) {
      wire::SlotResult result;
      *result.mutable_attempt() = attempt.id();
      result.set_slot(random() % kSlotCount);
      result.set_is_from_secondary(random() % 3 != 0);
      result.set_certificate(EncodeList(std::vector<LabelledLink>()));
      result.set_changed_links(EncodeList(std::vector<Link>()));
      has_primary_result[result.slot()] |= !result.is_from_secondary();

      Attempt remote_attempt(Forest().GetView(), Version(0), {}, kSlotCount);
      Attempt& receiver = random() % 2 == 0 ? attempt : remote_attempt;
      receiver.HedgeSlot(result.slot());
      receiver.AddSlotResult(result);
      attempt.AddCellResult(remote_attempt.MergeResults(0));
    }
    std::vector<Slot> expected;
    for (const auto& [slot, has_result] : has_primary_result) {
      if (!has_result) expected.push_back(slot);
    }
    EXPECT_THAT(attempt.ListLateSlots(), testing::UnorderedElementsAreArray(expected)) << seed;
    EXPECT_EQ(attempt.GetCoveredCount(), has_primary_result.size()) << seed;
  }
}

||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
TEST(AttemptTest, SlotIsLateIfOnlySecondariesAnsweredInAnyOrder) {
  constexpr uint32_t kSlotCount = 6;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    Attempt attempt(Forest().GetView(), {}, kSlotCount);
    std::map<Slot, bool> has_primary_result;
    for (int index = 0; index < 10; ++index) {
      wire::SlotResult result;
      *result.mutable_attempt() = attempt.id();
      result.set_slot(random() % kSlotCount);
      result.set_is_from_secondary(random() % 3 != 0);
      result.set_certificate(EncodeList(std::vector<LabelledLink>()));
      result.set_changed_links(EncodeList(std::vector<Link>()));
      has_primary_result[result.slot()] |= !result.is_from_secondary();

      Attempt remote_attempt(Forest().GetView(), {}, kSlotCount);
      Attempt& receiver = random() % 2 == 0 ? attempt : remote_attempt;
      receiver.HedgeSlot(result.slot());
      receiver.AddSlotResult(result);
      attempt.AddCellResult(remote_attempt.MergeResults(0));
    }
    std::vector<Slot> expected;
    for (const auto& [slot, has_result] : has_primary_result) {
      if (!has_result) expected.push_back(slot);
    }
    EXPECT_THAT(attempt.ListLateSlots(), testing::UnorderedElementsAreArray(expected)) << seed;
    EXPECT_EQ(attempt.GetCoveredCount(), has_primary_result.size()) << seed;
  }
}

=======
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
}  // namespace
}  // namespace spantree
