#include "postgres/sync_state.h"

#include <sstream>

#include "graph/check.h"

namespace spantree::postgres {
namespace {

// Every table has a primary key, since a publication FOR ALL TABLES would require one.
constexpr const char* kSchemaDefinition = R"(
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

// Release 0.2.0 has only kSchemaDefinition, and ignores these additions.
// A copy writes to unlogged tables, because its slot retains all log that is written meanwhile.
constexpr const char* kSchemaAdditions = R"(
    ALTER TABLE {0}.state ADD IF NOT EXISTS owner_start_time_us bigint NOT NULL DEFAULT 0,
      ADD IF NOT EXISTS timeline bigint NOT NULL DEFAULT 0,
      ADD IF NOT EXISTS cluster_id bigint NOT NULL DEFAULT 0,
      ADD generation_id bigint NOT NULL DEFAULT 0;
    CREATE UNLOGGED TABLE IF NOT EXISTS {0}.copy_outbox (PRIMARY KEY (chunk_number))
      INHERITS ({0}.outbox);
    CREATE UNLOGGED TABLE IF NOT EXISTS {0}.copied_ids (ids bigint[] NOT NULL);
    ALTER TABLE {0}.copied_ids ALTER ids SET STORAGE EXTERNAL;
    CREATE UNLOGGED TABLE IF NOT EXISTS {0}.exported_ids (LIKE {0}.copied_ids INCLUDING ALL);
    CREATE TABLE IF NOT EXISTS {0}.unknown_links (id bigint PRIMARY KEY, is_lost boolean);
    CREATE TABLE IF NOT EXISTS {0}.unresolved_tree_links (
      id bigint PRIMARY KEY, tree oid NOT NULL, site_a bigint NOT NULL, site_b bigint NOT NULL))";

// Only release 0.2.0 changes `owner` without `owner_start_time_us`. It holds SyncLock::kLinks then,
// so the copy's session has ended. ENABLE ALWAYS overrides a role's session_replication_role.
constexpr const char* kRollbackTriggerDefinition = R"(
    CREATE OR REPLACE FUNCTION {0}.discard_incomplete_copy() RETURNS trigger
      LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
      BEGIN
        DELETE FROM {0}.links WHERE copy_number > OLD.copy_number;
        DELETE FROM {0}.copy_outbox WHERE chunk_number > OLD.last_chunk_number;
        RETURN NULL;
      END $$;
    CREATE OR REPLACE TRIGGER discard_incomplete_copy AFTER UPDATE OF owner ON {0}.state
      FOR EACH ROW WHEN (OLD.fingerprint = '' AND NEW.owner <> OLD.owner
                         AND NEW.owner_start_time_us = OLD.owner_start_time_us)
      EXECUTE FUNCTION {0}.discard_incomplete_copy();
    ALTER TABLE {0}.state ENABLE ALWAYS TRIGGER discard_incomplete_copy)";

// `schema` needs no quotes. A replication connection accepts no parameters.
std::string FormatLockHolderQuery(std::string_view columns, const std::string& schema,
                                  SyncLock lock) {
  return fmt::format(R"(
      SELECT {} FROM pg_locks JOIN pg_database ON database = oid
      WHERE datname = current_database() AND locktype = 'advisory'
        AND classid = '{}'::regnamespace AND objid = {} AND objsubid = 2)",
                     columns, schema, static_cast<int>(lock));
}

// Returns false if no session held the lock.
bool TerminateLockHolder(Connection& connection, const std::string& schema, SyncLock lock) {
  const std::string query = FormatLockHolderQuery("pg_terminate_backend(pid, 1000)", schema, lock);
  return connection.Execute(query).GetRowCount() > 0;
}

// If the lock is held, ends the session that holds it, and returns false.
bool TryAcquireLock(Connection& connection, const std::string& schema, SyncLock lock) {
  const SqlRows attempt =
      connection.Execute(fmt::format("SELECT pg_try_advisory_lock('{}'::regnamespace::integer, {})",
                                     schema, static_cast<int>(lock)));
  if (attempt.GetBool(0, 0)) return true;
  TerminateLockHolder(connection, schema, lock);
  return false;
}

// The schema may not exist yet, so this is no SyncLock. Ends the sessions that hold or await it,
// and takes it until the end of the open transaction.
void AcquireSchemaCreationLock(Connection& connection, const std::string& schema) {
  const std::string key = fmt::format("hashtextextended('{}', 0)", schema);
  while (
      !connection.Execute(fmt::format("SELECT pg_try_advisory_xact_lock({})", key)).GetBool(0, 0)) {
    connection.Execute(fmt::format(R"(
        SELECT pg_terminate_backend(pid, 1000) FROM pg_locks JOIN pg_database ON database = oid
        WHERE datname = current_database() AND locktype = 'advisory' AND objsubid = 1
          AND (classid::bigint << 32) | objid::bigint = {})",
                                   key));
  }
}

