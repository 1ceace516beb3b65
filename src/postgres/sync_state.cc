#include "postgres/sync_state.h"

#include <sstream>

namespace spantree::postgres {
namespace {

constexpr uint64_t kFormatVersion = 1;

// Every table has a primary key, since a publication FOR ALL TABLES would require one.
constexpr const char* kSchemaDefinition = R"(
    CREATE SCHEMA IF NOT EXISTS {0};
    CREATE TABLE {0}.state (
      schema_id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
      format_version integer NOT NULL DEFAULT {1},
      owner uuid,
      database_id text NOT NULL DEFAULT '',
      configuration text NOT NULL DEFAULT '',
      fingerprint text NOT NULL DEFAULT '',
      copy_number integer NOT NULL DEFAULT 0,
      base_offset text NOT NULL DEFAULT '',
      base_chunk_number bigint NOT NULL DEFAULT 0,
      last_chunk_number bigint NOT NULL DEFAULT 0,
      end_lsn pg_lsn NOT NULL DEFAULT '0/0');
    INSERT INTO {0}.state DEFAULT VALUES;
    CREATE TABLE {0}.outbox (
      chunk_number bigint PRIMARY KEY, update_count integer NOT NULL, updates bytea NOT NULL);
    ALTER TABLE {0}.outbox ALTER updates SET STORAGE EXTERNAL;
    CREATE TABLE {0}.links (
      id bigint PRIMARY KEY, relation oid NOT NULL, copy_number integer NOT NULL,
      site_a bigint, site_b bigint);
    CREATE TABLE {0}.link_keys (
      id bigint PRIMARY KEY, key text NOT NULL, is_rehashed boolean NOT NULL);
    CREATE INDEX ON {0}.link_keys (id) WHERE is_rehashed;
    CREATE TABLE {0}.site_keys (LIKE {0}.link_keys INCLUDING ALL))";

// If the lock is held, ends the session that holds it, and returns false.
bool TryAcquireLock(Connection& connection, const std::string& schema, SyncLock lock) {
  const std::initializer_list<std::string> key = {schema, std::to_string(static_cast<int>(lock))};
  const SqlRows attempt =
      connection.Execute("SELECT pg_try_advisory_lock($1::regnamespace::integer, $2)", key);
  if (attempt.GetBool(0, 0)) return true;
  connection.Execute(R"(
      SELECT pg_terminate_backend(pid, 1000) FROM pg_locks JOIN pg_database ON database = oid
      WHERE datname = current_database() AND locktype = 'advisory'
        AND classid = $1::regnamespace AND objid = $2 AND objsubid = 2)",
                     key);
  return false;
}

}  // namespace

std::string SyncOffset::ToString() const {
  return fmt::format("postgres {} {} {}", schema_id, chunk_number, FormatLsn(lsn));
}

std::optional<SyncOffset> SyncOffset::Parse(const std::string& text) {
  SyncOffset offset;
  std::string kind;
  std::string lsn;
  std::istringstream input(text);
  input >> kind >> offset.schema_id >> offset.chunk_number >> lsn;
  if (!input || kind != "postgres") return std::nullopt;
  offset.lsn = ParseLsn(lsn);
  return offset;
}

std::string ReadDatabaseId(Connection& connection) {
  const SqlRows rows = connection.Execute(
      "SELECT system_identifier || '/' || oid FROM pg_control_system(), pg_database "
      "WHERE datname = current_database()");
  return std::string(rows.GetText(0, 0));
}

std::optional<SyncState> FindState(Connection& connection, const std::string& schema) {
  const SqlRows tables = connection.Execute(
      "SELECT FROM pg_tables WHERE schemaname = $1 AND tablename = 'state'", {schema});
  if (tables.GetRowCount() == 0) return std::nullopt;
  const SqlRows rows = connection.Execute(
      fmt::format("SELECT schema_id, owner, configuration, fingerprint, copy_number, base_offset, "
                  "base_chunk_number, last_chunk_number, end_lsn, database_id FROM {}.state "
                  "WHERE format_version = {}",
                  schema, kFormatVersion));
  if (rows.GetRowCount() != 1) {
    throw std::runtime_error(
        fmt::format("{}.state has {} rows with format_version {}, instead of 1", schema,
                    rows.GetRowCount(), kFormatVersion));
  }
  const auto get_text = [&](int column) { return std::string(rows.GetText(0, column)); };
  return SyncState{.schema_id = get_text(0),
                   .owner = get_text(1),
                   .database_id = get_text(9),
                   .configuration = get_text(2),
                   .fingerprint = get_text(3),
                   .copy_number = rows.GetInteger(0, 4),
                   .base_offset = get_text(5),
                   .base_chunk_number = rows.GetInteger(0, 6),
                   .last_chunk_number = rows.GetInteger(0, 7),
                   .end_lsn = ParseLsn(get_text(8))};
}

SyncState ReadState(Connection& connection, const std::string& schema) {
  if (std::optional<SyncState> state = FindState(connection, schema)) return std::move(*state);
  throw std::runtime_error(fmt::format("the table {}.state no longer exists", schema));
}

std::string TakeOwnership(Connection& connection, const std::string& schema) {
  connection.Execute("BEGIN");
  connection.Execute("SELECT pg_advisory_xact_lock(hashtextextended($1, 0))", {schema});
  if (!FindState(connection, schema)) {
    connection.Execute(fmt::format(kSchemaDefinition, schema, kFormatVersion));
  }
  connection.Execute("COMMIT");
  while (!TryAcquireLock(connection, schema, SyncLock::kLinks)) continue;
  const SqlRows rows = connection.Execute(
      fmt::format("UPDATE {}.state SET owner = gen_random_uuid() RETURNING owner", schema));
  return std::string(rows.GetText(0, 0));
}

void AcquireLock(Connection& connection, const std::string& schema, SyncLock lock,
                 const std::string& owner) {
  for (bool has_lock = false;; has_lock = TryAcquireLock(connection, schema, lock)) {
    if (ReadState(connection, schema).owner != owner) {
      throw std::runtime_error("another connector with the same --source has replaced this one");
    }
    if (has_lock) return;
  }
}

}  // namespace spantree::postgres
