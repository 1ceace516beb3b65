// The log stores only the puts that the replicas can hold, since a stored put cannot be refused.
#include <gmock/gmock.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr NodeId kForest = 1;
constexpr NodeId kShard = 2;

// Each put has two sites of its own. The link ids repeat after `link_count` puts.
std::vector<Update> MakePuts(uint64_t first_id, uint64_t put_count, uint64_t link_count) {
  std::vector<Update> puts;
  for (uint64_t index = 0; index < put_count; ++index) {
    const uint64_t id = first_id + index % link_count;
    puts.push_back(Update::MakePut({LinkId(id), SiteId(2 * id), SiteId(2 * id + 1), Cost()}));
  }
  return puts;
}

ClusterConfig MakeConfig(size_t forest_count = 1) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, forest_count, 1));
  config.options.log.segment_bytes = LogOptions().segment_bytes;
  config.options.max_epoch_updates = 1'000'000;  // The ordinary backlog limit is then 4 million.
  config.options.checkpoint_interval = 1000s;
  config.options.replacement_timeout = 1000s;
  return config;
}

// Returns the error, or nullopt if the request waits for its epoch.
std::optional<wire::ErrorCode> StartWrite(Scenario& scenario, std::vector<Update> updates) {
  const auto error = std::make_shared<std::optional<wire::ErrorCode>>();
  scenario.client().Write(
      0, scenario.client().history().AddRequest(std::move(updates)),
      [error](const Result<VersionRange>& result) { *error = GetErrorCode(result); });
  scenario.world().RunFor(100ms);
  return *error;
}

// Sends requests while no epoch commits. Returns the number of puts before the first refusal.
uint64_t WriteUntilOverloaded(Scenario& scenario, uint64_t request_size) {
  uint64_t put_count = 0;
  for (; put_count < 20 * request_size; put_count += request_size) {
    const auto error = StartWrite(scenario, MakePuts(1000, request_size, 10));
    if (error == wire::OVERLOADED) break;
    EXPECT_EQ(error, std::nullopt);
  }
  return put_count;
}