// The connection must hold SyncLock::kLinks.
void UpgradeSchema(Connection& connection, const std::string& schema) {
  const SqlRows columns = connection.Execute(
      "SELECT FROM pg_attribute WHERE attrelid = $1::regclass AND attname = 'generation_id'",
      {schema + ".state"});
  if (columns.GetRowCount() == 0) connection.Execute(fmt::format(kSchemaAdditions, schema));
}

}  // namespace

std::string SyncOffset::ToString() const {
  return fmt::format("postgres {} {} {} {} {} {} {} {} {} {} {} {} {} {} {}", schema_id,
                     chunk_number, FormatLsn(lsn), server.system_id, server.timeline,
                     server.start_time_us, cluster_id, update_count, link_ids.min, link_ids.max,
                     write_number, address_hash, generation_id, incarnation_id, database_oid);
}

std::optional<SyncOffset> SyncOffset::Parse(const std::string& text) {
  SyncOffset offset;
  std::string kind;
  std::string lsn;
  std::istringstream input(text);
  input >> kind >> offset.schema_id >> offset.chunk_number >> lsn;
  if (!input || kind != "postgres") return std::nullopt;
  offset.lsn = ParseLsn(lsn);
  if (input.eof()) return offset;
  input >> offset.server.system_id >> offset.server.timeline >> offset.server.start_time_us >>
      offset.cluster_id >> offset.update_count >> offset.link_ids.min >> offset.link_ids.max >>
      offset.write_number;
  if (input && !input.eof()) input >> offset.address_hash;
  if (input && !input.eof()) input >> offset.generation_id;
  if (input && !input.eof()) input >> offset.incarnation_id;
  if (input && !input.eof()) input >> offset.database_oid;
  if (!input) return std::nullopt;
  return offset;
}

std::string ReadDatabaseId(Connection& connection) {
  const SqlRows rows = connection.Execute(
      "SELECT system_identifier || '/' || oid FROM pg_control_system(), pg_database "
      "WHERE datname = current_database()");
  return std::string(rows.GetText(0, 0));
}

uint64_t ReadIncarnationId(Connection& connection, const std::string& schema) {
  const ServerIdentity& server = connection.server();
  const SqlRows rows = connection.Execute(
      "SELECT hashtextextended($1 || pg_relation_filepath($2), 0)",
      {fmt::format("{} {} {} ", server.system_id, server.timeline, server.start_time_us),
       schema + ".state"});
  return rows.GetInteger(0, 0);
}

// The owner of a table can attach code to it, which would run with this role's privileges.
// Only the owner can add columns to a table.
void ValidateSchemaOwner(Connection& connection, const std::string& schema) {
  const SqlRows rows = connection.Execute(R"(
      SELECT name, owner::regrole, quote_ident(current_user) FROM (
        SELECT nspname::text, nspowner FROM pg_namespace WHERE nspname = $1
        UNION ALL
        SELECT oid::regclass::text, relowner FROM pg_class WHERE relnamespace = to_regnamespace($1)
        UNION ALL
        SELECT oid::regprocedure::text, proowner FROM pg_proc
        WHERE pronamespace = to_regnamespace($1)
      ) AS objects(name, owner)
      WHERE NOT (pg_has_role(owner, current_user, 'MEMBER') AND pg_has_role(owner, 'USAGE')))",
                                          {schema});
  if (rows.GetRowCount() == 0) return;
  throw InputError(fmt::format(
      "{0} belongs to the role {1}, but the connector runs as {2}; connect as {1}, or make "
      "{2} the owner of the schema {3} and its objects",
      rows.GetText(0, 0), rows.GetText(0, 1), rows.GetText(0, 2), schema));
}

