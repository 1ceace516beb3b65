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

bool IsRequestToShard(const Envelope& envelope, wire::SlotRequest::Action action) {
  const wire::ClusterMessage& message = envelope.message.cluster();
  return message.has_slot_request() && message.slot_request().action() == action &&
         message.slot_request().hop() != wire::SlotRequest::TO_RELAY;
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
  for (const char* name :
       {"replacement", "eviction", "bridge", "no_op", "path_link", "what_if_link"}) {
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

TEST(AnalysisTest, ReadsDoNotWaitForTheForestService) {
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 1)));
  const LinksQuery query = MakeTreeToleranceQuery(scenario);
  const Version version = scenario.client().floor();
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.destination.service == ServiceKind::kForest ? Verdict::kHold
                                                                : Verdict::kDeliver;
  });
  int answer_count = 0;
  const auto count_answer = [&](const auto& result) { answer_count += result ? 1 : 0; };
  scenario.client().AnswerQueries(0, scenario.generator().DrawQueries(), version, count_answer);
  scenario.client().AnswerAnalysis(0, query, version, count_answer);
  scenario.client().Export(0, version, count_answer);
  scenario.client().ExportLinks(0, {}, version, count_answer);
  scenario.client().ReadChanges(0, Version(0), count_answer);
  scenario.world().RunFor(100ms);
  EXPECT_EQ(answer_count, 5);
}

TEST(AnalysisTest, LookupDoesNotWaitForASearch) {
  Scenario scenario(MakeConfig());
  const LinksQuery query = MakeTreeToleranceQuery(scenario);
  SetSearchDuration(scenario, query, 2s);
  scenario.client().AnswerAnalysis(0, query, std::nullopt, kIgnoreResponse);
  scenario.world().RunFor(100ms);
  const Duration start_time = scenario.world().GetTime();
  EXPECT_TRUE(AwaitAnswer(scenario, LinksQuery{{LinkId(123'456)}}));
  EXPECT_LT(scenario.world().GetTime() - start_time, 100ms);
}

TEST(AnalysisTest, OnlyASmallLookupRunsWithItsPin) {
  Scenario scenario(MakeConfig(), /*seed=*/1, {.site_count = 10, .link_count = 80});
  const auto graph = scenario.Await<TreeSnapshot>([&](auto callback) {
    scenario.client().ExportLinks(0, {}, std::nullopt, std::move(callback));
  });
  ASSERT_TRUE(graph);
  scenario.world().RunFor(1s);
  int run_count = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    run_count += IsRequestToShard(envelope, wire::SlotRequest::RUN) ? 1 : 0;
    return Verdict::kDeliver;
  });
  LinksQuery query;
  int non_tree_count = 0;
  for (const auto& [link_id, link] : graph->links) {
    const auto result = AwaitAnswer(scenario, LinksQuery{{link_id}});
    ASSERT_TRUE(result);
    non_tree_count += result->links[0].link && !result->links[0].in_tree ? 1 : 0;
    query.link_ids.emplace_back(link_id);
  }
  EXPECT_GT(non_tree_count, 10);
  EXPECT_EQ(run_count, 0);
  EXPECT_TRUE(AwaitAnswer(scenario, query));
  EXPECT_GT(run_count, 0);
}

struct TaskRoute {
  NodeId origin = 0;
  NodeId cell = 0;
  NodeId shard = 0;
};

// Runs `inject_fault` 100 ms after the first search task, with the route of that task.
void ExpectAnswerDespiteFault(const std::function<void(Scenario&, TaskRoute)>& inject_fault) {
  Scenario scenario(MakeConfig());
  const LinksQuery query = MakeTreeToleranceQuery(scenario);
  SetSearchDuration(scenario, query, 400ms);
  bool has_injected_fault = false;
  NodeId origin = 0;
  scenario.cluster().SetMessageFilter([&](const Envelope& envelope) {
    if (envelope.message.cluster().forest_request().has_analysis())
      origin = envelope.destination.node;
    if (IsRequestToShard(envelope, wire::SlotRequest::RUN) &&
        !std::exchange(has_injected_fault, true)) {
      const TaskRoute route{origin, envelope.sender.node, envelope.destination.node};
      scenario.world().Schedule(100ms, [&, route] { inject_fault(scenario, route); });
    }
    return Verdict::kDeliver;
  });
  EXPECT_EQ(GetErrorCode(AwaitAnswer(scenario, query)), std::nullopt);
  EXPECT_TRUE(has_injected_fault);
}

TEST(AnalysisTest, AnswersAlthoughAShardStopsDuringItsSearch) {
  ExpectAnswerDespiteFault(
      [](Scenario& scenario, TaskRoute route) { scenario.GetMachine(route.shard).CutPower(); });
}

TEST(AnalysisTest, AnswersAlthoughAShardLosesItsSnapshot) {
  ExpectAnswerDespiteFault(
      [](Scenario& scenario, TaskRoute route) { scenario.RestartWithEmptyDisk(route.shard); });
}

TEST(AnalysisTest, AnswersAlthoughACellStopsDuringTheSearch) {
  ExpectAnswerDespiteFault(
      [](Scenario& scenario, TaskRoute route) { scenario.GetMachine(route.cell).CutPower(); });
}

TEST(AnalysisTest, AnswersAlthoughTheOriginStopsDuringTheSearch) {
  ExpectAnswerDespiteFault(
      [](Scenario& scenario, TaskRoute route) { scenario.GetMachine(route.origin).CutPower(); });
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
  scenario.cluster().SetMessageFilter([](const Envelope& envelope) {
    return envelope.sender.service == ServiceKind::kLog ? Verdict::kHold : Verdict::kDeliver;
  });
  scenario.world().Schedule(1200ms, [&] {
    scenario.cluster().SetMessageFilter(nullptr);
    scenario.world().network().ReleaseHeldMessages();
  });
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
    const bool is_to_shard = envelope.destination.node >= kFirstShard;
    task_count += is_to_shard && envelope.message.cluster().has_slot_request() ? 1 : 0;
    return Verdict::kDeliver;
  });
  ASSERT_TRUE(AwaitAnswer(scenario, MakeTreeToleranceQuery(scenario)));
  scenario.world().RunFor(20ms);
  scenario.CommitRandomRequests(10);
  EXPECT_EQ(task_count, 3 * kShardCount);  // The pin, the search and the release.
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
    return IsRequestToShard(envelope, wire::SlotRequest::PIN) ? Verdict::kHold : Verdict::kDeliver;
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
