// CheckedClient compares every answer with the model. These tests add when a query must succeed.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// Node 0 is the log, nodes 1 to 3 lead the cells, and node 4 is a further forest replica.
constexpr NodeId kFirstShard = 5;
constexpr NodeId kShardCount = 6;

ClusterConfig MakeConfig() { return MakeScenarioConfig(MakeSeparateRoles(1, 4, kShardCount)); }

Result<AnalysisResult> AwaitAnswer(Scenario& scenario, const AnalysisQuery& query,
                                   std::optional<Version> min_version = {}) {
  return scenario.Await<AnalysisResult>([&](auto callback) {
    scenario.client().AnswerAnalysis(0, query, min_version, std::move(callback));
  });
}

LinksQuery MakeTreeToleranceQuery(Scenario& scenario) {
  LinksQuery query{.needs_tolerance = true};
  for (const auto& [id, link] : scenario.ReadTree().links) query.link_ids.push_back(id);
  return query;
}

// Epochs follow each other without a pause, so the slots are never all at one epoch for long.
void ExpectAnswersDuringUpdates(Scenario& scenario) {
  constexpr int kQueryCount = 300;
  int answer_count = 0;
  for (int index = 0; answer_count < kQueryCount; ++index) {
    scenario.StartWrites(0, 1);
    if (index < kQueryCount) {
      scenario.client().AnswerAnalysis(
          0, scenario.generator().DrawAnalysisQuery(scenario.client().floor()), std::nullopt,
          [&](const Result<AnalysisResult>& result) {
            EXPECT_EQ(GetErrorCode(result), std::nullopt);
            ++answer_count;
          });
    }
    scenario.world().RunFor(2ms);
  }
}

TEST(AnalysisTest, AnswersDuringContinuousUpdates) {
  Scenario scenario(MakeConfig(), /*seed=*/1, {.site_count = 40, .link_count = 80});
  ExpectAnswersDuringUpdates(scenario);
  for (const char* name : {"replacement", "eviction", "bridge", "no_op", "path_link"}) {
    EXPECT_GT(scenario.cluster().counters()[fmt::format("check.analysis.{}", name)], 5) << name;
  }
}

TEST(AnalysisTest, AnswersWithoutOneCellAndOneShard) {
  Scenario scenario(MakeConfig());
  scenario.GetMachine(2).CutPower();
  scenario.GetMachine(kFirstShard).CutPower();
  ExpectAnswersDuringUpdates(scenario);
}

// Makes one slot's search for `query` take `duration`.
void SetSearchDuration(Scenario& scenario, const LinksQuery& query, Duration duration) {
  for (NodeId node = kFirstShard; node < kFirstShard + kShardCount; ++node) {
    scenario.GetMachine(node).SetComputationCost(Computation::kCutSearch,
                                                 duration / std::ssize(query.link_ids));
  }
}

TEST(AnalysisTest, RepeatedTolerancesFinishWithoutDelayingEpochs) {
  Scenario scenario(MakeConfig(), /*seed=*/1, {.site_count = 500, .link_count = 1000});
  const LinksQuery query = MakeTreeToleranceQuery(scenario);
  SetSearchDuration(scenario, query, 400ms);
  std::array<int, 6> answer_counts{};
  const std::function<void(NodeId)> repeat_query = [&](NodeId node) {
    scenario.client().AnswerAnalysis(node, query, std::nullopt,
                                     [&, node](const Result<AnalysisResult>& result) {
                                       EXPECT_EQ(GetErrorCode(result), std::nullopt);
                                       ++answer_counts[node];
                                       repeat_query(node);
                                     });
  };
  for (NodeId node = 0; node < answer_counts.size(); ++node) repeat_query(node);

  Duration max_write_latency{};
  for (const Duration end_time = scenario.world().GetTime() + 6s;
       scenario.world().GetTime() < end_time;) {
    const Duration send_time = scenario.world().GetTime();
    scenario.CommitRandomRequests(1);
    max_write_latency = std::max(max_write_latency, scenario.world().GetTime() - send_time);
  }
  EXPECT_LT(max_write_latency / 1ms, 100);
  EXPECT_GE(std::ranges::min(answer_counts), 2);
}

