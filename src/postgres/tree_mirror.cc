#include "postgres/tree_mirror.h"

#include <thread>

#include "postgres/service_client.h"
#include "postgres/sync_log.h"
#include "postgres/tree_table.h"

namespace spantree::postgres {
namespace {

// The epochs that arrive within this time share a transaction.
constexpr Duration kBatchInterval = std::chrono::milliseconds(100);

bool IsInHistory(ServiceClient& service, const TreeVersion& tree) {
  return tree.cluster_id == service.GetClusterId() && tree.version <= service.ReadVersion() &&
         RunUntilComplete<QueryResults>(service.io_context, [&](const auto& callback) {
           service.client.AnswerQueries({TotalQuery{}}, {.min_version = tree.version}, callback);
         });
}

// Returns nullopt if `is_current` is false afterwards. The transaction then remains open.
std::optional<TreeVersion> ExportTree(ServiceClient& service, TreeTable& table,
                                      const std::function<bool()>& is_current) {
  TreeVersion tree{.cluster_id = service.GetClusterId()};
  table.BeginReplacement();
  const auto add_links = [&](std::span<const Link> links) {
    for (const Link& link : links) tree.total_cost.Add(link.cost);
    table.AddReplacementLinks(links);
  };
  tree.version = service.Await<Version>(
      [&](const auto& callback) { service.client.Export(add_links, callback); });
  if (!is_current()) return std::nullopt;
  table.CommitReplacement(tree);
  LogProgress("wrote the tree at version {} to --tree-table", tree.version);
  return tree;
}

// Returns the error that ends the watch, or nullopt once `is_current` is false. In that case, and
// after an exception, the watch is still pending, and `service` must be destroyed.
std::optional<Error> WatchTree(ServiceClient& service, TreeTable& table, TreeVersion tree,
                               const std::function<bool()>& is_current) {
  TreeLinkChanges changes;
  std::optional<Error> error;
  service.client.Watch(
      tree.version,
      [&](const TreeChange& change) {
        for (const Link& link : change.removed) changes[link.id.value].reset();
        for (const Link& link : change.added) changes[link.id.value] = link;
        tree.version = change.version;
        tree.total_cost = change.total_cost;
        return true;
      },
      [&](const Result<Version>& result) { error = result.error(); });
  while (!error) {
    const Version stored_version = tree.version;
    service.io_context.restart();
    service.io_context.run_for(kBatchInterval);
    if (!is_current()) return std::nullopt;
    if (tree.version != stored_version) table.ApplyChanges(std::exchange(changes, {}), tree);
    table.ResolveKeys();
  }
  return error;
}

}  // namespace

void MirrorTree(const SyncOptions& options, const SyncOwner& owner,
                const SharedMirrorTarget& shared_target) {
  std::optional<MirrorTarget> target;
  while (!(target = shared_target.GetTarget())) std::this_thread::sleep_for(kBatchInterval);
  const auto is_current = [&] { return shared_target.GetTarget() == target; };
  Connection connection(options.database);
  if (connection.server() != target->server) {
    throw TransientError("PostgreSQL has restarted or failed over");
  }
  AcquireLock(connection, options.GetObjectName(), SyncLock::kTreeTable, owner);
  TreeTable table(connection, options);
  for (std::optional<TreeVersion> tree = table.Open(target->format);; tree.reset()) {
    // A new client has no version floor, which a recovery may have lost.
    ServiceClient service(options.client);
    service.ReadVersion();
    if (service.GetClusterId() != target->cluster_id) {
      throw TransientError("--endpoints lead to another cluster than before");
    }
    if (!tree || !IsInHistory(service, *tree)) tree = ExportTree(service, table, is_current);
    if (!tree) return;
    const std::optional<Error> error = WatchTree(service, table, *tree, is_current);
    if (!error) return;
    if (error->code != wire::HISTORY_TRUNCATED) ThrowServiceError(*error);
    LogRecovery(error->message, "exporting the tree again");
  }
}

}  // namespace spantree::postgres
