// Wraps a service so that it exchanges messages only with nodes of its own history.
//
// Each message to another node gets the stamp of the node's Witness, and each received stamp
// extends the Witness before the service sees the message. So a node has evidence of everything
// that it has been told. A message with an unknown stamp is dropped, and the two nodes exchange
// their histories. That includes every message of another generation.
//
// The stamp also has the sender's active protocol version, to which it raises the receiver's.
#pragma once

#include "cluster/topology/node_status.h"
#include "io/lifetime.h"
#include "io/protocol_version.h"
#include "log/witness.h"
#include "rpc/failure_monitor.h"

namespace spantree {

class FencedService : public Service, private Runtime {
 public:
  // `reset_count` is that of the Witness.
  using Factory = std::function<std::unique_ptr<Service>(Runtime&, uint64_t reset_count)>;

  // With `holds_replicas`, the service is destroyed at each reset of the Witness, and is created
  // again unless the Witness is stopped.
  FencedService(Runtime& runtime, Witness& witness, ProtocolState& protocol,
                FailureMonitor& failure_monitor, NodeStatusStore& status, bool holds_replicas,
                Factory create_service);

  void HandleMessage(Address last_hop, wire::Message message) override;

 private:
  bool IsOutdated() const { return holds_replicas_ && reset_count_ != witness_.reset_count(); }
  void RestartService();
  void PollResetCount();
  Task GuardTask(Task task);
  // Returns true if the service may see the message.
  bool CheckStamp(Address sender, const wire::HistoryStamp& stamp);
  void HandleExchange(Address sender, const wire::HistoryExchange& exchange);
  void SendHistory(Address destination, bool needs_reply);

  // The Runtime of the service.
  void Send(Address destination, wire::Message message) override;
  void Schedule(Duration delay, Task task) override {
    runtime_.Schedule(delay, GuardTask(std::move(task)));
  }
  void RunInBackground(Lane lane, Task work, Task done) override {
    runtime_.RunInBackground(lane, std::move(work), GuardTask(std::move(done)));
  }
  void RecordComputation(Computation computation, uint64_t count) override {
    runtime_.RecordComputation(computation, count);
  }
  Address GetAddress() const override { return runtime_.GetAddress(); }
  TimePoint GetTime() const override { return runtime_.GetTime(); }
  int64_t GetUnixTimeMs() const override { return runtime_.GetUnixTimeMs(); }
  uint64_t GetRandom() override { return runtime_.GetRandom(); }
  void SetPeerAddress(NodeId node, const wire::PeerAddress& address) override {
    runtime_.SetPeerAddress(node, address);
  }
  FileSystem& GetFileSystem() override { return runtime_.GetFileSystem(); }
  double GetMemoryUtilization() override { return runtime_.GetMemoryUtilization(); }
  uint64_t GetMemoryLimitBytes() const override { return runtime_.GetMemoryLimitBytes(); }
  const std::shared_ptr<MemoryAccount>& GetMemoryAccount() const override {
    return runtime_.GetMemoryAccount();
  }
  ResourceUsage GetResourceUsage() override { return runtime_.GetResourceUsage(); }

  Runtime& runtime_;
  Witness& witness_;
  ProtocolState& protocol_;
  FailureMonitor& failure_monitor_;  // Routes all messages.
  NodeStatusStore& status_;
  const bool holds_replicas_;
  const Factory create_service_;
  uint64_t reset_count_ = 0;
  bool has_met_other_generation_ = false;
  Lifetime lifetime_;  // Of `service_`.
  std::unique_ptr<Service> service_;
};

}  // namespace spantree
