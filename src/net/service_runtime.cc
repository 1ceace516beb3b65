#include "net/service_runtime.h"

#include <sys/resource.h>

#include "io/logging.h"
#include "io/posix_file_system.h"
#include "net/memory_usage.h"

namespace spantree {
namespace {

std::mt19937_64 CreateRandomEngine() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

WorkerThread CreateLane(ServiceKind kind, std::string_view lane_name, bool is_background = false) {
  return {fmt::format("{}-{}", GetServiceName(kind), lane_name), is_background};
}

}  // namespace

ServiceRuntime::ServiceRuntime(const NodeRuntimeOptions& options, ServiceKind kind,
                               const LocalServices& local_services,
                               std::shared_ptr<MemoryAccount> memory,
                               const ServiceFactory& create_service)
    : options_(options),
      local_services_(local_services),
      memory_(std::move(memory)),
      random_engine_(CreateRandomEngine()),
      boot_id_(random_engine_()),
      file_system_(std::ranges::count(kServiceKinds, kind) == 0
                       ? nullptr
                       : OpenPosixFileSystem(
                             options.data_directory / GetServiceName(kind),
                             std::bind_front(&ProtocolState::StoreVersion, options.protocol))),
      lanes_{CreateLane(kind, "urgent"),
             CreateLane(kind, "bulk"),
             CreateLane(kind, "compute", /*is_background=*/true),
             CreateLane(kind, "compute2", /*is_background=*/true),
             CreateLane(kind, "query", /*is_background=*/true),
             CreateLane(kind, "step", /*is_background=*/true),
             CreateLane(kind, "slot", /*is_background=*/true),
             CreateLane(kind, "export", /*is_background=*/true),
             CreateLane(kind, "path", /*is_background=*/true),
             CreateLane(kind, "snapshot", /*is_background=*/true),
             CreateLane(kind, "subtree", /*is_background=*/true),
             CreateLane(kind, "index"),
             CreateLane(kind, "epoch"),
             CreateLane(kind, "routing"),
             CreateLane(kind, "label")},
      local_{{options.node, kind}, options.tls, options.get_generation_id} {
  reactor_.Post([this, create_service] {
    local_.service = create_service(*this);
    CloseIdleConnections();
  });
}

void ServiceRuntime::Start() {
  reactor_.Start(std::string(GetServiceName(local_.address.service)));
}

void ServiceRuntime::StopThreads() {
  reactor_.Stop();
  for (WorkerThread& lane : lanes_) lane.Stop();
}

void ServiceRuntime::Send(Address destination, wire::Message message) {
  if (destination.node == local_.address.node) {
    const auto entry = local_services_.find(destination.service);
    if (entry != local_services_.end()) {
      entry->second->PostMessage(local_.address, std::move(message));
    }
    return;
  }
  GetChannel(destination).Send(message);
}

PeerChannel& ServiceRuntime::GetChannel(Address peer) {
  Handshake handshake{options_.cluster_id, boot_id_, local_.address, peer,
                      options_.protocol->supported()};
  if (peer.node >= kFirstAliasId) handshake.source.node = options_.temporary_id;
  return channels_.try_emplace(peer, reactor_, local_, *options_.peers, handshake).first->second;
}

void ServiceRuntime::CloseIdleConnections() {
  Schedule(options_.idle_timeout / 20, [this] { CloseIdleConnections(); });
  std::set<NodeId> recent_peers;
  for (auto& [peer, channel] : channels_) {
    const Duration idle_duration = channel.GetIdleDuration();
    if (idle_duration < options_.idle_timeout / 2 && peer.node < kFirstAliasId) {
      recent_peers.insert(peer.node);
    }
    if (idle_duration > options_.idle_timeout) channel.CloseConnections();
  }
  options_.recent_peers->SetPeers(local_.address.service, std::move(recent_peers));
}

void ServiceRuntime::PostMessage(Address sender, wire::Message message) {
  if (posted_message_bytes_ >= kMaxQueuedBytes) return;
  const size_t byte_count = sizeof(message) + message.ByteSizeLong();
  posted_message_bytes_ += byte_count;
  reactor_.Post([this, sender, byte_count, message = std::move(message)]() mutable {
    posted_message_bytes_ -= byte_count;
    local_.service->HandleMessage(sender, std::move(message));
  });
}

void ServiceRuntime::PostConnection(AcceptedConnection connection) {
  reactor_.Post([this, accepted = std::make_shared<AcceptedConnection>(std::move(connection))] {
    GetChannel(accepted->handshake.source)
        .AdoptConnection(SocketStream({reactor_.io_context(), accepted->protocol,
                                       accepted->descriptor.Release()},
                                      std::move(accepted->tls)),
                         accepted->handshake.boot_id);
  });
}

void ServiceRuntime::RunInBackground(Lane lane, Task work, Task done) {
  lanes_[static_cast<size_t>(lane)].Submit(
      [this, work = std::move(work), done = std::move(done)]() mutable {
        // Destroys `work` before `done` can run.
        std::exchange(work, nullptr)();
        reactor_.Post(std::move(done));
      });
}

double ServiceRuntime::GetMemoryUtilization() {
  return std::min(1.0, static_cast<double>(GetResidentBytes()) /
                           static_cast<double>(options_.memory_limit_bytes));
}

ResourceUsage ServiceRuntime::GetResourceUsage() {
  rusage usage = {};
  getrusage(RUSAGE_SELF, &usage);
  const auto convert = [](timeval time) {
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_usec);
  };
  return {convert(usage.ru_utime) + convert(usage.ru_stime), GetPeakResidentBytes(),
          options_.recent_peers->CountPeers(), local_.counters};
}

}  // namespace spantree