TEST(PutLimitTest, FreePagesRefuseNoLargeRequest) {
  for (const double utilization : {0.1, 0.86}) {
    Scenario scenario(MakeConfig());
    // Either way the node reports 164 MiB, which hold 386,000 puts together with the margin.
    scenario.GetMachine(kForest).SetMemoryUtilization(utilization);
    scenario.GetMachine(kForest).SetFreePageUtilization(0.86 - utilization);
    scenario.world().RunFor(1s);
    EXPECT_EQ(GetErrorCode(scenario.WriteOnce(0, MakePuts(1000, 400'000, 10))),
              utilization < 0.5 ? std::nullopt : std::optional(wire::MEMORY_FULL));
  }
}

TEST(PutLimitTest, BacklogFitsIntoTheReportedMemory) {
  Scenario scenario(MakeConfig());
  scenario.GetMachine(kForest).SetMemoryUtilization(0.89999);
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.message.cluster().has_slot_result() ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.world().RunFor(1s);
  // 5% of 4 GiB hold 214,748 puts.
  EXPECT_EQ(WriteUntilOverloaded(scenario, 50'000), 200'000);
  EXPECT_EQ(StartWrite(scenario, {Update::MakeDelete(LinkId(1000))}), std::nullopt);

  scenario.cluster().SetMessageFilter(nullptr);
  scenario.CommitUpdates(MakePuts(2000, 1, 1));
  scenario.CheckAllLinks();
}

TEST(PutLimitTest, BacklogIsDividedIntoEpochsThatFitIntoTheMemoryLimit) {
  Scenario scenario(MakeConfig());
  bool drops_results = true;
  uint64_t max_update_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const wire::ClusterMessage& message = envelope.message.cluster();
    const wire::AttemptId& attempt = message.slot_result().attempt();
    max_update_count = std::max(max_update_count, attempt.version() - attempt.base_version());
    return drops_results && message.has_slot_result() ? Verdict::kDrop : Verdict::kDeliver;
  });
  for (int index = 0; index < 9; ++index) {
    ASSERT_EQ(StartWrite(scenario, std::vector(50'000, Update::MakeDelete(LinkId(1000)))),
              std::nullopt);
  }
  drops_results = false;
  scenario.CommitUpdates(MakePuts(2000, 1, 1));
  // 4 GiB suffice for 268,435 updates, and an epoch ends with a whole request.
  EXPECT_GE(max_update_count, 268'435);
  EXPECT_LT(max_update_count, 268'435 + 50'000);
}

TEST(PutLimitTest, SequentialWriterWaitsForTheReports) {
  Scenario scenario(MakeConfig());
  scenario.GetMachine(kForest).SetMemoryUtilization(0.89999);
  scenario.world().RunFor(1s);
  const Duration end_time = scenario.world().GetTime() + 1s;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    return envelope.sender == Address{kForest, ServiceKind::kGateway} &&
                   envelope.message.cluster().has_report_batch() &&
                   scenario.world().GetTime() < end_time
               ? Verdict::kDrop
               : Verdict::kDeliver;
  });
  // The last report has the memory for two requests.
  for (int index = 0; index < 3; ++index) {
    ASSERT_TRUE(scenario.WriteOnce(0, MakePuts(1000, 90'000, 10))) << index;
  }
  EXPECT_GT(scenario.world().GetTime(), end_time);
  scenario.CheckAllLinks();
}

TEST(PutLimitTest, DeletesAndRepricesUseNoneOfTheLimit) {
  Scenario scenario(MakeConfig());
  scenario.GetMachine(kForest).SetMemoryUtilization(0.89999);
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.message.cluster().has_slot_result() ? Verdict::kDrop : Verdict::kDeliver;
  });
  scenario.world().RunFor(1s);
  for (const Update& update :
       {Update::MakeDelete(LinkId(1000)), Update::MakeReprice(LinkId(1000), Cost())}) {
    for (int index = 0; index < 2; ++index) {
      ASSERT_EQ(StartWrite(scenario, std::vector(60'000, update)), std::nullopt);
    }
  }
  EXPECT_EQ(WriteUntilOverloaded(scenario, 50'000), 200'000);
}

TEST(PutLimitTest, FullNodeOnlyDelaysPutsWhileItsReplicaMovesAway) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(3, 4, 4)));
  constexpr NodeId kFullNode = 7;
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(3));
  scenario.GetMachine(kFullNode).SetMemoryUtilization(0.95);
  scenario.world().RunFor(1s);
  ASSERT_EQ(GetErrorCode(scenario.WriteOnce(0, MakePuts(1000, 1, 1))), wire::MEMORY_FULL);

  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.message.has_checkpoint() ? Verdict::kDrop : Verdict::kDeliver;
  });
  wire::AdminRequest drain;
  drain.set_action(wire::AdminRequest::DRAIN);
  drain.add_nodes(kFullNode);
  ASSERT_TRUE(scenario.Administer(drain));
  scenario.world().RunFor(500ms);
  const Result<VersionRange> refusal = scenario.WriteOnce(0, MakePuts(1000, 1, 1));
  ASSERT_EQ(GetErrorCode(refusal), wire::OVERLOADED);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("node 7"));

  scenario.cluster().SetMessageFilter(nullptr);
  scenario.WaitUntilSettled();
  scenario.world().RunFor(1s);
  EXPECT_TRUE(scenario.WriteOnce(0, MakePuts(1000, 1, 1)));
}

TEST(PutLimitTest, BacklogFitsIntoTheMarginWhileAReportIsMissing) {
  Scenario scenario(MakeConfig());
  // The shard still polls its cell. If it were dead, no write would be accepted at all.
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    const wire::ClusterMessage& message = envelope.message.cluster();
    return envelope.sender.node == kShard &&
                   (message.has_report_batch() || message.has_slot_result())
               ? Verdict::kDrop
               : Verdict::kDeliver;
  });
  scenario.world().RunFor(3s);
  // 10% of 4 GiB hold 1,073,741 puts.
  EXPECT_EQ(WriteUntilOverloaded(scenario, 90'000), 990'000);
}

