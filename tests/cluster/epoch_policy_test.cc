#include <gmock/gmock.h>

#include "cluster/epoch/epoch_history.h"
#include "cluster/epoch/epoch_limit.h"
#include "cluster/epoch/shard_feed.h"
#include "forest/forest.h"

namespace spantree {
namespace {

using std::chrono::milliseconds;

TEST(EpochLimitTest, RisesWithTheGraphWhileEpochsAreFast) {
  EpochLimit limit(200'000);
  EXPECT_EQ(limit.GetUpdateLimit(1'000'000), 200'000);
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 800'000);
  limit.RecordEpoch(1000, Duration(0));
  EXPECT_EQ(limit.GetUpdateLimit(1'000'000), 200'000);
  EXPECT_EQ(limit.GetUpdateLimit(5'000'000), 400'000);
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 800'000);
  limit.RecordEpoch(400'000, milliseconds(1000));
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 600'000);
  limit.RecordEpoch(400'000, milliseconds(5000));
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 200'000);
}

TEST(EpochLimitTest, SmallEpochsLowerItOnlyIfTheyAreSlow) {
  EpochLimit limit(200'000);
  limit.RecordEpoch(500, milliseconds(15));
  limit.RecordEpoch(10'000, milliseconds(150));
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 800'000);
  limit.RecordEpoch(10'000, milliseconds(2000));
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 200'000);
  limit.RecordEpoch(100'000, milliseconds(300));
  limit.RecordEpoch(500, milliseconds(15));
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 500'000);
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
      history.AddEpoch(*Forest::Build({}, Epoch(epoch), Version(epoch))->GetView(),
                       EncodeEpoch(nullptr, {}), TimePoint());
    }
    EXPECT_EQ(Version(100) - history.first_version(), expected_epoch_count)
        << "backlog_count=" << backlog_count;
  }
}

TEST(EpochHistoryTest, LastEpochsAreTrimmedOnlyAsFarAsTheSlotsHaveAppliedThem) {
  EpochHistory history(*Forest().GetView(), {.history_bytes = 1000, .min_history_duration = {}});
  std::shared_ptr<const ForestView> view;
  for (uint64_t epoch = 1; epoch <= 3; ++epoch) {
    history.AddUpdates({Version(epoch - 1), Version(epoch), std::string(2000, '\0')});
    view = Forest::Build({}, Epoch(epoch), Version(epoch))->GetView();
    history.AddEpoch(*view, EncodeEpoch(nullptr, {}), TimePoint());
  }
  for (const uint64_t slot_version : {0, 1, 2, 3}) {
    history.TrimEpochs(*view, Version(slot_version), TimePoint());
    EXPECT_EQ(history.first_version(), Version(std::max<uint64_t>(slot_version, 1)));
  }
}

TEST(ShardFeedTest, LaggingReplicaReloadsIfItsSplicesExceed64Mebibytes) {
  constexpr uint64_t kEpochCount = 4;
  for (const auto& [splice_mebibytes, epoch_lag, must_reload] :
       {std::tuple(17, 3, false), std::tuple(17, 4, true), std::tuple(33, 2, false)}) {
    const auto splice = std::make_shared<SharedPayload>(std::string(splice_mebibytes << 20, 'x'));
    ForestState state(Forest().GetView(), {.history_bytes = 1 << 30});
    for (uint64_t epoch = 1; epoch <= kEpochCount; ++epoch) {
      state.history.AddUpdates({Version(epoch - 1), Version(epoch),
                                EncodeUpdates(std::array{Update::MakeDelete(LinkId(1))})});
      state.view = Forest::Build({}, Epoch(epoch), Version(epoch))->GetView();
      state.history.AddEpoch(*state.view, {.splice = splice}, TimePoint());
    }
    wire::WorkRequest request;
    wire::WorkRequest::Slot& replica = *request.add_slots();
    replica.set_slot(kWholeHashSpace.value);
    replica.set_label_epoch(kEpochCount - epoch_lag);
    replica.set_version(replica.label_epoch());
    replica.set_tour_hash(state.view->GetTourHash());
    const WorkOrder order =
        ShardFeed(state, /*max_epoch_updates=*/1000).MakeOrder(request, nullptr, [](const auto&) {
          return ShardFeed::Task::kAdvance;
        });
    EXPECT_EQ(order.reply.slots(0).must_reload(), must_reload) << "epoch_lag=" << epoch_lag;
  }
}

TEST(EpochHistoryTest, VersionGapHasNoUpdatesAndHidesTheEarlierEpochs) {
  EpochHistory history(*Forest().GetView(), ClusterOptions());
  const auto add_update = [&] {
    const Version version = history.last_version();
    history.AddUpdates(
        {version, version + 1, EncodeUpdates(std::array{Update::MakeDelete(LinkId(1))})});
  };
  Epoch epoch;
  const auto add_epoch = [&] {
    epoch = epoch + 1;
    history.AddEpoch(*Forest::Build({}, epoch, history.last_version())->GetView(),
                     EncodeEpoch(nullptr, {}), TimePoint());
  };
  const auto get_visible_epochs = [&] {
    return history.committed_epochs()->GetRange(Version(0), history.last_version());
  };
  add_update();
  add_epoch();
  EXPECT_THAT(get_visible_epochs().epochs, testing::SizeIs(1));

  const Version gap_end(100'000'000'000'000);
  add_update();
  history.AddUpdates({history.last_version(), gap_end, ""});
  EXPECT_THAT(get_visible_epochs().epochs, testing::IsEmpty());
  add_epoch();
  add_update();
  add_epoch();
  const EpochRange range = get_visible_epochs();
  EXPECT_EQ(range.first_version, gap_end);
  std::vector<Version> versions;
  range.VisitUpdates([&](Version version, const Update&) { versions.push_back(version); });
  EXPECT_THAT(versions, testing::ElementsAre(gap_end + 1));

  // Shards still advance across the gap.
  EXPECT_EQ(history.first_version(), Version(0));
  EXPECT_EQ(history.CountUpdates(Version(0), gap_end + 1), 3);
  EXPECT_THAT(history.GetUpdates(Version(0), gap_end + 1).DecodeRecords(), testing::SizeIs(3));
}

}  // namespace
}  // namespace spantree
