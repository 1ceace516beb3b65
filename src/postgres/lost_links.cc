#include "postgres/lost_links.h"

#include "graph/check.h"
#include "postgres/service_client.h"
#include "postgres/sync_log.h"

namespace spantree::postgres {
namespace {

// Another connector's write between the two reads of an attempt makes it fail.
constexpr int kMaxCountAttemptCount = 100;

// The version counts all updates. If the offsets of connectors account for all of them, and the
// other connectors have used other ids, then each link in the source's range is its own.
bool IsOnlyWriterOfRange(ServiceClient& service, const SyncOptions& options, const IdRange& range) {
  for (int attempt = 0; attempt < kMaxCountAttemptCount; ++attempt) {
    uint64_t update_count = 0;
    for (const SourceState& source : service.ListSources()) {
      const std::optional<SyncOffset> offset = SyncOffset::Parse(source.offset.value_or(""));
      if (!offset || offset->cluster_id != service.GetClusterId()) continue;
      if (source.name != options.source && offset->link_ids.Overlaps(range)) return false;
      update_count += offset->update_count;
    }
    if (service.ReadVersion() == Version(update_count)) return true;
  }
  return false;
}

void ExportLinkIds(ServiceClient& service, Connection& connection, const std::string& table,
                   const IdRange& range) {
  const auto store_ids = [&](std::span<const Link> links) {
    SqlArray ids;
    for (const Link& link : links) {
      if (range.Contains(link.id.value)) ids.AddId(link.id.value);
    }
    if (ids.IsEmpty()) return;
    connection.Execute(fmt::format("INSERT INTO {} VALUES ($1)", table), {ids.Finish()});
  };
  ClearTable(connection, table);
  service.Await<Version>(
      [&](const auto& callback) { service.client.ExportLinks({}, store_ids, callback); });
}

}  // namespace

void RecordLostLinks(Connection& connection, const SyncOptions& options, const SyncOffset& offset) {
  LogProgress("searching the cluster for the links of lost transactions");
  const std::string schema = options.GetObjectName();
  ServiceClient service(options.client);
  ExportLinkIds(service, connection, schema + ".exported_ids", offset.link_ids);
  const bool is_only_writer = IsOnlyWriterOfRange(service, options, offset.link_ids);
  const SqlRows counts =
      connection.Execute(fmt::format(R"(
      {1};
      DELETE FROM {0}.unknown_links WHERE is_lost IS NULL;
      INSERT INTO {0}.unknown_links
        SELECT id, {2} FROM (SELECT unnest(ids) FROM {0}.exported_ids) AS exported(id)
        WHERE NOT EXISTS (SELECT FROM {0}.links WHERE links.id = exported.id)
        ON CONFLICT DO NOTHING;
      DELETE FROM {0}.exported_ids;
      WITH lost AS (DELETE FROM {0}.unknown_links WHERE is_lost RETURNING id)
        INSERT INTO {0}.links SELECT id, 0, 0 FROM lost ON CONFLICT DO NOTHING;
      SELECT count(*) FROM {0}.unknown_links WHERE is_lost IS NULL)",
                                     schema, kEnableHashJoins, is_only_writer ? "true" : "NULL"));
  if (counts.GetInteger(0, 0) == 0) return;
  throw InputError(fmt::format(
      "the database has lost transactions that the service has stored, and the cluster has {0} "
      "links that either they or another writer have put. The table {1}.unknown_links lists them. "
      "Set its column is_lost to true for the links to delete, and to false for those to keep, "
      "then run this command once with --recopy",
      counts.GetInteger(0, 0), schema));
}

}  // namespace spantree::postgres
