#include "postgres/tree_table.h"

#include "graph/check.h"

namespace spantree::postgres {
namespace {

constexpr std::string_view kLinksQuery =
    "SELECT unnest($1::bigint[]), unnest($2::bigint[]), unnest($3::bigint[]), "
    "unnest($4::numeric[])";

// `sql` contains kLinksQuery.
void ExecuteWithLinks(Connection& connection, const std::string& sql, std::span<const Link> links) {
  std::array<SqlArray, kLinkFieldCount> columns;
  for (const Link& link : links) {
    columns[kLinkKey].AddId(link.id.value);
    columns[kSiteAKey].AddId(link.site_a.value);
    columns[kSiteBKey].AddId(link.site_b.value);
    columns[kCost].AddText(link.cost.ToString());
  }
  connection.Execute(
      sql, {columns[0].Finish(), columns[1].Finish(), columns[2].Finish(), columns[3].Finish()});
}

std::string_view GetSqlType(KeyType type) {
  if (type == KeyType::kInteger) return "bigint";
  if (type == KeyType::kNumeric) return "numeric";
  return type == KeyType::kUuid ? "uuid" : "text";
}

// Converts `id` to the user's key. The id of another writer may have none, which gives NULL.
std::string FormatKeyExpression(KeyType type, std::string_view id, std::string_view mapping_table) {
  if (type == KeyType::kInteger) return fmt::format("CASE WHEN {0} >= 0 THEN {0} END", id);
  if (type == KeyType::kNumeric) {
    return fmt::format("CASE WHEN {0} >= 0 THEN {0} ELSE {0} + 18446744073709551616 END", id);
  }
  // The mapping keeps the keys from before a column's conversion to uuid.
  return fmt::format(
      "(SELECT key::{} FROM {} WHERE id = {}{})", GetSqlType(type), mapping_table, id,
      type == KeyType::kUuid ? " AND key LIKE '________-____-____-____-____________'" : "");
}

}  // namespace

TreeTable::TreeTable(Connection& connection, const SyncOptions& options)
    : connection_(connection), options_(options) {
  const SqlRows names = connection.Execute(R"(
      SELECT format('%I.%I', schema, name), format('%I.%I', schema, name || '_version')
      FROM parse_ident($1) AS parts, cardinality(parts) AS part_count,
        LATERAL (SELECT coalesce(parts[part_count - 1], current_schema()), parts[part_count])
          AS names(schema, name)
      WHERE part_count <= 2 AND schema IS NOT NULL AND octet_length(name || '_version') <= 63)",
                                           {options.tree_table});
  if (names.GetRowCount() == 0) {
    throw InputError(
        fmt::format("--tree-table {} is not SCHEMA.NAME, or NAME with a schema in search_path, "
                    "with a name of at most 55 bytes",
                    options.tree_table));
  }
  name_ = names.GetText(0, 0);
  version_table_ = names.GetText(0, 1);
  ValidateOwner();
}

void TreeTable::ValidateOwner() {
  const SqlRows tables = connection_.Execute(R"(
      SELECT to_regclass($1) IS NULL AND to_regclass($2) IS NULL, EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = to_regclass($2) AND attname = 'spantree_source'))",
                                             {name_, version_table_});
  if (tables.GetBool(0, 0)) return;
  const std::string query =
      fmt::format("SELECT FROM {} WHERE spantree_source = $1", version_table_);
  if (tables.GetBool(0, 1) && connection_.Execute(query, {options_.source}).GetRowCount() == 1) {
    return;
  }
  throw InputError(
      fmt::format("{} or {} exists, but --source {} has not created it; pass another --tree-table",
                  name_, version_table_, options_.source));
}

