#include "server/membership_loader.h"

#include <future>

#include "graph/check.h"
#include "http/http_server.h"
#include "io/logging.h"
#include "io/posix_file_system.h"
#include "server/data_directory.h"
#include "server/joining_api.h"
#include "server/removal_confirmation.h"

namespace spantree {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);

}  // namespace

Membership LoadMembership(NodeRuntimeOptions options, const HttpServerOptions& http_options,
                          wire::JoinRequest identity, Duration founding_delay,
                          const Task& on_wait) {
  const std::unique_ptr<FileSystem> file_system =
      OpenPosixFileSystem(options.data_directory / GetServiceName(ServiceKind::kGateway));
  if (std::optional<Membership> stored = ReadMembership(*file_system)) {
    if (std::ranges::count(stored->placement.silent_removal_ids(), stored->node) > 0) {
      file_system->SyncDirectory();  // A killed process may have left the rename unsynced.
      RepeatRemovalConfirmation(std::move(options), *stored);
    }
    return std::move(*stored);
  }
  // A new cluster would take this node's log and checkpoints for its own, under another node id.
  if (HasClusterData(options.data_directory)) {
    identity.set_cluster_evidence(fmt::format(
        "data directory {} of the node at {} belongs to a cluster but has no valid membership "
        "file; --seeds must name another member, or the file must be restored. For a new "
        "cluster, use another directory",
        options.data_directory.native(), FormatAddress(identity.node().address())));
  }
  // The directory's version would spread to a cluster that has not activated it, so the seeds must
  // refuse this node like a program that lacks their version.
  const uint32_t stored_version = options.protocol->active_version();
  const bool is_version_limited = stored_version > identity.node().min_protocol_version();
  if (is_version_limited) identity.mutable_node()->set_min_protocol_version(stored_version);
  const std::string version_hint =
      is_version_limited
          ? fmt::format(
                ". Data directory {} has files of protocol version {}, and cannot join a "
                "cluster with a lower one; use a new data directory for that",
                options.data_directory.native(), stored_version)
          : "";

  std::promise<Result<Membership>> promise;
  std::future<Result<Membership>> future = promise.get_future();
  std::promise<Api&> api_promise;
  std::future<Api&> api_future = api_promise.get_future();
  options.node = options.temporary_id;
  NodeRuntime runtime(std::move(options), {ServiceKind::kGateway}, [&](Runtime& runtime) {
    auto api = std::make_unique<JoiningApi>(runtime, identity, founding_delay, [&](auto result) {
      promise.set_value(std::move(result));
    });
    LogInfo(runtime, "{}", api->DescribeWait());
    api_promise.set_value(*api);
    return api;
  });
  HttpServer http_server(
      http_options, api_future.get(),
      [&](Task task) { runtime.Post(ServiceKind::kGateway, std::move(task)); },
      [](std::span<const Query>, ReadPoint) { return std::nullopt; });
  while (future.wait_for(kPollInterval) != std::future_status::ready) on_wait();
  Result<Membership> membership = future.get();
  if (!membership) throw InputError(membership.error().message + version_hint);
  if (membership->is_confirmed) WriteMembership(*file_system, *membership);
  http_server.Drain(kPollInterval);
  return std::move(*membership);
}

}  // namespace spantree