std::optional<SyncState> FindState(Connection& connection, const std::string& schema) {
  const SqlRows tables = connection.Execute(
      fmt::format("SELECT FROM pg_tables WHERE schemaname = '{}' AND tablename = 'state'", schema));
  if (tables.GetRowCount() == 0) return std::nullopt;
  // The fields of `addition` may be absent.
  const SqlRows rows = connection.Execute(fmt::format(R"(
      SELECT schema_id, owner, configuration, split_part(fingerprint, ' ', 1), copy_number,
        base_offset,
        base_chunk_number, last_chunk_number, end_lsn, database_id, format_version,
        coalesce(addition.owner_start_time_us, 0), coalesce(addition.timeline, 0),
        coalesce(addition.cluster_id, 0), coalesce(addition.generation_id, 0)
      FROM {}.state, json_to_record(to_json(state))
        AS addition(owner_start_time_us bigint, timeline bigint, cluster_id bigint,
                    generation_id bigint)
      WHERE format_version BETWEEN 1 AND {})",
                                                      schema, SyncState().format_version));
  if (rows.GetRowCount() != 1) {
    throw std::runtime_error(
        fmt::format("{}.state has {} rows with a format_version from 1 to {}, instead of 1", schema,
                    rows.GetRowCount(), SyncState().format_version));
  }
  const auto get_text = [&](int column) { return std::string(rows.GetText(0, column)); };
  return SyncState{.format_version = rows.GetInteger(0, 10),
                   .schema_id = get_text(0),
                   .owner = {get_text(1), rows.GetInteger(0, 11)},
                   .database_id = get_text(9),
                   .configuration = get_text(2),
                   .fingerprint = get_text(3),
                   .copy_number = rows.GetInteger(0, 4),
                   .timeline = rows.GetInteger(0, 12),
                   .cluster_id = rows.GetInteger(0, 13),
                   .generation_id = rows.GetInteger(0, 14),
                   .base_offset = get_text(5),
                   .base_chunk_number = rows.GetInteger(0, 6),
                   .last_chunk_number = rows.GetInteger(0, 7),
                   .end_lsn = ParseLsn(get_text(8))};
}

SyncState ReadState(Connection& connection, const std::string& schema) {
  if (std::optional<SyncState> state = FindState(connection, schema)) return std::move(*state);
  throw std::runtime_error(fmt::format("the table {}.state no longer exists", schema));
}

void ClearTable(Connection& connection, const std::string& table) {
  connection.Execute("DELETE FROM " + table);
  connection.Execute("VACUUM " + table);
}

void CreateRollbackTrigger(Connection& connection, const std::string& schema) {
  connection.Execute(fmt::format(kRollbackTriggerDefinition, schema));
}

SyncOwner TakeOwnership(Connection& connection, const std::string& schema) {
  connection.Execute("BEGIN");
  AcquireSchemaCreationLock(connection, schema);
  connection.Execute(fmt::format("CREATE SCHEMA IF NOT EXISTS {}", schema));
  // Another role may have created the schema since the last check.
  ValidateSchemaOwner(connection, schema);
  if (!FindState(connection, schema)) {
    connection.Execute(fmt::format(kSchemaDefinition, schema, SyncState().format_version));
  }
  connection.Execute("COMMIT");
  while (!TryAcquireLock(connection, schema, SyncLock::kLinks)) continue;
  UpgradeSchema(connection, schema);
  const SqlRows rows = connection.Execute(fmt::format(R"(
      UPDATE {}.state SET owner = gen_random_uuid(), owner_start_time_us =
        greatest(owner_start_time_us + 1, extract(epoch FROM clock_timestamp()) * 1000000)
      RETURNING owner, owner_start_time_us)",
                                                      schema));
  // The creation of a slot would wait for that session's transaction.
  while (TerminateLockHolder(connection, schema, SyncLock::kTreeTable)) continue;
  return {std::string(rows.GetText(0, 0)), rows.GetInteger(0, 1)};
}

void RenewOwnership(Connection& connection, const std::string& schema, const SyncOwner& owner) {
  AcquireLock(connection, schema, SyncLock::kLinks, owner);
  UpgradeSchema(connection, schema);
  connection.Execute(
      fmt::format("UPDATE {}.state SET owner = $1, owner_start_time_us = $2", schema),
      {owner.id, std::to_string(owner.start_time_us)});
  for (const SyncLock lock : {SyncLock::kCopyReader, SyncLock::kSlotCreation}) {
    while (TerminateLockHolder(connection, schema, lock)) continue;
  }
}

void AcquireLock(Connection& connection, const std::string& schema, SyncLock lock,
                 const SyncOwner& owner) {
  for (bool has_lock = false;; has_lock = TryAcquireLock(connection, schema, lock)) {
    const SyncOwner last_owner = ReadState(connection, schema).owner;
    if (last_owner.id != owner.id && last_owner.start_time_us >= owner.start_time_us) {
      throw std::runtime_error("another connector with the same --source has replaced this one");
    }
    if (has_lock) return;
  }
}

bool HasConnectedOwner(Connection& connection, const std::string& schema) {
  return connection.Execute(FormatLockHolderQuery("pid", schema, SyncLock::kLinks)).GetRowCount() >
         0;
}

}  // namespace spantree::postgres