// Runs `inject_fault` 100 ms after the first search task, which it gets as its second argument.
void ExpectAnswerDespiteFault(const std::function<void(Scenario&, const Envelope&)>& inject_fault) {
  Scenario scenario(MakeConfig());
  const LinksQuery query = MakeTreeToleranceQuery(scenario);
  SetSearchDuration(scenario, query, 400ms);
  bool has_injected_fault = false;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    if (envelope.message.cluster().slot_task().is_search() &&
        !std::exchange(has_injected_fault, true)) {
      scenario.world().Schedule(100ms, [&, envelope] { inject_fault(scenario, envelope); });
    }
    return Verdict::kDeliver;
  });
  EXPECT_EQ(GetErrorCode(AwaitAnswer(scenario, query)), std::nullopt);
  EXPECT_TRUE(has_injected_fault);
}

TEST(AnalysisTest, AnswersAlthoughAShardStopsDuringItsSearch) {
  ExpectAnswerDespiteFault([](Scenario& scenario, const Envelope& task) {
    scenario.GetMachine(task.destination.node).CutPower();
  });
}

TEST(AnalysisTest, AnswersAlthoughAShardLosesItsSnapshot) {
  ExpectAnswerDespiteFault([](Scenario& scenario, const Envelope& task) {
    scenario.RestartWithEmptyDisk(task.destination.node);
  });
}

TEST(AnalysisTest, AnswersAlthoughACellStopsDuringTheSearch) {
  ExpectAnswerDespiteFault([](Scenario& scenario, const Envelope& task) {
    scenario.GetMachine(task.sender.node).CutPower();
  });
}

TEST(AnalysisTest, AnswersAlthoughTheOriginStopsDuringTheSearch) {
  ExpectAnswerDespiteFault([](Scenario& scenario, const Envelope& task) {
    scenario.GetMachine(task.message.cluster().slot_task().origin()).CutPower();
  });
}

TEST(AnalysisTest, SearchMayTakeUpToTheRoundTimeout) {
  Scenario scenario(MakeConfig());
  const LinksQuery query = MakeTreeToleranceQuery(scenario);
  SetSearchDuration(scenario, query, 4500ms);
  EXPECT_EQ(GetErrorCode(AwaitAnswer(scenario, query)), std::nullopt);
  SetSearchDuration(scenario, query, 5500ms);
  EXPECT_EQ(GetErrorCode(AwaitAnswer(scenario, query)), wire::UNAVAILABLE);
}

TEST(AnalysisTest, ReplyTimeoutIncludesTheWaitForTheLog) {
  Scenario scenario(MakeConfig());
  const LinksQuery query = MakeTreeToleranceQuery(scenario);
  SetSearchDuration(scenario, query, 5500ms);
  const Duration start_time = scenario.world().GetTime();
  scenario.GetMachine(0).Pause();
  scenario.world().Schedule(1200ms, [&] { scenario.GetMachine(0).Resume(); });
  const auto result = scenario.Await<AnalysisResult>([&](auto callback) {
    scenario.client().AnswerAnalysis(kFirstShard, query, std::nullopt, std::move(callback));
  });
  EXPECT_EQ(GetErrorCode(result), wire::UNAVAILABLE);
  EXPECT_EQ((scenario.world().GetTime() - start_time) / 100ms, 55);
}

TEST(AnalysisTest, GatewayRefusesAReadThatTimedOutDuringItsPause) {
  Scenario scenario(MakeConfig());
  const LinksQuery query = MakeTreeToleranceQuery(scenario);
  const auto result = scenario.Await<AnalysisResult>([&](auto callback) {
    scenario.client().AnswerAnalysis(kFirstShard, query, std::nullopt, std::move(callback));
    scenario.GetMachine(kFirstShard).Pause();
    scenario.world().Schedule(6s, [&] { scenario.GetMachine(kFirstShard).Resume(); });
  });
  ASSERT_EQ(GetErrorCode(result), wire::UNAVAILABLE);
  EXPECT_EQ(result.error().message, "the read timed out while it waited for the log");
}