TEST(PutLimitTest, ReplicaThatCatchesUpDelaysNoPut) {
  Scenario scenario(MakeConfig(/*forest_count=*/2));
  scenario.GetMachine(kForest + 1).SetMemoryUtilization(0.89999);
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.sender == Address{kForest + 1, ServiceKind::kForest} &&
                   envelope.message.log().has_read_request()
               ? Verdict::kDrop
               : Verdict::kDeliver;
  });
  scenario.world().RunFor(10s);
  for (int index = 0; index < 7; ++index) {
    ASSERT_TRUE(scenario.WriteOnce(0, MakePuts(1000, 50'000, 10))) << index;
    scenario.world().RunFor(500ms);
  }
}

TEST(PutLimitTest, LeavingReplicaThatIsBusyLimitsThePuts) {
  Scenario scenario(MakeConfig(/*forest_count=*/4));
  constexpr NodeId kLeavingNode = kForest + 3;
  scenario.GetMachine(kLeavingNode).SetMemoryUtilization(0.89999);
  // A replica is dropped only once all others serve.
  scenario.GetMachine(kForest + 2).Crash();
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.sender == Address{kForest + 2, ServiceKind::kForest} &&
                   envelope.message.log().has_read_request()
               ? Verdict::kDrop
               : Verdict::kDeliver;
  });
  scenario.GetMachine(kForest + 2).Start();
  scenario.world().RunFor(2s);
  wire::AdminRequest drain;
  drain.set_action(wire::AdminRequest::DRAIN);
  drain.add_nodes(kLeavingNode);
  ASSERT_TRUE(scenario.Administer(drain));
  scenario.GetMachine(kLeavingNode).Pause();
  scenario.world().RunFor(3s);
  for (int index = 0; index < 4; ++index) {
    ASSERT_TRUE(scenario.WriteOnce(0, MakePuts(1000, 50'000, 10))) << index;
  }
  EXPECT_EQ(GetErrorCode(scenario.WriteOnce(0, MakePuts(1000, 50'000, 10))), wire::OVERLOADED);
  scenario.world().RunFor(8s);
  EXPECT_TRUE(scenario.WriteOnce(0, MakePuts(1000, 50'000, 10)));
}

TEST(PutLimitTest, ForestAtItsSiteLimitRefusesPuts) {
  ClusterConfig config = MakeConfig();
  config.options.max_site_count = 1000;
  Scenario scenario(config);
  scenario.CommitUpdates(MakePuts(1000, 500, 500));
  scenario.world().RunFor(1s);
  const Result<VersionRange> refusal = scenario.WriteOnce(0, MakePuts(2000, 1, 1));
  ASSERT_EQ(GetErrorCode(refusal), wire::MEMORY_FULL);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("1000 sites"));

  scenario.CheckAllLinks();
  scenario.world().RunFor(1s);
  EXPECT_TRUE(scenario.WriteOnce(0, MakePuts(2000, 1, 1)));
}

TEST(ReplayMemoryTest, ForestWaitsForAnOverdueRebuild) {
  Scenario scenario(MakeConfig());
  Version version;
  for (uint64_t index = 1; index <= 12; ++index) {
    version = scenario.CommitUpdates(MakePuts(index * 10'000, 10'000, 10'000));
    // Each epoch is then in another read of the log.
    version = scenario.CommitUpdates(MakePuts(1000, 70'000, 1));
  }
  std::optional<Duration> start_time;
  std::optional<Duration> end_time;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    const wire::LogMessage& message = envelope.message.log();
    if (envelope.sender.node == kForest && message.has_read_request()) {
      const Version after_version(message.read_request().after_version());
      if (!start_time && after_version < version) start_time = scenario.world().GetTime();
      if (start_time && !end_time && after_version == version)
        end_time = scenario.world().GetTime();
    }
    return Verdict::kDeliver;
  });
  Machine& forest = scenario.GetMachine(kForest);
  forest.Crash();
  // A delay of the lanes that apply the deltas would slow the replay without any wait.
  for (const Lane lane : {Lane::kCompute, Lane::kSecondCompute}) forest.SetMaxLaneDelay(lane, 2s);
  forest.Start();
  scenario.WaitUntil("the log is replayed", [&] { return end_time.has_value(); }, 100s);
  EXPECT_GT(*end_time - *start_time, 2s);

  for (const Lane lane : {Lane::kCompute, Lane::kSecondCompute}) forest.SetMaxLaneDelay(lane, 1ms);
  scenario.WaitUntilHealthy();
  scenario.ReadTree();
}

}  // namespace
}  // namespace spantree::sim
