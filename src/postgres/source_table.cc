#include "postgres/source_table.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "format/fields.h"
#include "graph/check.h"

namespace spantree::postgres {
namespace {

// Defines `relations` for `query`: the table $1, and its partitions or children at any depth.
// Queries omit a partition from the first transaction of DETACH PARTITION CONCURRENTLY on.
std::string AddRelationsClause(std::string_view query) {
  return fmt::format(R"(
      WITH RECURSIVE relations(id, attachment) AS (
        SELECT to_regclass($1)::oid, ''
        UNION SELECT inhrelid, pg_inherits.xmin::text FROM pg_inherits, relations
              WHERE inhparent = id AND NOT inhdetachpending) {})",
                     query);
}

// Selects the indexes that keep a column of the table $1 unique after each row change.
std::string FormatUniqueIndexQuery(std::string_view column_parameter) {
  return fmt::format(R"(
      SELECT indexrelid FROM pg_index, pg_attribute
      WHERE indrelid = to_regclass($1) AND indisunique AND indimmediate AND indisvalid
        AND indpred IS NULL AND indnkeyatts = 1
        AND attrelid = indrelid AND attnum = indkey[0] AND attname = {})",
                     column_parameter);
}

// Returns the name of the column's type, or that of its domain's base type.
std::string ReadColumnType(Connection& connection, const SourceTable& table, LinkField field) {
  const std::string& column = table.format.columns[field];
  const SqlRows rows = connection.Execute(R"(
      WITH RECURSIVE types(id) AS (
        SELECT atttypid FROM pg_attribute
        WHERE attrelid = $1::regclass AND attname = $2 AND attnum > 0
        UNION SELECT typbasetype FROM pg_type, types WHERE oid = id)
      SELECT format_type(id, NULL) FROM types, pg_type WHERE oid = id AND typtype <> 'd')",
                                          {table.name, column});
  if (rows.GetRowCount() == 0) {
    throw InputError(fmt::format("table {} has no column {}; name it with --columns {}=COLUMN",
                                 table.name, QuoteValue(column), SyncOptions().columns[field]));
  }
  const SqlRows generated_columns = connection.Execute(AddRelationsClause(R"(
      SELECT id::regclass FROM relations, pg_attribute
      WHERE attrelid = id AND attname = $2 AND attgenerated <> '')"),
                                                       {table.name, column});
  if (generated_columns.GetRowCount() > 0) {
    throw InputError(
        fmt::format("column {} of {} is generated, so PostgreSQL does not replicate it; use an "
                    "ordinary column that a trigger sets",
                    QuoteValue(column), generated_columns.GetText(0, 0)));
  }
  return std::string(rows.GetText(0, 0));
}

void ReadColumnTypes(Connection& connection, SourceTable& table) {
  static const std::map<std::string, KeyType> key_types = {{"smallint", KeyType::kInteger},
                                                           {"integer", KeyType::kInteger},
                                                           {"bigint", KeyType::kInteger},
                                                           {"numeric", KeyType::kNumeric},
                                                           {"uuid", KeyType::kUuid},
                                                           {"text", KeyType::kText},
                                                           {"character varying", KeyType::kText},
                                                           {"character", KeyType::kPaddedText}};
  RowFormat& format = table.format;
  for (const LinkField field : {kLinkKey, kSiteAKey, kSiteBKey}) {
    const std::string type = ReadColumnType(connection, table, field);
    if (!key_types.contains(type)) {
      throw InputError(
          fmt::format("column {} has type {}, but a key must be an integer, numeric, uuid, text, "
                      "varchar or char",
                      QuoteValue(format.columns[field]), type));
    }
    format.key_types[field] = key_types.at(type);
  }
  if (IsMapped(format.key_types[kSiteAKey]) != IsMapped(format.key_types[kSiteBKey])) {
    throw InputError(fmt::format("only one of the site columns {} and {} has a numeric type",
                                 QuoteValue(format.columns[kSiteAKey]),
                                 QuoteValue(format.columns[kSiteBKey])));
  }
  const std::string type = ReadColumnType(connection, table, kCost);
  if (!IsAnyWord(type, {"smallint", "integer", "bigint", "numeric", "real", "double precision"})) {
    throw InputError(fmt::format(
        "column {} has type {}, but a cost must be numeric, an integer, real or double precision",
        QuoteValue(format.columns[kCost]), type));
  }
}