TEST(AnalysisTest, IsolatedNodeRefusesBeforeTheRoundTimeout) {
  Scenario scenario(MakeConfig());
  const LinksQuery query = MakeTreeToleranceQuery(scenario);
  scenario.client().Isolate({0});
  const Duration start_time = scenario.world().GetTime();
  EXPECT_EQ(GetErrorCode(AwaitAnswer(scenario, query, Version(0))), wire::UNAVAILABLE);
  EXPECT_LT(scenario.world().GetTime() - start_time, 3s);
}

TEST(AnalysisTest, RefusesToleranceWithoutEverySlot) {
  Scenario scenario(MakeConfig());
  LinksQuery query = MakeTreeToleranceQuery(scenario);
  for (NodeId node = kFirstShard; node < kFirstShard + kShardCount - 1; ++node) {
    scenario.GetMachine(node).CutPower();
  }
  EXPECT_EQ(GetErrorCode(AwaitAnswer(scenario, query)), wire::UNAVAILABLE);
  query.needs_tolerance = false;
  EXPECT_EQ(GetErrorCode(AwaitAnswer(scenario, query)), std::nullopt);
}

TEST(AnalysisTest, SendsNoMessageAfterTheAnswer) {
  Scenario scenario(MakeConfig());
  scenario.world().RunFor(3s);  // At start-up, a shard may have polled several cells.
  int task_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    task_count += envelope.message.cluster().has_slot_task() ? 1 : 0;
    return Verdict::kDeliver;
  });
  ASSERT_TRUE(AwaitAnswer(scenario, MakeTreeToleranceQuery(scenario)));
  scenario.world().RunFor(20ms);
  scenario.CommitRandomRequests(10);
  EXPECT_EQ(task_count, 2 * kShardCount);  // One for each phase.
}

TEST(AnalysisTest, NoOpsNeedOneReplicaOfEachSlotThatHasNotRestarted) {
  Scenario scenario(MakeConfig());
  const NoOpsQuery query{{Version(1), scenario.CommitRandomRequests(20)}};
  scenario.WaitUntilTruncated(query.versions.last);
  for (NodeId node = kFirstShard; node < kFirstShard + kShardCount; ++node) {
    if (node <= kFirstShard + 2) {
      EXPECT_EQ(GetErrorCode(AwaitAnswer(scenario, query)), std::nullopt);
    }
    scenario.RestartWithEmptyDisk(node);
    scenario.world().RunFor(2s);
    scenario.WaitUntilHealthy();
  }
  EXPECT_EQ(GetErrorCode(AwaitAnswer(scenario, query)), wire::HISTORY_TRUNCATED);
  const NoOpsQuery recent_query{{query.versions.last + 1, scenario.CommitRandomRequests(5)}};
  EXPECT_EQ(GetErrorCode(AwaitAnswer(scenario, recent_query)), std::nullopt);
}

TEST(AnalysisTest, RefusesNoOpsOlderThanTheForestHistory) {
  ClusterConfig config = MakeConfig();
  config.options.history_bytes = 5000;
  config.options.min_history_duration = {};
  Scenario scenario(config);
  const Version version = scenario.CommitRandomRequests(50);
  EXPECT_EQ(GetErrorCode(AwaitAnswer(scenario, NoOpsQuery{{Version(1), version}})),
            wire::HISTORY_TRUNCATED);
  EXPECT_EQ(GetErrorCode(AwaitAnswer(scenario, NoOpsQuery{{version, version}})), std::nullopt);
}

TEST(AnalysisTest, RefusesQueriesAboveTheQueueLimit) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  const LinksQuery query = MakeTreeToleranceQuery(scenario);
  int refusal_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    refusal_count += envelope.message.error().code() == wire::OVERLOADED ? 1 : 0;
    return envelope.message.cluster().has_slot_task() ? Verdict::kHold : Verdict::kDeliver;
  });
  // One query is in the round, and 512 wait.
  for (int index = 0; index < 520; ++index) {
    scenario.client().AnswerAnalysis(0, query, Version(0), kIgnoreResponse);
  }
  scenario.world().RunFor(30ms);
  EXPECT_EQ(refusal_count, 7);
}

}  // namespace
}  // namespace spantree::sim
