#include "postgres/tree_table.h"

#include "graph/check.h"
#include "postgres/source_table.h"
#include "postgres/sync_state.h"

namespace spantree::postgres {
namespace {

// Of one ResolveKeys, which then takes about 10 ms.
constexpr int kMaxResolvedLinkCount = 2'000;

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
      SELECT format('%I.%I', schema, name), format('%I.%I', schema, name || '_version'), schema
      FROM parse_ident($1) AS parts, cardinality(parts) AS part_count,
        LATERAL (SELECT coalesce(parts[part_count - 1], ($2::text[])[1]), parts[part_count])
          AS names(schema, name)
      WHERE part_count <= 2 AND schema IS NOT NULL AND octet_length(name || '_version') <= 63)",
                                           {options.tree_table, ReadUserSchemas(connection)});
  if (names.GetRowCount() == 0) {
    throw InputError(
        fmt::format("--tree-table {} is not SCHEMA.NAME, or NAME with a schema in search_path, "
                    "with a name of at most 55 bytes",
                    options.tree_table));
  }
  name_ = names.GetText(0, 0);
  version_table_ = names.GetText(0, 1);
  ValidatePrivileges(std::string(names.GetText(0, 2)));
  ValidateOwner();
}

void TreeTable::ValidatePrivileges(const std::string& schema) {
  const SqlRows rows = connection_.Execute(R"(
      SELECT has_schema_privilege(oid, 'USAGE'), has_schema_privilege(oid, 'CREATE') OR 2 = (
          SELECT count(*) FROM pg_tables
          WHERE schemaname = $1 AND format('%I.%I', schemaname, tablename) IN ($2, $3)),
        has_database_privilege(current_database(), 'TEMPORARY')
      FROM pg_namespace WHERE nspname = $1)",
                                           {schema, name_, version_table_});
  const auto reject_table = [&](std::string_view problem) {
    throw InputError(fmt::format("--tree-table {} {}", name_, problem));
  };
  if (rows.GetRowCount() == 0) reject_table("is in a schema that does not exist");
  if (!rows.GetBool(0, 0) || !rows.GetBool(0, 1))
    reject_table("needs USAGE and CREATE on its schema");
  if (!rows.GetBool(0, 2)) reject_table("needs TEMPORARY on the database");
}

void TreeTable::ValidateOwner() {
  const SqlRows tables = connection_.Execute(R"(
      SELECT to_regclass($1) IS NULL AND to_regclass($2) IS NULL, EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = to_regclass($2) AND attname = 'spantree_source'),
        (SELECT min(relowner::regrole::text) FROM pg_class
         WHERE oid IN (to_regclass($1), to_regclass($2))
           AND NOT pg_has_role(relowner, current_user, 'MEMBER')))",
                                             {name_, version_table_});
  if (tables.GetBool(0, 0)) return;
  // The owner of a table can attach code to it, which would run with this role's privileges.
  if (!tables.IsNull(0, 2)) {
    throw InputError(fmt::format(
        "{} or {} belongs to the role {}; connect as that role, change the owner, or pass another "
        "--tree-table",
        name_, version_table_, tables.GetText(0, 2)));
  }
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
  ValidateOwner();
  connection_.Execute("BEGIN");
  const SqlRows tables =
      connection_.Execute("SELECT to_regclass($1), to_regclass($2)", {name_, version_table_});
  if (tables.IsNull(0, 1)) {
    connection_.Execute(
        FormatSql("CREATE TABLE {1} (version bigint, total_cost numeric, link_count bigint, "
                  "cluster_id bigint, spantree_source text PRIMARY KEY)"));
    connection_.Execute(FormatSql("INSERT INTO {1} (spantree_source) VALUES ($1)"),
                        {options_.source});
  }
  if (tables.IsNull(0, 0)) {
    connection_.Execute(
        FormatSql("CREATE TABLE {0} (link_id {2}, site_a {3}, site_b {4}, cost numeric NOT NULL, "
                  "spantree_id bigint PRIMARY KEY); CREATE INDEX ON {0} (link_id)"));
  }
  ValidateOwner();  // Another source may have created the tables concurrently.
  if (tables.IsNull(0, 0)) {
    connection_.Execute(
        FormatSql("UPDATE {1} SET version = NULL, total_cost = NULL, link_count = NULL"));
  }
  const SqlRows types = connection_.Execute(
      "SELECT string_agg(atttypid::regtype::text, ' ' ORDER BY attname), "
      "$1::regclass::oid FROM pg_attribute "
      "WHERE attrelid = $1::regclass AND attname IN ('link_id', 'site_a', 'site_b')",
      {name_});
  has_other_types_ = types.GetText(0, 0) != FormatSql("{2} {3} {4}");
  relation_ = types.GetInteger(0, 1);
  const SqlRows rows = connection_.Execute(FormatSql(R"(
      SELECT cluster_id, version, total_cost, link_count FROM {1}
      WHERE (link_count, total_cost) = (SELECT count(*), coalesce(sum(cost), 0) FROM {0})
        AND (SELECT (count(*), sum(spantree_id)) FROM {0} WHERE {6}) IS NOT DISTINCT FROM
          (SELECT (count(*), sum(id)) FROM {5}.unresolved_tree_links WHERE tree = $1))"),
                                           {std::to_string(relation_)});
  connection_.Execute("COMMIT");
  if (has_other_types_ || rows.GetRowCount() == 0) return std::nullopt;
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
  connection_.Execute(FormatSql("DELETE FROM {0}; DELETE FROM {5}.unresolved_tree_links"));
  if (std::exchange(has_other_types_, false)) {
    connection_.Execute(
        FormatSql("ALTER TABLE {0} ALTER link_id TYPE {2} USING NULL, "
                  "ALTER site_a TYPE {3} USING NULL, ALTER site_b TYPE {4} USING NULL"));
  }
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
  const SqlRows deletion = connection_.Execute(FormatSql(R"(
      WITH unresolved AS (DELETE FROM {5}.unresolved_tree_links WHERE id = ANY ($1::bigint[]))
      DELETE FROM {0} WHERE spantree_id = ANY ($1::bigint[]))"),
                                               {ids.Finish()});
  ExecuteWithLinks(connection_, FormatInsert(kLinksQuery), links);
  link_count_ += links.size() - deletion.GetAffectedRowCount();
  CommitVersion(version);
}

