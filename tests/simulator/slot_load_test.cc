// A slot's load keeps its progress although a step takes longer than the cells' history lasts.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr size_t kSlotCount = 2;
constexpr NodeId kLoadingNode = 4;

ClusterConfig MakeConfig() {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 2, kSlotCount));
  config.options.history_bytes = 1;  // The minimum of two epochs.
  config.options.min_history_duration = {};
  return config;
}

class SlotLoadTest : public testing::Test {
 protected:
  SlotLoadTest() { scenario.WaitUntilTruncated(scenario.CommitRandomRequests(5)); }

  // The network holds each message of the new boot for which `is_held` returns true.
  void RestartNode(const std::function<bool(const Envelope&)>& is_held) {
    scenario.GetMachine(kLoadingNode).Crash();
    scenario.cluster().SetMessageFilter([this, is_held](const Envelope& envelope) {
      if (envelope.sender.node != kLoadingNode) return Verdict::kDeliver;
      const wire::ClusterMessage& message = envelope.message.cluster();
      if (message.has_label_request() && !message.label_request().has_label_epoch()) {
        ++load_count;
        label_source = envelope.destination.node;
      }
      return is_held(envelope) ? Verdict::kHold : Verdict::kDeliver;
    });
    scenario.GetMachine(kLoadingNode).Start();
  }

  void CommitEpochs(int epoch_count) {
    for (int index = 0; index < epoch_count; ++index) {
      scenario.CommitRandomRequests(1);
      scenario.world().RunFor(100ms);
    }
  }

  // Delays the first messages that match `is_delayed` by `epoch_count` epochs of 100 ms.
  void ExpectOneLoadPerSlot(const std::function<bool(const Envelope&)>& is_delayed,
                            int epoch_count) {
    Network& network = scenario.world().network();
    RestartNode([=, this](const Envelope& envelope) { return is_holding && is_delayed(envelope); });
    scenario.WaitUntil("a message is held", [&] { return network.GetHeldMessageCount() > 0; });
    CommitEpochs(epoch_count);
    is_holding = false;
    network.ReleaseHeldMessages();
    scenario.WaitUntilHealthy();
    EXPECT_EQ(load_count, kSlotCount);
    CheckLoadedLinks();
  }

  void CheckLoadedLinks() {
    scenario.GetMachine(kLoadingNode - 1).Crash();
    scenario.CheckAllLinks();
  }

  size_t load_count = 0;
  NodeId label_source = 0;
  bool is_holding = true;
  Scenario scenario{MakeConfig(), 1, {.link_count = 200}};
};

TEST_F(SlotLoadTest, CompletesAlthoughEachBlockReadOutlastsTheHistory) {
  scenario.GetMachine(kLoadingNode).disk().options().bytes_per_second = 1000;
  RestartNode([](const Envelope&) { return false; });
  const Duration start_time = scenario.world().GetTime();
  while (!scenario.monitor().IsHealthyAfter(start_time + 2s)) {
    ASSERT_LT(scenario.world().GetTime() - start_time, 60s) << "load_count=" << load_count;
    CommitEpochs(1);
  }
  EXPECT_GT(scenario.world().GetTime() - start_time, 5s);
  EXPECT_EQ(load_count, kSlotCount);
  CheckLoadedLinks();
}

TEST_F(SlotLoadTest, SortThatExceedsTheStallTimeoutIsNoStall) {
  scenario.GetMachine(kLoadingNode).SetComputationCost(Computation::kSlotSort, 10s);
  RestartNode([](const Envelope&) { return false; });
  const Duration start_time = scenario.world().GetTime();
  scenario.WaitUntil("the slots are loaded", [&] {
    return scenario.monitor().IsHealthyAfter(start_time + 2s) ||
           scenario.monitor().GetServiceState(kLoadingNode, "shard") == "stalled";
  });
  EXPECT_EQ(scenario.monitor().GetServiceState(kLoadingNode, "shard"), "serving");
  EXPECT_GT(scenario.world().GetTime() - start_time, 10s);
  CheckLoadedLinks();
}

TEST_F(SlotLoadTest, ContinuesAfterItsFirstPollOutlastsTheHistory) {
  ExpectOneLoadPerSlot(
      [](const Envelope& envelope) { return envelope.message.cluster().has_work_request(); }, 5);
}

TEST_F(SlotLoadTest, WaitsForASlowLabelSourceIfNoOtherHasTheSplices) {
  ExpectOneLoadPerSlot(
      [this](const Envelope& envelope) {
        return envelope.message.cluster().label_request().has_label_epoch() &&
               envelope.destination.node == label_source;
      },
      20);
}

TEST_F(SlotLoadTest, StandbyWaitsForTheLabelsOfThePrimary) {
  Network& network = scenario.world().network();
  RestartNode([this](const Envelope& envelope) {
    return is_holding && envelope.message.cluster().has_label_request();
  });
  scenario.WaitUntil("a label request is held", [&] { return network.GetHeldMessageCount() > 0; });
  scenario.world().RunFor(300ms);
  EXPECT_EQ(load_count, 1);
  is_holding = false;
  network.ReleaseHeldMessages();
  scenario.WaitUntilHealthy();
  EXPECT_EQ(load_count, kSlotCount);
  CheckLoadedLinks();
}

