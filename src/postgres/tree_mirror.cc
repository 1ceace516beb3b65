#include "postgres/tree_mirror.h"

#include "postgres/service_client.h"
#include "postgres/source_table.h"
#include "postgres/sync_log.h"
#include "postgres/sync_state.h"
#include "postgres/tree_table.h"

namespace spantree::postgres {
namespace {

// The epochs that arrive within this time share a transaction.
constexpr Duration kBatchInterval = std::chrono::milliseconds(100);

// TableFollower decides whether an unsuitable table ends the process.
RowFormat ReadRowFormat(Connection& connection, const SyncOptions& options) try {
  return DescribeTable(connection, options).format;
} catch (const std::runtime_error& error) {
  throw TransientError(error.what());
}

// Also makes the client learn the cluster's id.
bool IsInHistory(ServiceClient& service, const std::optional<TreeVersion>& tree) {
  const auto read_total = [&](std::optional<Version> min_version) {
    return RunUntilComplete<QueryResults>(service.io_context, [&](const auto& callback) {
      service.client.AnswerQueries({TotalQuery{}}, {.min_version = min_version}, callback);
    });
  };
  const Version current_version = GetValueOrThrow(read_total(std::nullopt)).version;
  return tree && tree->cluster_id == service.client.GetFirstClusterId() &&
         tree->version <= current_version && read_total(tree->version);
}

TreeVersion ExportTree(ServiceClient& service, TreeTable& table) {
  TreeVersion tree{.cluster_id = service.client.GetFirstClusterId().value_or(0)};
  table.BeginReplacement();
  const auto add_links = [&](std::span<const Link> links) {
    for (const Link& link : links) tree.total_cost.Add(link.cost);
    table.AddReplacementLinks(links);
  };
  tree.version = service.Await<Version>(
      [&](const auto& callback) { service.client.Export(add_links, callback); });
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
  }
  return error;
}

}  // namespace

void MirrorTree(const SyncOptions& options, const std::string& owner) {
  const std::string schema = options.GetObjectName();
  Connection connection(options.database);
  AcquireLock(connection, schema, SyncLock::kTreeTable, owner);
  const uint64_t copy_number = ReadState(connection, schema).copy_number;
  const auto is_current = [&] { return ReadState(connection, schema).copy_number == copy_number; };
  TreeTable table(connection, options);
  std::optional<TreeVersion> tree = table.Open(ReadRowFormat(connection, options));
  for (;; tree.reset()) {
    // A new client has no version floor, which a recovery may have lost.
    ServiceClient service(options.client);
    if (!IsInHistory(service, tree)) tree = ExportTree(service, table);
    const std::optional<Error> error = WatchTree(service, table, *tree, is_current);
    if (!error) return;
    if (error->code != wire::HISTORY_TRUNCATED) ThrowServiceError(*error);
    LogRecovery(error->message, "exporting the tree again");
  }
}

}  // namespace spantree::postgres
