// Simulated nodes that each have a FailureMonitor and one service which answers requests.
#pragma once

#include "io/logging.h"
#include "io/rpc.h"
#include "rpc/failure_monitor.h"
#include "sim_runtime/world.h"

namespace spantree::sim {

// Its Rpc sends through the monitor, like that of a production service.
class MonitoredService : public Service, private Runtime {
 public:
  MonitoredService(Runtime& runtime, FailureMonitor& monitor)
      : runtime_(runtime), monitor_(monitor), rpc_(*this) {}
  MonitoredService(const MonitoredService&) = delete;
  MonitoredService& operator=(const MonitoredService&) = delete;

  void HandleMessage(Address last_hop, wire::Message message) override {
    const std::optional<Address> sender = monitor_.ReceiveMessage(runtime_, last_hop, message);
    if (!sender || rpc_.HandleReply(message)) return;
    ++request_count;
    handle_request({*sender, message.request_id()});
  }

  Rpc& rpc() { return rpc_; }

  std::function<void(const Caller&)> handle_request = [this](const Caller& caller) {
    rpc_.Reply(caller, {});
  };
  int request_count = 0;

 private:
  void Send(Address destination, wire::Message message) override {
    monitor_.SendMessage(runtime_, destination, std::move(message));
  }
  Address GetAddress() const override { return runtime_.GetAddress(); }
  TimePoint GetTime() const override { return runtime_.GetTime(); }
  int64_t GetUnixTimeMs() const override { return runtime_.GetUnixTimeMs(); }
  uint64_t GetRandom() override { return runtime_.GetRandom(); }
  void Schedule(Duration delay, Task task) override { runtime_.Schedule(delay, std::move(task)); }
  void SetPeerAddress(NodeId /*node*/, const wire::PeerAddress& /*address*/) override {}
  void RunInBackground(Lane /*lane*/, Task /*work*/, Task /*done*/) override {}
  FileSystem& GetFileSystem() override { return runtime_.GetFileSystem(); }
  double GetMemoryUtilization() override { return 0; }
  uint64_t GetMemoryLimitBytes() const override { return 0; }
  const std::shared_ptr<MemoryAccount>& GetMemoryAccount() const override {
    return runtime_.GetMemoryAccount();
  }

  Runtime& runtime_;
  FailureMonitor& monitor_;
  Rpc rpc_;
};

class MonitoredCluster {
 public:
  explicit MonitoredCluster(NodeId node_count, uint64_t seed = 1)
      : monitors_(node_count), world_(seed) {
    SetMinimumSeverity(Severity::kOff);
    for (NodeId node = 0; node < node_count; ++node) {
      world_
          .AddMachine({ServiceKind::kMonitor, ServiceKind::kGateway},
                      std::bind_front(&MonitoredCluster::CreateService, this))
          .Start();
    }
  }

  World& world() { return world_; }
  Machine& GetMachine(NodeId node) { return world_.GetMachine(node); }
  FailureMonitor& GetMonitor(NodeId node) { return *monitors_[node]; }
  MonitoredService& GetService(NodeId node) {
    return static_cast<MonitoredService&>(*GetMachine(node).FindService(ServiceKind::kGateway));
  }

  // Returns true if `destination` has answered a request of `source` within 20 ms.
  bool CallNode(NodeId source, NodeId destination) {
    constexpr Duration kTimeout = std::chrono::milliseconds(20);
    std::optional<bool> has_reply;
    GetService(source).rpc().Call(
        {destination, ServiceKind::kGateway}, {}, kTimeout,
        [&](const Result<wire::Message>& reply) { has_reply = reply.has_value(); });
    world_.RunUntil([&] { return has_reply.has_value(); }, 2 * kTimeout);
    return has_reply.value();
  }

  // Gives `receiver` the reports of a connection on which a message of `sender` arrives slowly.
  void ReportSlowTransfer(NodeId sender, NodeId receiver, Duration duration) {
    constexpr Duration kInterval = std::chrono::milliseconds(25);
    wire::Message message;
    message.mutable_transfer_progress()->set_node(sender);
    message.mutable_transfer_progress()->set_service(static_cast<uint32_t>(ServiceKind::kGateway));
    MonitoredService& service = GetService(receiver);
    for (Duration delay{}; delay < duration; delay += kInterval) {
      service.rpc().runtime().Schedule(delay, [&service, sender, message] {
        service.HandleMessage({sender, ServiceKind::kGateway}, message);
      });
    }
  }

 private:
  std::unique_ptr<Service> CreateService(Runtime& runtime) {
    const auto [node, kind] = runtime.GetAddress();
    if (kind != ServiceKind::kMonitor) {
      return std::make_unique<MonitoredService>(runtime, *monitors_[node]);
    }
    monitors_[node] = std::make_unique<FailureMonitor>(node, Timeouts());
    return monitors_[node]->CreateService(runtime);
  }

  std::vector<std::unique_ptr<FailureMonitor>> monitors_;
  World world_;
};

}  // namespace spantree::sim
