#include "server/node_server.h"

#include <algorithm>
#include <future>
#include <thread>

#include "cluster/topology/epoch_memory.h"
#include "format/file_streams.h"
#include "graph/check.h"
#include "graph/parallel_for.h"
#include "io/logging.h"
#include "io/posix_file_system.h"
#include "net/memory_usage.h"
#include "net/reactor.h"
#include "server/data_directory.h"
#include "server/directory_recovery.h"
#include "server/resume_token_file.h"

namespace spantree {
namespace {

constexpr Duration kLockTimeout = std::chrono::seconds(3);
constexpr Duration kDrainTimeout = std::chrono::seconds(5);
constexpr Duration kExitStepTimeout = std::chrono::seconds(2);
constexpr Duration kExitPollInterval = std::chrono::milliseconds(10);
// The longest leadership transfer takes 3.3 s, and the redirects after it 0.5 s.
constexpr Duration kHandOverTimeout = std::chrono::seconds(4);
// The verdict on the token can need an election, and DiskActivity::kStallTimeout if a disk hangs.
constexpr Duration kTokenHandOverTimeout = std::chrono::seconds(5);
constexpr size_t kMaxHttpThreadCount = 8;

// Not a std::packaged_task, which would let the service continue after an exception.
template <class Function>
auto CallOnServiceThread(NodeRuntime& runtime, ServiceKind kind, const Function& function) {
  const auto promise = std::make_shared<std::promise<decltype(function())>>();
  auto future = promise->get_future();
  runtime.Post(kind, [promise, function] { promise->set_value(function()); });
  return future;
}

enum class PollResult : uint8_t { kNotPending, kCompleted, kTimedOut };

// Calls `is_pending` on the thread of the service `kind` until it returns false.
PollResult PollWhilePending(NodeRuntime& runtime, ServiceKind kind, Duration timeout,
                            const std::function<bool()>& is_pending) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  PollResult result = PollResult::kNotPending;
  while (std::chrono::steady_clock::now() < deadline) {
    std::future<bool> future = CallOnServiceThread(runtime, kind, is_pending);
    if (future.wait_until(deadline) == std::future_status::ready && !future.get()) return result;
    result = PollResult::kCompleted;
    std::this_thread::sleep_for(kExitPollInterval);
  }
  return PollResult::kTimedOut;
}

NodeIdentity GetIdentity(const NodeServerOptions& options) {
  return {options.identity.cluster_name(), FormatAddress(options.identity.node().address())};
}

FileDescriptor OpenDataDirectory(const NodeServerOptions& options) {
  FileDescriptor lock = LockDirectory(options.runtime.data_directory, kLockTimeout);
  VerifyIdentity(options.runtime.data_directory, GetIdentity(options));
  FinishInterruptedRecovery(options.runtime.data_directory);
  return lock;
}

NodeServerOptions AddProtocolState(NodeServerOptions options) {
  const std::filesystem::path& directory = options.runtime.data_directory;
  options.runtime.protocol = std::make_shared<ProtocolState>(
      GetSupportedProtocols(), ReadProtocolVersion(directory),
      [directory, identity = GetIdentity(options)](uint32_t version) {
        VerifyIdentity(directory, {identity.cluster_name, identity.address, version});
      });
  return options;
}

uint64_t ChooseMemoryLimit(const NodeServerOptions& options) {
  const uint64_t limit_bytes = options.runtime.memory_limit_bytes;
  return limit_bytes > 0 ? limit_bytes : GetMemoryLimitBytes();
}

wire::JoinRequest CompleteIdentity(const NodeServerOptions& options,
                                   const NodeCredentials& credentials) {
  wire::JoinRequest identity = options.identity;
  wire::NodeInfo& node = *identity.mutable_node();
  wire::PeerAddress http_address = node.address();
  http_address.set_port(options.http_port);
  node.set_http_url((credentials.https_tls ? "https://" : "http://") + FormatAddress(http_address));
  node.set_memory_bytes(ChooseMemoryLimit(options));
  node.set_min_protocol_version(GetSupportedProtocols().min_version);
  node.set_max_protocol_version(GetSupportedProtocols().max_version);
  return identity;
}

NodeRuntimeOptions GetRuntimeOptions(const NodeServerOptions& options,
                                     const NodeCredentials& credentials) {
  NodeRuntimeOptions runtime = options.runtime;
  runtime.tls = credentials.peer_tls;
  runtime.temporary_id = GetTemporaryId(options.identity.node().address());
  return runtime;
}

NodeRuntimeOptions GetMemberRuntimeOptions(const NodeServerOptions& options,
                                           const NodeCredentials& credentials,
                                           const Membership& membership, const Witness& witness) {
  NodeRuntimeOptions runtime = GetRuntimeOptions(options, credentials);
  runtime.node = membership.node;
  runtime.cluster_id = membership.placement.cluster_id();
  runtime.get_generation_id = std::bind_front(&Witness::generation_id, &witness);
  for (const wire::NodeInfo& node : membership.placement.nodes()) {
    runtime.peers->AddAddress(node.id(), ToHostPort(node.address()));
  }
  return runtime;
}

NodeRoles GetMemberRoles(const wire::Placement& placement, NodeId node) {
  if (const wire::NodeInfo* entry = FindNode(placement, node)) return GetRoles(*entry);
  throw RemovedError(fmt::format(
      "node {} has been removed from the cluster; to join as a new node, use a new data directory",
      node));
}

Membership CompleteMembership(Membership membership, const NodeServerOptions& options) {
  const std::filesystem::path& data_directory = options.runtime.data_directory;
  GetMemberRoles(membership.placement, membership.node);  // No service starts on a removed node.
  const wire::PeerAddress& address = FindNode(membership.placement, membership.node)->address();
  if (!IsSameAddress(address, options.identity.node().address())) {
    throw InputError(fmt::format(
        "{}/gateway is that of node {} at {}; restore this node's own, or use a new data directory",
        data_directory.native(), membership.node, FormatAddress(address)));
  }
  for (const ServiceKind kind :
       {ServiceKind::kGateway, ServiceKind::kForest, ServiceKind::kShard}) {
    MergeStoredHistories(*OpenPosixFileSystem(data_directory / GetServiceName(kind)), membership);
  }
  return membership;
}

ClusterOptions GetClusterOptions(const NodeServerOptions& options, const Membership& membership) {
  ClusterOptions cluster = options.cluster;
  try {
    cluster.log.resume_token_store = std::make_shared<ResumeTokenFile>(
        GetResumeTokenDirectory(), membership.placement.cluster_id(),
        FormatAddress(options.identity.node().address()));
  } catch (const IoError& error) {
    WriteLogLine(Severity::kWarning, {membership.node, ServiceKind::kLog},
                 fmt::format("this node keeps no resume token, so after a restart it cannot vote "
                             "until it has rejoined: {}",
                             error.what()));
  }
  return cluster;
}

// These threads answer the queries, so their count bounds the cores that reads can use.
size_t ChooseHttpThreadCount() { return std::min(GetCoreCount(), kMaxHttpThreadCount); }

HttpServerOptions GetHttpOptions(const NodeServerOptions& options,
                                 const NodeCredentials& credentials, NodeId node,
                                 uint64_t cluster_id = 0) {
  std::vector<std::string> allowed_hosts = options.security.allowed_hosts;
  allowed_hosts.push_back(options.identity.node().address().host());
  return {.listen_address = options.runtime.listen_address,
          .port = options.http_port,
          .thread_count =
              options.http_thread_count > 0 ? options.http_thread_count : ChooseHttpThreadCount(),
          .node = node,
          .cluster_id = cluster_id,
          .protocol = options.runtime.protocol,
          .tls = credentials.https_tls,
          .tokens = credentials.tokens,
          .allowed_hosts = std::move(allowed_hosts),
          .url_replacements = options.url_replacements,
          .max_buffered_read_bytes =
              std::clamp<size_t>(ChooseMemoryLimit(options) / 16, 128 << 20, 1 << 30),
          .max_change_bytes =
              std::clamp<size_t>(ChooseMemoryLimit(options) / 32, 128 << 20, 512 << 20)};
}

HttpServerOptions GetMemberHttpOptions(const NodeServerOptions& options,
                                       const NodeCredentials& credentials,
                                       const Membership& membership, const Witness& witness,
                                       const NodeRuntime& runtime) {
  HttpServerOptions http_options = GetHttpOptions(options, credentials, membership.node);
  http_options.memory_account = runtime.memory_account();
  http_options.cluster_id = membership.placement.cluster_id();
  http_options.get_generation_id = [&witness] { return witness.generation_id(); };
  http_options.continues_generation = [&witness](uint64_t generation_id) {
    return generation_id == 0 || generation_id == witness.generation_id() ||
           std::ranges::count(witness.GetHistory().timelines(), generation_id,
                              &wire::Timeline::id) > 0;
  };
  return http_options;
}

HttpServerOptions GetJoiningHttpOptions(const NodeServerOptions& options,
                                        const NodeCredentials& credentials) {
  HttpServerOptions http_options = GetHttpOptions(options, credentials, kFirstTemporaryId);
  http_options.thread_count = 1;
  if (const char* token = std::getenv(kInitTokenVariable); token != nullptr && credentials.tokens) {
    http_options.tokens = Reloadable(std::make_shared<TokenTable>(
        ReadTextFile(options.security.directory / kTokenDigestsFileName) + '\n' +
        FormatTokenDigestLine(Access::kAdmin, token)));
  }
  return http_options;
}

}  // namespace