// Publishing a table would make its UPDATE and DELETE statements fail if it has no replica
// identity, or one with a virtual generated column. No index can have such a column.
// pg_get_replica_identity_index waits for ALTER TABLE, and may return an index after the snapshot.
void ReadRelations(Connection& connection, SourceTable& table) {
  const std::string& key_column = table.format.columns[kLinkKey];
  const SqlRows rows = connection.Execute(AddRelationsClause(R"(
      SELECT id::regclass, relkind = 'r' AND relpersistence = 'p', relreplident = 'f' OR EXISTS (
        SELECT FROM pg_index, pg_attribute
        WHERE indrelid = id AND indimmediate AND indisvalid
          AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END
          AND attrelid = id AND attname = $2 AND attnum = ANY (indkey[0:indnkeyatts - 1])), id,
        (SELECT min(attname) FROM pg_attribute
         WHERE attrelid = id AND attgenerated = 'v' AND NOT attisdropped AND relreplident = 'f')
      FROM relations, pg_class WHERE oid = id AND relkind <> 'p')"),
                                          {table.name, key_column});
  for (int row = 0; row < rows.GetRowCount(); ++row) {
    if (!rows.GetBool(row, 1)) {
      throw InputError(fmt::format(
          "{} is a view, or a foreign or unlogged table, which PostgreSQL does not replicate",
          rows.GetText(row, 0)));
    }
    if (!rows.GetBool(row, 2)) {
      throw ReplicaIdentityError(fmt::format(
          "the replica identity of {0} does not include column {1}; make that column "
          "a primary key that is not deferrable, or run ALTER TABLE {0} REPLICA IDENTITY FULL",
          rows.GetText(row, 0), QuoteValue(key_column)));
    }
    if (!rows.IsNull(row, 4)) {
      throw InputError(fmt::format(
          "{} has REPLICA IDENTITY FULL and the virtual generated column {}, so PostgreSQL refuses "
          "UPDATE and DELETE on it while it is published; make that column STORED, or use a "
          "primary key on column {} with REPLICA IDENTITY DEFAULT",
          rows.GetText(row, 0), QuoteValue(rows.GetText(row, 4)), QuoteValue(key_column)));
    }
    table.relation_names.emplace(rows.GetInteger(row, 3), rows.GetText(row, 0));
  }
}

// COPY's text format separates fields by tabs, and escapes only these characters and the backslash.
// The result has the order of the `column_count` columns in `line`, and refers to `texts`.
RowValues ParseCopyLine(std::string_view line, size_t column_count,
                        std::array<std::string, kLinkFieldCount>& texts) {
  constexpr std::string_view kEscapeLetters = "bfnrtv";
  constexpr std::string_view kEscapedCharacters = "\b\f\n\r\t\v";
  RowValues values;
  for (size_t field = 0; field < column_count; ++field) {
    const std::string_view escaped = line.substr(0, line.find('\t'));
    line.remove_prefix(std::min(escaped.size() + 1, line.size()));
    if (escaped == "\\N") continue;
    std::string& text = texts[field];
    text.clear();
    for (size_t index = 0; index < escaped.size(); ++index) {
      char character = escaped[index];
      if (character == '\\') {
        character = escaped.at(++index);
        const size_t letter_index = kEscapeLetters.find(character);
        if (letter_index != kEscapeLetters.npos) character = kEscapedCharacters[letter_index];
      }
      text += character;
    }
    values[field] = {ColumnValue::Kind::kText, text};
  }
  return values;
}

