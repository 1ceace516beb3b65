#include "cluster/gateway/silence_detector.h"

#include <gtest/gtest.h>

#include "sim_runtime/world.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;

constexpr Address kProbedGateway{1, ServiceKind::kGateway};

// It passes no message to RecordMessage, so only the timeout of the probe decides.
struct ProbingService : Service {
  explicit ProbingService(Runtime& runtime) : rpc(runtime) {}

  void HandleMessage(Address /*sender*/, wire::Message message) override {
    rpc.HandleReply(message);
  }

  Rpc rpc;
  bool is_silent = false;
  SilenceDetector detector{rpc, [this](NodeId /*node*/) { is_silent = true; }};
};

// Returns the time until the node counts as silent, if its transfer lasts for `transfer_duration`.
Duration MeasureSilenceTimeout(Duration transfer_duration) {
  sim::World world(/*seed=*/1);
  sim::Machine& machine = world.AddMachine({ServiceKind::kGateway}, [](Runtime& runtime) {
    return std::make_unique<ProbingService>(runtime);
  });
  machine.Start();
  auto& service = dynamic_cast<ProbingService&>(*machine.FindService(ServiceKind::kGateway));
  sim::Envelope report{kProbedGateway, {0, ServiceKind::kGateway}};
  report.message.mutable_transfer_progress()->set_node(kProbedGateway.node);
  report.message.mutable_transfer_progress()->set_service(
      static_cast<uint32_t>(kProbedGateway.service));
  for (Duration delay{}; delay < transfer_duration; delay += 25ms) {
    world.Schedule(delay, [&] { world.network().Send(report); });
  }
  service.detector.ExpectMessage(kProbedGateway.node);
  EXPECT_TRUE(world.RunUntil([&] { return service.is_silent; }, 1h));
  return world.GetTime();
}

TEST(SilenceDetectorTest, ProbeWaitsForASlowTransferButNotWithoutABound) {
  EXPECT_EQ(MeasureSilenceTimeout(0s), 250ms);
  EXPECT_GT(MeasureSilenceTimeout(3s), 3s);
  EXPECT_LE(MeasureSilenceTimeout(3s), 3600ms);
  EXPECT_LE(MeasureSilenceTimeout(10min), kMaxTransferTimeout + 50ms);
}

}  // namespace
}  // namespace spantree