std::optional<TreeVersion> TreeTable::Open(const RowFormat& format) {
  format_ = format;
  const auto format_sql = [&](std::string_view sql) {
    return fmt::format(
        fmt::runtime(sql), name_, version_table_, GetSqlType(format.key_types[kLinkKey]),
        GetSqlType(format.key_types[kSiteAKey]), GetSqlType(format.key_types[kSiteBKey]));
  };
  ValidateOwner();
  connection_.Execute("BEGIN");
  const SqlRows tables =
      connection_.Execute("SELECT to_regclass($1), to_regclass($2)", {name_, version_table_});
  if (tables.IsNull(0, 1)) {
    connection_.Execute(
        format_sql("CREATE TABLE {1} (version bigint, total_cost numeric, link_count bigint, "
                   "cluster_id bigint, spantree_source text PRIMARY KEY)"));
    connection_.Execute(format_sql("INSERT INTO {1} (spantree_source) VALUES ($1)"),
                        {options_.source});
  }
  if (tables.IsNull(0, 0)) {
    connection_.Execute(
        format_sql("CREATE TABLE {0} (link_id {2}, site_a {3}, site_b {4}, cost numeric NOT NULL, "
                   "spantree_id bigint PRIMARY KEY); CREATE INDEX ON {0} (link_id)"));
  }
  ValidateOwner();  // Another source may have created the tables concurrently.
  const SqlRows types = connection_.Execute(
      "SELECT string_agg(atttypid::regtype::text, ' ' ORDER BY attname) FROM pg_attribute "
      "WHERE attrelid = $1::regclass AND attname IN ('link_id', 'site_a', 'site_b')",
      {name_});
  if (types.GetText(0, 0) != format_sql("{2} {3} {4}")) {
    connection_.Execute(
        format_sql("DELETE FROM {0}; ALTER TABLE {0} ALTER link_id TYPE {2} USING NULL, "
                   "ALTER site_a TYPE {3} USING NULL, ALTER site_b TYPE {4} USING NULL"));
  }
  const SqlRows rows = connection_.Execute(
      format_sql("SELECT cluster_id, version, total_cost, link_count FROM {1} WHERE (link_count, "
                 "total_cost) = (SELECT count(*), coalesce(sum(cost), 0) FROM {0})"));
  connection_.Execute("COMMIT");
  if (rows.GetRowCount() == 0) return std::nullopt;
  link_count_ = rows.GetInteger(0, 3);
  return TreeVersion{rows.GetInteger(0, 0), Version(rows.GetInteger(0, 1)),
                     TotalCost::Parse(rows.GetText(0, 2))};
}

// The links first go to a table without indexes, so that the export is not delayed.
void TreeTable::BeginReplacement() {
  connection_.Execute(
      "BEGIN; CREATE TEMPORARY TABLE spantree_export "
      "(link_id bigint, site_a bigint, site_b bigint, cost numeric) ON COMMIT DROP");
}

void TreeTable::AddReplacementLinks(std::span<const Link> links) {
  ExecuteWithLinks(connection_, fmt::format("INSERT INTO spantree_export {}", kLinksQuery), links);
}

// TRUNCATE would block readers, and show an empty table to their earlier snapshots.
void TreeTable::CommitReplacement(const TreeVersion& version) {
  connection_.Execute("DELETE FROM " + name_);
  link_count_ = connection_.Execute(FormatInsert("TABLE spantree_export")).GetAffectedRowCount();
  CommitVersion(version);
}

void TreeTable::ApplyChanges(const TreeLinkChanges& changes, const TreeVersion& version) {
  SqlArray ids;
  std::vector<Link> links;
  for (const auto& [id, link] : changes) {
    ids.AddId(id);
    if (link) links.push_back(*link);
  }
  connection_.Execute("BEGIN");
  const SqlRows deletion = connection_.Execute(
      fmt::format("DELETE FROM {} WHERE spantree_id = ANY ($1::bigint[])", name_), {ids.Finish()});
  ExecuteWithLinks(connection_, FormatInsert(kLinksQuery), links);
  link_count_ += links.size() - deletion.GetAffectedRowCount();
  CommitVersion(version);
}

std::string TreeTable::FormatInsert(std::string_view query) const {
  const std::string schema = options_.GetObjectName();
  return fmt::format(
      "INSERT INTO {} (link_id, site_a, site_b, cost, spantree_id) "
      "SELECT {}, {}, {}, cost, link_id FROM ({}) AS links(link_id, site_a, site_b, cost)",
      name_, FormatKeyExpression(format_.key_types[kLinkKey], "link_id", schema + ".link_keys"),
      FormatKeyExpression(format_.key_types[kSiteAKey], "site_a", schema + ".site_keys"),
      FormatKeyExpression(format_.key_types[kSiteBKey], "site_b", schema + ".site_keys"), query);
}

void TreeTable::CommitVersion(const TreeVersion& version) {
  connection_.Execute(fmt::format(
      "UPDATE {} SET version = {}, total_cost = {}, link_count = {}, cluster_id = {}; COMMIT",
      version_table_, version.version, version.total_cost.ToString(), link_count_,
      static_cast<int64_t>(version.cluster_id)));
}

}  // namespace spantree::postgres
