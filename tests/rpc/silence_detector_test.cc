// When the failure monitor and a call give up a node whose probes are queued behind a transfer.
#include <gtest/gtest.h>

#include "rpc/monitored_cluster.h"

namespace spantree::sim {
namespace {

using namespace std::chrono_literals;

// Returns the time until node 1 has failed or a call to it has timed out, if its transfer lasts for
// `transfer_duration`.
Duration MeasureSilenceTimeout(Duration transfer_duration) {
  MonitoredCluster cluster(2);
  World& world = cluster.world();
  world.network().SetFilter([](const Envelope& /*envelope*/) { return Verdict::kDrop; });
  const Duration start_time = world.GetTime();
  cluster.ReportSlowTransfer(1, 0, transfer_duration);
  const NodeWatch watch(cluster.GetMonitor(0), 1);
  bool has_timed_out = false;
  cluster.GetService(0).rpc().Call({1, ServiceKind::kGateway}, {}, 1s,
                                   [&](const auto& /*reply*/) { has_timed_out = true; });
  EXPECT_TRUE(world.RunUntil([&] { return watch.HasFailed() || has_timed_out; }, 1h));
  return world.GetTime() - start_time;
}

TEST(SilenceDetectorTest, ProbeWaitsForASlowTransferButNotWithoutABound) {
  EXPECT_EQ(MeasureSilenceTimeout(0s), 250ms);
  EXPECT_GT(MeasureSilenceTimeout(3s), 3s);
  EXPECT_LE(MeasureSilenceTimeout(3s), 3600ms);
  EXPECT_LE(MeasureSilenceTimeout(10min), kMaxTransferTimeout + 50ms);
}

}  // namespace
}  // namespace spantree::sim