// A new key is recorded before the outbox's transaction that has it.
void TreeTable::ResolveKeys() {
  const uint64_t chunk_number = ReadState(connection_, options_.GetObjectName()).last_chunk_number;
  if (!next_unresolved_id_) {
    if (std::exchange(resolved_chunk_number_, chunk_number) == chunk_number) return;
    next_unresolved_id_ = INT64_MIN;
  }
  const std::string links_query = fmt::format(
      "SELECT id, site_a, site_b, 0 FROM {}.unresolved_tree_links WHERE id >= {} ORDER BY id LIMIT "
      "{}",
      options_.GetObjectName(), *next_unresolved_id_, kMaxResolvedLinkCount + 1);
  const SqlRows rows = connection_.Execute(
      fmt::format("WITH keyed AS ({})", FormatKeyQuery(links_query)) + FormatSql(R"(,
      updated AS (
        UPDATE {0} stored SET link_id = keyed.link_id, site_a = keyed.site_a, site_b = keyed.site_b
        FROM keyed WHERE stored.spantree_id = keyed.spantree_id
          AND (stored.link_id, stored.site_a, stored.site_b)
            IS DISTINCT FROM (keyed.link_id, keyed.site_a, keyed.site_b)),
      resolved AS (
        DELETE FROM {5}.unresolved_tree_links
        WHERE id IN (SELECT spantree_id FROM keyed WHERE NOT ({6})))
      SELECT count(*), max(spantree_id) FROM keyed)"));
  next_unresolved_id_.reset();
  if (rows.GetInteger(0, 0) > kMaxResolvedLinkCount) next_unresolved_id_ = rows.GetInteger(0, 1);
}

std::string TreeTable::FormatSql(std::string_view sql) const {
  const auto& types = format_.key_types;
  std::string condition = "false";
  if (IsMapped(types[kLinkKey])) condition += " OR link_id IS NULL";
  if (IsMapped(types[kSiteAKey])) condition += " OR site_a IS NULL OR site_b IS NULL";
  return fmt::format(fmt::runtime(sql), name_, version_table_, GetSqlType(types[kLinkKey]),
                     GetSqlType(types[kSiteAKey]), GetSqlType(types[kSiteBKey]),
                     options_.GetObjectName(), condition);
}

std::string TreeTable::FormatKeyQuery(std::string_view query) const {
  const std::string schema = options_.GetObjectName();
  return fmt::format(
      "SELECT {} AS link_id, {} AS site_a, {} AS site_b, cost, spantree_id, site_a_id, site_b_id "
      "FROM ({}) AS links(spantree_id, site_a_id, site_b_id, cost)",
      FormatKeyExpression(format_.key_types[kLinkKey], "spantree_id", schema + ".link_keys"),
      FormatKeyExpression(format_.key_types[kSiteAKey], "site_a_id", schema + ".site_keys"),
      FormatKeyExpression(format_.key_types[kSiteBKey], "site_b_id", schema + ".site_keys"), query);
}

std::string TreeTable::FormatInsert(std::string_view query) const {
  return fmt::format("WITH keyed AS (SELECT *, {} AS tree FROM ({}) AS links)", relation_,
                     FormatKeyQuery(query)) +
         FormatSql(R"(,
      unresolved AS (
        INSERT INTO {5}.unresolved_tree_links
        SELECT spantree_id, tree, site_a_id, site_b_id FROM keyed WHERE {6})
      INSERT INTO {0} (link_id, site_a, site_b, cost, spantree_id)
      SELECT link_id, site_a, site_b, cost, spantree_id FROM keyed)");
}

void TreeTable::CommitVersion(const TreeVersion& version) {
  connection_.Execute(fmt::format(
      "UPDATE {} SET version = {}, total_cost = {}, link_count = {}, cluster_id = {}; COMMIT",
      version_table_, version.version, version.total_cost.ToString(), link_count_,
      static_cast<int64_t>(version.cluster_id)));
}

}  // namespace spantree::postgres
