#include "bench/load_generator.h"

#include <gtest/gtest.h>

#include <sstream>

#include "graph/check.h"
#include "http/fake_api.h"

namespace spantree::bench {
namespace {

using namespace std::chrono_literals;

// Claims to hold the graph, and lets a test distort the versions that reads return.
class ImportedApi : public FakeApi {
 public:
  void GetStatus(StatusDetail /*detail*/, Callback<ClusterStatus> callback) override {
    callback(
        ClusterStatus{.bounds = {.last_version = Version(10'000)}, .services = list_services()});
  }
  void AnswerQueries(std::vector<Query> queries, ReadPoint point,
                     Callback<QueryResults> callback) override {
    FakeApi::AnswerQueries({}, point, [&](Result<QueryResults> results) {
      results->results.resize(queries.size());
      results->version = map_version(results->version);
      callback(std::move(results));
    });
  }

  std::function<Version(Version)> map_version = std::identity();
  std::function<std::vector<ServiceStatus>()> list_services = [] {
    return std::vector<ServiceStatus>();
  };
};

class LoadGeneratorTest : public testing::Test {
 protected:
  Measurements RunLoad() {
    const auto server = api.StartServer();
    options.endpoints = {GetEndpoint(*server)};
    std::ostringstream progress;
    const LoadResult result = GenerateLoad(options, progress);
    return ComputeMeasurements(result.writers, result.readers, result.stop_time);
  }

  ImportedApi api;
  LoadOptions options{.workload = {workload::WorkloadKind::kRandom, /*site_count=*/1'000},
                      .duration_s = 0.2,
                      .updates_per_s = 10'000,
                      .queries_per_s = 1'000};
};

TEST_F(LoadGeneratorTest, AppliesItsShareOfTheScheduleOnceDespiteLostAcknowledgements) {
  options.generator_index = 1;
  options.generator_count = 2;
  options.writer_count = 2;
  options.burst_size = 400;
  options.burst_period_s = 0.1;
  api.FailCalls("Acknowledge", wire::OUTCOME_UNKNOWN, /*success_count=*/1, /*failure_count=*/3);
  const Measurements result = RunLoad();
  EXPECT_EQ(result.steady_lag.sample_count(), 1'000);
  EXPECT_EQ(result.burst_lag.sample_count(), 400);
  EXPECT_EQ(api.GetState().updates.size(), 1'400);
  EXPECT_EQ(result.invisible_count, 0);
  EXPECT_EQ(result.stale_answer_count, 0);
  EXPECT_EQ(result.write_error_counts.at("outcome_unknown"), 3);
}

TEST_F(LoadGeneratorTest, SteadyLoadContinuesUntilTheRepricingIsVisible) {
  options.workload.kind = workload::WorkloadKind::kRegionReprice;
  options.workload.topology = workload::Topology::kTwoRegions;
  options.writer_count = 2;
  // The duration has only 2,000 steady updates and the repricing 1,000.
  api.map_version = [](Version version) { return version < Version(6'000) ? Version(0) : version; };
  const Measurements result = RunLoad();
  EXPECT_EQ(result.repricing_lag.sample_count(), 1'000);
  EXPECT_GE(result.steady_lag.sample_count(), 5'000);
  EXPECT_LT(result.steady_lag.sample_count(), 500'000);
  EXPECT_EQ(result.invisible_count, 0);
}

TEST_F(LoadGeneratorTest, RepricingThatNoReadReturnsEndsTheLoadAfterTheTimeout) {
  options.workload.kind = workload::WorkloadKind::kRegionReprice;
  options.workload.topology = workload::Topology::kTwoRegions;
  options.drain_timeout = 100ms;
  api.map_version = [](Version) { return Version(0); };
  EXPECT_EQ(RunLoad().invisible_count, 3'000 + 1'000);
}

TEST_F(LoadGeneratorTest, InitialCountersIncludeTheWholeImport) {
  api.list_services = [request_count = 0]() mutable -> std::vector<ServiceStatus> {
    const uint64_t forest_version = ++request_count < 4 ? 6'000 : 10'000;
    const uint64_t shard_version = request_count < 6 ? 6'000 : 10'000;
    return {{0,
             "forest",
             "serving",
             {{"version", forest_version}, {"tree_changes_total", forest_version / 10}}},
            {0,
             "shard",
             "serving",
             {{"version", shard_version}, {"searches_total", shard_version / 100}}},
            {1, "forest", "unreachable", {{"version", 0}, {"tree_changes_total", 0}}}};
  };
  const auto server = api.StartServer();
  ClusterProbe probe = ProbeCluster({GetEndpoint(*server)}).value();
  EXPECT_EQ(probe.metrics["forest"][0]["tree_changes_total"], 1'000);
  EXPECT_EQ(probe.metrics["shard"][0]["searches_total"], 100);
  EXPECT_FALSE(probe.metrics["forest"][1].contains("tree_changes_total"));
}

TEST_F(LoadGeneratorTest, CountsEveryQueryOfABatch) {
  options.queries_per_s = 10'000;
  options.query_batch_size = 100;
  const Measurements result = RunLoad();
  EXPECT_EQ(result.answered_query_count + result.unanswered_query_count, 2'000);
  EXPECT_EQ(result.answered_query_count, 100 * result.query_latency.sample_count());
}

TEST_F(LoadGeneratorTest, ReportsAcknowledgedUpdatesThatNoReadReturns) {
  options.drain_timeout = 100ms;
  api.map_version = [](Version) { return Version(0); };
  EXPECT_EQ(RunLoad().invisible_count, 2'000);
}

TEST_F(LoadGeneratorTest, LearnsTheOutcomeOfItsPendingWritesAfterATimeout) {
  options.drain_timeout = 1ms;
  options.duration_s = 0.01;
  api.FailCalls("Acknowledge", wire::OUTCOME_UNKNOWN, /*success_count=*/0, /*failure_count=*/16);
  const Measurements result = RunLoad();
  EXPECT_GT(result.acknowledgement_delay.sample_count(), 0);
  EXPECT_EQ(result.acknowledgement_delay.sample_count(), api.GetState().updates.size());
}

TEST_F(LoadGeneratorTest, ReportsAVersionThatGoesBackwards) {
  api.map_version = [is_even = false](Version version) mutable {
    is_even = !is_even;
    return is_even ? version + 1'000'000 : version;
  };
  EXPECT_GT(RunLoad().stale_answer_count, 0);
}

TEST_F(LoadGeneratorTest, RejectsAClusterWithoutTheGraph) {
  options.workload.site_count = 2'000;
  EXPECT_THROW(RunLoad(), InputError);
}

}  // namespace
}  // namespace spantree::bench
