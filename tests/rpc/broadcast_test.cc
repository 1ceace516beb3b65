#include "rpc/broadcast.h"

#include <gtest/gtest.h>

#include <numeric>

#include "sim_runtime/world.h"

namespace spantree::sim {
namespace {

class RelayService : public Service {
 public:
  explicit RelayService(Runtime& service_runtime) : runtime(service_runtime) {}

  void HandleMessage(Address /*sender*/, wire::Message message) override {
    if (message.has_broadcast_stripe()) return relay_.HandleStripe(message.broadcast_stripe());
    payloads.push_back(message.cluster().shared_payload());
  }

  Runtime& runtime;
  std::vector<std::string> payloads;

 private:
  BroadcastRelay relay_{runtime};
};

TEST(BroadcastTest, EveryNodeGetsOneCopyAndTheRelaysShareTheBytes) {
  constexpr size_t kReceiverCount = 6;
  std::vector<NodeId> receivers(kReceiverCount);
  std::iota(receivers.begin(), receivers.end(), 1);
  wire::Message message;
  std::string& payload = *message.mutable_cluster()->mutable_shared_payload();
  for (int index = 0; index < 5000; ++index) payload += std::to_string(index);

  for (size_t stripe_count = 0; stripe_count <= kReceiverCount + 1; ++stripe_count) {
    SCOPED_TRACE(stripe_count);
    World world(stripe_count);
    for (NodeId node = 0; node <= kReceiverCount; ++node) {
      const auto create_service = [](Runtime& runtime) {
        return std::make_unique<RelayService>(runtime);
      };
      world.AddMachine({ServiceKind::kGateway}, create_service).Start();
    }
    const auto get_service = [&](NodeId node) -> RelayService& {
      return dynamic_cast<RelayService&>(
          *world.GetMachine(node).FindService(ServiceKind::kGateway));
    };
    std::map<NodeId, double> copy_counts;
    world.network().SetFilter([&](const Envelope& envelope) {
      if (envelope.sender != envelope.destination) {
        copy_counts[envelope.sender.node] += 1.0 * envelope.message.ByteSizeLong() / payload.size();
      }
      return Verdict::kDeliver;
    });
    Broadcast(get_service(0).runtime, receivers, ServiceKind::kGateway, message, stripe_count);
    world.RunFor(std::chrono::milliseconds(10));

    const size_t relay_count = std::min(stripe_count, kReceiverCount);
    EXPECT_NEAR(copy_counts[0], relay_count == 0 ? kReceiverCount : 1, 0.05);
    for (const NodeId node : receivers) {
      EXPECT_EQ(get_service(node).payloads, std::vector{payload});
      EXPECT_NEAR(copy_counts[node], node <= relay_count ? (kReceiverCount - 1.0) / relay_count : 0,
                  0.05);
    }
  }
}

}  // namespace
}  // namespace spantree::sim
