// The production Runtime of one service. Its thread reads and writes the service's own sockets, and
// messages within a node are moved without serialization.
#pragma once

#include <array>
#include <atomic>
#include <random>

#include "net/node_runtime.h"
#include "net/peer_channel.h"
#include "net/peer_listener.h"
#include "net/worker_thread.h"

namespace spantree {

class ServiceRuntime final : public Runtime {
 public:
  using LocalServices = std::map<ServiceKind, std::unique_ptr<ServiceRuntime>>;

  // `options` and `local_services` outlive this object and do not change after Start.
  ServiceRuntime(const NodeRuntimeOptions& options, ServiceKind kind,
                 const LocalServices& local_services, std::shared_ptr<MemoryAccount> memory,
                 const ServiceFactory& create_service);

  void Start();
  void StopThreads();
  // Requires StopThreads.
  void DestroyService() { local_.service.reset(); }

  // Thread-safe.
  void Post(Task task) { reactor_.Post(std::move(task)); }
  void PostConnection(AcceptedConnection connection);

  Address GetAddress() const override { return local_.address; }
  TimePoint GetTime() const override { return GetMonotonicTime(); }
  int64_t GetUnixTimeMs() const override {
    return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  }
  uint64_t GetRandom() override { return random_engine_(); }
  void Send(Address destination, wire::Message message) override;
  void SetPeerAddress(NodeId node, const wire::PeerAddress& address) override {
    options_.peers->AddAddress(node, ToHostPort(address));
  }
  void Schedule(Duration delay, Task task) override { reactor_.Schedule(delay, std::move(task)); }
  void RunInBackground(Lane lane, Task work, Task done) override;
  FileSystem& GetFileSystem() override { return *file_system_; }
  double GetMemoryUtilization() override;
  uint64_t GetMemoryLimitBytes() const override { return options_.memory_limit_bytes; }
  const std::shared_ptr<MemoryAccount>& GetMemoryAccount() const override { return memory_; }
  ResourceUsage GetResourceUsage() override;

 private:
  void PostMessage(Address sender, wire::Message message);
  PeerChannel& GetChannel(Address peer);
  void CloseIdleConnections();

  const NodeRuntimeOptions& options_;
  const LocalServices& local_services_;
  const std::shared_ptr<MemoryAccount> memory_;
  std::mt19937_64 random_engine_;
  const uint64_t boot_id_;
  const std::unique_ptr<FileSystem> file_system_;

  Reactor reactor_;
  std::array<WorkerThread, kLaneCount> lanes_;  // Indexed by Lane.
  std::map<Address, PeerChannel> channels_;
  std::atomic<size_t> posted_message_bytes_ = 0;
  LocalEndpoint local_;
};

}  // namespace spantree