NodeServer::NodeServer(const NodeServerOptions& options, NodeCredentials credentials,
                       const Task& on_wait)
    : credentials_(std::move(credentials)),
      directory_lock_(OpenDataDirectory(options)),
      options_(AddProtocolState(options)),
      identity_(CompleteIdentity(options_, credentials_)),
      membership_(LoadMembership(GetRuntimeOptions(options_, credentials_),
                                 GetJoiningHttpOptions(options_, credentials_), identity_,
                                 options.founding_delay, on_wait)),
      node_(GetClusterOptions(options_, membership_), identity_,
            CompleteMembership(membership_, options_), options_.runtime.protocol),
      runtime_(GetMemberRuntimeOptions(options_, credentials_, membership_, node_.witness()),
               kAllServiceKinds, [this](Runtime& runtime) { return node_.CreateService(runtime); }),
      http_server_(
          GetMemberHttpOptions(options_, credentials_, membership_, node_.witness(), runtime_),
          WaitForApi(),
          [this](Task task) { runtime_.Post(ServiceKind::kGateway, std::move(task)); },
          [this](std::span<const Query> queries, ReadPoint point) {
            return node_.TryAnswerQueries(queries, point, GetMonotonicTime());
          }) {
  SetComputeThreadCount(std::min<uint64_t>(
      options.compute_thread_count > 0 ? options.compute_thread_count : GetCoreCount(),
      GetMaxComputeThreadCount(ChooseMemoryLimit(options))));
}

