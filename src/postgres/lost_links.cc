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

// Conditions in SQL that exclude the links in the registries of this cluster's other connectors.
// Another role's table could run code with this role's privileges.
std::string FormatOtherRegistryConditions(ServiceClient& service, Connection& connection,
                                          const SyncOptions& options) {
  std::string conditions;
  for (const SourceState& source : service.ListSources()) {
    const std::optional<SyncOffset> offset = SyncOffset::Parse(source.offset.value_or(""));
    if (!offset || source.name == options.source) continue;
    SyncOptions other_options = options;
    other_options.source = source.name;
    const SqlRows schemas =
        connection.Execute(R"(
        SELECT relnamespace::regnamespace
        FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE nspname = $1 AND relname IN ('links', 'state') AND relkind = 'r'
          AND nspowner = relowner
          AND relowner = (SELECT nspowner FROM pg_namespace WHERE nspname = $2))",
                           {other_options.GetObjectName(), options.GetObjectName()});
    if (schemas.GetRowCount() != 2) continue;
    const std::string schema(schemas.GetText(0, 0));
    if (ReadState(connection, schema).schema_id != offset->schema_id) continue;
    conditions += fmt::format(
        " AND NOT EXISTS (SELECT FROM {}.links other WHERE other.id = exported.id)", schema);
  }
  return conditions;
}

}  // namespace

void RecordLostLinks(Connection& connection, const SyncOptions& options, const IdRange& link_ids) {
  LogProgress("searching the cluster for the links of lost transactions");
  const std::string schema = options.GetObjectName();
  ServiceClient service(options.client);
  ExportLinkIds(service, connection, schema + ".exported_ids", link_ids);
  const bool is_only_writer = IsOnlyWriterOfRange(service, options, link_ids);
  const std::string other_conditions =
      is_only_writer ? "" : FormatOtherRegistryConditions(service, connection, options);
  const SqlRows counts = connection.Execute(
      fmt::format(R"(
      {1};
      DELETE FROM {0}.unknown_links WHERE is_lost IS NULL;
      INSERT INTO {0}.unknown_links
        SELECT id, {2} FROM (SELECT unnest(ids) FROM {0}.exported_ids) AS exported(id)
        WHERE NOT EXISTS (SELECT FROM {0}.links WHERE links.id = exported.id) {3}
        ON CONFLICT DO NOTHING;
      DELETE FROM {0}.exported_ids;
      WITH lost AS (DELETE FROM {0}.unknown_links WHERE is_lost RETURNING id)
        INSERT INTO {0}.links SELECT id, 0, 0 FROM lost ON CONFLICT DO NOTHING;
      SELECT count(*) FROM {0}.unknown_links WHERE is_lost IS NULL)",
                  schema, kEnableHashJoins, is_only_writer ? "true" : "NULL", other_conditions));
  if (counts.GetInteger(0, 0) == 0) return;
  throw InputError(fmt::format(
      "the database has or may have lost transactions that the service has stored, and the cluster "
      "has {0} links that either they or another writer have put. They are the rows of "
      "{1}.unknown_links whose is_lost is NULL. Set it to true for the links to delete, and to "
      "false for those to keep, which are all if the database has lost nothing. Then run this "
      "command once with --recopy",
      counts.GetInteger(0, 0), schema));
}

}  // namespace spantree::postgres