std::string ReadRelationName(Connection& connection, RelationId relation) {
  return std::string(
      connection.Execute("SELECT $1::oid::regclass", {std::to_string(relation)}).GetText(0, 0));
}

[[noreturn]] void RejectMissingTable(std::string_view name) {
  throw InputError(fmt::format(
      "--table {} does not exist; as in SQL, a name with capital letters needs double quotes",
      name));
}

}  // namespace

// Under the role's search_path, every name is qualified.
std::string ReadUserSchemas(Connection& connection) {
  const SqlRows rows = connection.Execute(
      "SET LOCAL search_path TO DEFAULT; SELECT pg_catalog.current_schemas(false)");
  return std::string(rows.GetText(0, 0));
}

// The connector's own schema has a table `links`, and is in the path of a role with the same name.
std::string ResolveTableName(Connection& connection, const SyncOptions& options) {
  const std::string schemas = ReadUserSchemas(connection);
  connection.Execute("BEGIN");
  connection.Execute(
      "SELECT set_config('search_path', coalesce(string_agg(quote_ident(name), ','), ''), true) "
      "FROM unnest($1::text[]) AS name WHERE name <> $2",
      {schemas, options.GetObjectName()});
  const SqlRows ids =
      connection.Execute("SELECT pg_catalog.to_regclass($1)::pg_catalog.oid", {options.table});
  connection.Execute("COMMIT");
  if (ids.IsNull(0, 0)) RejectMissingTable(options.table);
  const SqlRows names =
      connection.Execute("SELECT $1::oid::regclass", {std::string(ids.GetText(0, 0))});
  return std::string(names.GetText(0, 0));
}

void ValidateTablePrivileges(Connection& connection, const SourceTable& table) {
  const SqlRows rows = connection.Execute(AddRelationsClause(R"(
      SELECT current_user, 'CREATE on the database'
      WHERE NOT has_database_privilege(current_database(), 'CREATE')
      UNION ALL
      SELECT current_user, 'the ownership of ' || id::regclass FROM relations, pg_class
      WHERE oid = id AND relkind <> 'p' AND NOT pg_has_role(relowner, 'USAGE')
      UNION ALL
      SELECT current_user, 'SELECT on ' || $1 WHERE NOT has_table_privilege($1, 'SELECT'))"),
                                          {table.name});
  if (rows.GetRowCount() == 0) return;
  throw InputError(
      fmt::format("the role {} lacks {}", QuoteValue(rows.GetText(0, 0)), rows.GetText(0, 1)));
}

SourceTable DescribeTable(Connection& connection, const SyncOptions& options) {
  const SqlRows rows = connection.Execute(fmt::format(R"(
      SELECT format('%s.%I', relnamespace::regnamespace, relname),
        (relkind = 'p' OR NOT relhassubclass) AND EXISTS ({})
      FROM pg_class WHERE oid = to_regclass($1))",
                                                      FormatUniqueIndexQuery("$2")),
                                          {options.table, options.columns[kLinkKey]});
  if (rows.GetRowCount() == 0) RejectMissingTable(options.table);
  SourceTable table{std::string(rows.GetText(0, 0)), {options.columns}, rows.GetBool(0, 1)};
  ReadColumnTypes(connection, table);
  ReadRelations(connection, table);
  return table;
}

bool IsTablePublished(Connection& connection, const SyncOptions& options) {
  const SqlRows rows = connection.Execute(AddRelationsClause(R"(
      SELECT FROM relations, pg_publication_rel, pg_publication
      WHERE prrelid = id AND prpubid = pg_publication.oid AND pubname = $2)"),
                                          {options.table, options.GetObjectName()});
  return rows.GetRowCount() > 0;
}