TEST(LaggingShardTest, ServesAlthoughItsRoundTripOutlastsASmallHistory) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 2, kSlotCount));
  config.options.history_bytes = 1;
  config.options.replacement_timeout = 600s;
  Scenario scenario(config, 1, {.link_count = 200});
  size_t reload_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const wire::ClusterMessage& message = envelope.message.cluster();
    reload_count +=
        std::ranges::count_if(message.work_reply().slots(), &wire::WorkReply::Slot::must_reload);
    return envelope.sender.node == kLoadingNode && message.has_work_request() ? Verdict::kHold
                                                                              : Verdict::kDeliver;
  });
  // Each poll of that node takes five epochs.
  for (int round = 0; round < 30; ++round) {
    scenario.CommitRandomRequests(5);
    scenario.world().network().ReleaseHeldMessages();
  }
  EXPECT_EQ(reload_count, 0);
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.GetMachine(kLoadingNode - 1).Crash();
  scenario.CheckAllLinks();
}

TEST(LaggingShardTest, CatchesUpInBoundedMessagesWithoutAReload) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 2, kSlotCount));
  config.options.max_epoch_updates = 50;
  config.options.history_bytes = 1 << 30;
  config.options.replacement_timeout = 600s;
  Scenario scenario(config, 1, {.link_count = 200, .max_request_size = 20});
  scenario.GetMachine(kLoadingNode).Pause();
  const Version first_version = scenario.client().floor();
  while (scenario.CommitRandomRequests(1) - first_version < 3000) continue;

  // Like a message above the transport's limit, or one that takes longer than its timeout.
  constexpr size_t kMaxReplyBytes = 20'000;
  size_t load_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const wire::ClusterMessage& message = envelope.message.cluster();
    if (message.has_label_request() && !message.label_request().has_label_epoch()) ++load_count;
    return message.work_reply().ByteSizeLong() > kMaxReplyBytes ? Verdict::kDrop
                                                                : Verdict::kDeliver;
  });
  scenario.GetMachine(kLoadingNode).Resume();
  scenario.GetMachine(kLoadingNode - 1).Crash();
  scenario.CommitRandomRequests(1);
  EXPECT_EQ(load_count, 0);
  scenario.CheckAllLinks();
}

TEST(LaggingShardTest, ShortLagNeedsOneReplyHoweverSmallTheEpochs) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 2, kSlotCount));
  config.options.max_epoch_updates = 1;
  Scenario scenario(config);
  scenario.GetMachine(kLoadingNode).Pause();
  scenario.CommitRandomRequests(5);
  size_t label_request_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    if (envelope.message.cluster().has_label_request()) ++label_request_count;
    return Verdict::kDeliver;
  });
  scenario.GetMachine(kLoadingNode).Resume();
  scenario.WaitUntilTruncated(scenario.client().floor());
  EXPECT_EQ(label_request_count, 0);
}

// The observer rejects a reply whose history starts after its labels.
TEST(LabelServerTest, ABulkRunCanEndDuringALookup) {
  ClusterConfig config = MakeConfig();
  config.options.log.bulk_quiet_time = config.options.log.bulk_backoff = 0ms;
  config.options.bulk_idle_timeout = 20ms;
  Scenario scenario(config);
  for (const NodeId node : {1, 2}) scenario.GetMachine(node).SetMaxBackgroundDelay(20ms);
  Workload workload(scenario.client(), {.max_write_delay = 2s, .bulk_probability = 1});
  workload.Start();
  wire::Message request;
  request.mutable_cluster()->mutable_label_request();
  request.set_request_id(1);
  size_t reply_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    reply_count += envelope.message.cluster().has_label_reply() ? 1 : 0;
    return Verdict::kDeliver;
  });
  for (int index = 0; index < 3000; ++index) {
    scenario.world().network().Send(
        {{kLoadingNode, ServiceKind::kShard}, {1, ServiceKind::kForest}, request});
    ASSERT_NO_THROW(scenario.world().RunFor(5ms));
  }
  ASSERT_NO_THROW(scenario.world().RunFor(1s));
  EXPECT_GT(reply_count, 10);
}

// Every round trip of the loader takes longer than the cluster needs for several epochs.
TEST(SlotLoadLagTest, LoadEndsAlthoughEachRoundTripAddsMoreUpdatesThanAnEpochHas) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 2, kSlotCount));
  config.options.max_epoch_updates = 1;
  Scenario scenario(config);
  scenario.GetMachine(kLoadingNode).Crash();
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.sender.node == kLoadingNode && envelope.message.cluster().has_label_request()
               ? Verdict::kHold
               : Verdict::kDeliver;
  });
  scenario.GetMachine(kLoadingNode).Start();
  for (int round = 0; round < 100; ++round) {
    scenario.CommitRandomRequests(3);
    scenario.world().RunFor(50ms);
    scenario.world().network().ReleaseHeldMessages();
  }
  EXPECT_EQ(scenario.monitor().GetServiceState(kLoadingNode, "shard"), "serving");
  scenario.cluster().SetMessageFilter(nullptr);
  scenario.GetMachine(kLoadingNode - 1).Crash();
  scenario.CheckAllLinks();
}

}  // namespace
}  // namespace spantree::sim