NodeRoles NodeServer::GetCurrentRoles() const {
  // A seed that has missed a recovery can answer an empty node before any survivor does.
  if (HasProvisionalId() && node_.witness().has_successor()) {
    throw RemovedError(fmt::format("a recovery has removed node {} from the cluster", GetNodeId()));
  }
  return GetMemberRoles(*node_.map().GetPlacement(), GetNodeId());
}

void NodeServer::PrepareForExit() { http_server_.Drain(kDrainTimeout); }

bool NodeServer::HandOverReads() {
  std::future<bool> is_pending =
      CallOnServiceThread(runtime_, ServiceKind::kQuery, [this] { return node_.HandOverReads(); });
  return (is_pending.wait_for(kExitStepTimeout) == std::future_status::ready && is_pending.get()) ||
         http_server_.CountExports() > 0;
}

bool NodeServer::HandOverLog() {
  const auto transfer_leadership = [this] { return node_.TransferLeadership(); };
  const PollResult result =
      PollWhilePending(runtime_, ServiceKind::kLog, kHandOverTimeout, transfer_leadership);
  // The member can be elected again, and a leader has nobody to deposit its token with.
  PollWhilePending(runtime_, ServiceKind::kLog, kTokenHandOverTimeout,
                   [this] { return node_.TransferLeadership() || node_.HandOverToken(); });
  return result == PollResult::kCompleted;
}

void NodeServer::AnnounceExit() { std::this_thread::sleep_for(node_.AnnounceExit()); }

void NodeServer::StoreEvidence() {
  const uint64_t commit_index = node_.witness().GetHistory().last_position().index();
  PollWhilePending(runtime_, ServiceKind::kGateway, kExitStepTimeout,
                   [this, commit_index] { return node_.StoreEvidence(commit_index); });
}

Api& NodeServer::WaitForApi() {
  const auto get_api = [this] { return &node_.GetApi(); };
  return *CallOnServiceThread(runtime_, ServiceKind::kGateway, get_api).get();
}

}  // namespace spantree