// A catalog row's xmin also reveals a change that has been reverted, or that keeps the type.
// REINDEX CONCURRENTLY replaces an index, but keeps its constraint.
std::string ReadSchemaFingerprint(Connection& connection, const SyncOptions& options) {
  const ColumnNames& columns = options.columns;
  const SqlRows rows = connection.Execute(
      AddRelationsClause(fmt::format(R"(
      SELECT sha256(convert_to(string_agg(item, ';' ORDER BY item COLLATE "C"), 'UTF8')) FROM (
        SELECT concat_ws(' ', id, attachment, relpersistence, attnum, pg_attribute.xmin)
        FROM relations, pg_class, pg_attribute
        WHERE pg_class.oid = id AND attrelid = id AND attname IN ($3, $4, $5, $6)
        UNION ALL
        SELECT min(coalesce(oid, indexrelid))::text FROM ({}) AS indexes
        LEFT JOIN pg_constraint
          ON conrelid = to_regclass($1) AND conindid = indexrelid AND contype <> 'f'
        UNION ALL
        SELECT concat_ws(' ', publication.xmin, member.xmin)
        FROM pg_publication publication
        LEFT JOIN pg_publication_rel member ON prpubid = publication.oid
        WHERE pubname = $2) AS items(item))",
                                     FormatUniqueIndexQuery("$3"))),
      {options.table, options.GetObjectName(), columns[0], columns[1], columns[2], columns[3]});
  return std::string(rows.GetText(0, 0));
}

std::string ReadStorageFingerprint(Connection& connection, const SourceTable& table) {
  const SqlRows rows = connection.Execute(
      AddRelationsClause("SELECT array_agg(pg_relation_filenode(id) ORDER BY id) FROM relations"),
      {table.name});
  return std::string(rows.GetText(0, 0));
}

// A SELECT would be planned, which evaluates the functions in the table's index expressions. They
// may need the user's search_path, and must not run with this role's privileges.
void ReadAllRows(Connection& connection, const SourceTable& table,
                 const std::function<void(ChangeBatch)>& consume, uint64_t max_row_count) {
  // COPY refuses a repeated column, but one column may supply several fields.
  std::vector<std::string> columns;
  std::array<size_t, kLinkFieldCount> column_indexes{};
  for (size_t field = 0; field < kLinkFieldCount; ++field) {
    const std::string column = QuoteIdentifier(table.format.columns[field]);
    column_indexes[field] = std::ranges::find(columns, column) - columns.begin();
    if (column_indexes[field] == columns.size()) columns.push_back(column);
  }
  const std::string encoding(connection.Execute("SHOW server_encoding").GetText(0, 0));
  ChangeBatch batch;
  std::array<std::string, kLinkFieldCount> texts;
  uint64_t row_count = 0;
  // This also locks all partitions, so none is renamed or truncated before its COPY.
  connection.Execute(fmt::format("LOCK TABLE {} IN ACCESS SHARE MODE", table.name));
  for (const RelationId relation : std::views::keys(table.relation_names)) {
    const std::string name = ReadRelationName(connection, relation);
    connection.ReadCopyLines(
        fmt::format("COPY {} ({}) TO STDOUT (ENCODING '{}')", name, fmt::join(columns, ", "),
                    encoding),
        [&](std::string_view line) {
          const RowValues column_values = ParseCopyLine(line, columns.size(), texts);
          RowValues values;
          for (size_t field = 0; field < kLinkFieldCount; ++field) {
            values[field] = column_values[column_indexes[field]];
          }
          batch.AddChange(ParseRowChange(table.format, relation, std::nullopt, values));
          if (batch.IsFull()) consume(std::exchange(batch, {}));
          return ++row_count < max_row_count;
        });
    if (row_count == max_row_count) break;
    // The lock does not prevent ALTER SCHEMA RENAME.
    if (ReadRelationName(connection, relation) != name) {
      throw TransientError(fmt::format("{} was renamed during its copy", name));
    }
  }
  consume(std::move(batch));
}

}  // namespace spantree::postgres
