#include "postgres/peer_keys.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <ranges>
#include <thread>

#include "format/fields.h"
#include "postgres/service_client.h"
#include "postgres/sync_log.h"

namespace spantree::postgres {
namespace {

// The server logs each refused login.
constexpr auto kLoginRetryInterval = std::chrono::minutes(1);
// DROP DATABASE and RENAME wait 5 s for other sessions, and block new ones meanwhile.
constexpr auto kMaxSessionAge = std::chrono::seconds(1);
// The connector then closes all its connections, for which another one may be waiting.
constexpr auto kConnectionLimitTimeout = std::chrono::minutes(1);

// libpq reports no SQLSTATE of a refusal, and its text can be translated. A limit of the server or
// the role then still shows in a login to the database of `connection`.
bool IsConnectionLimit(const LoginError& error, const Connection& connection) {
  if (boost::algorithm::contains(error.what(), "too many ") ||
      boost::algorithm::contains(error.what(), "connection slots"))
    return true;
  try {
    connection.OpenSibling();
    return false;
  } catch (const LoginError&) {
    return true;
  }
}

// No key is sent, since the other database's encoding may lack its characters.
void FindConflictsInTable(Connection& connection, const KeyLookup& lookup, const std::string& table,
                          KeyConflicts& conflicts) {
  SqlArray ids;
  for (const uint64_t id : std::views::keys(lookup.entries)) ids.AddId(id);
  const SqlRows rows = connection.Execute(fmt::format(
      R"(
      SELECT id, key, false, current_database() FROM {0}
      WHERE (SELECT min(id) <= {2} FROM {0} WHERE id >= {1}) AND id = ANY ({3}::bigint[])
      UNION ALL SELECT id, key, true, current_database() FROM {0} WHERE is_rehashed AND {4})",
      table, lookup.id_range.min, lookup.id_range.max, QuoteLiteral(ids.Finish()),
      lookup.includes_rehashed_keys));
  for (int row = 0; row < rows.GetRowCount(); ++row) {
    const uint64_t id = rows.GetInteger(row, 0);
    const std::string_view key = rows.GetText(row, 1);
    const bool matches_key = rows.GetBool(row, 2);
    const std::span<const KeyEntry> entries =
        matches_key ? lookup.entries
                    : std::span(std::ranges::equal_range(lookup.entries, id, {}, &KeyEntry::first));
    for (const KeyEntry& entry : entries) {
      if ((entry.second == key) != matches_key) continue;
      conflicts.emplace(&entry - lookup.entries.data(),
                        fmt::format("{} in the database {} gives the id {} to the key {}", table,
                                    rows.GetText(row, 3), id, QuoteValue(key)));
    }
  }
}

bool HasOwnLinkIdRange(Connection& connection, const std::string& table) {
  const SqlRows rows = connection.Execute(
      fmt::format("SELECT format_version FROM {}.state", table.substr(0, table.rfind('.'))));
  return SyncState{.format_version = rows.GetInteger(0, 0)}.HasOwnLinkIdRange();
}

}  // namespace

std::string FormatKeyTablesQuery(std::string_view table_name, std::string_view excluded_table) {
  return fmt::format(R"(
      SELECT pg_class.oid::regclass::text
      FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
      WHERE relname = '{}' AND nspname ^@ 'spantree_' AND relkind = 'r'
        AND nspname || '.' || relname <> '{}' AND nspowner = relowner
        AND pg_has_role(relowner, current_user, 'MEMBER') AND pg_has_role(relowner, 'USAGE')
        AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = pg_class.oid AND attname = 'is_rehashed')
      ORDER BY pg_class.oid)",
                     table_name, excluded_table);
}

std::vector<std::string> ListKeyTables(Connection& connection, std::string_view table_name,
                                       std::string_view excluded_table) {
  const SqlRows rows = connection.Execute(FormatKeyTablesQuery(table_name, excluded_table));
  std::vector<std::string> tables;
  tables.reserve(rows.GetRowCount());
  for (int row = 0; row < rows.GetRowCount(); ++row) tables.emplace_back(rows.GetText(row, 0));
  return tables;
}

bool FindKeyConflicts(Connection& connection, const KeyLookup& lookup,
                      std::string_view excluded_table, KeyConflicts& conflicts) {
  const auto list_tables = [&] {
    return ListKeyTables(connection, lookup.table_name, excluded_table);
  };
  bool can_conflict = false;
  for (const std::string& table : list_tables()) {
    try {
      if (lookup.has_own_id_range && HasOwnLinkIdRange(connection, table)) continue;
      can_conflict = true;
      FindConflictsInTable(connection, lookup, table, conflicts);
    } catch (const TransientError&) {
      throw;
    } catch (const std::runtime_error&) {
      // The table's source may have been removed.
      if (std::ranges::count(list_tables(), table) > 0) throw;
    }
  }
  return can_conflict;
}

PeerDatabases::PeerDatabases(Connection& connection, const SyncOptions& options)
    : connection_(connection), options_(options) {
  for (const std::string& connection_string : options.peer_databases)
    configured_databases_.try_emplace(connection_string);
}

void PeerDatabases::FindConflicts(const KeyLookup& lookup, KeyConflicts& conflicts) {
  for (auto& [connection_string, connection] : configured_databases_) {
    if (!connection) connection.emplace(connection_string);
    FindKeyConflicts(*connection, lookup, "", conflicts);
  }
  DiscoverDatabases();
  for (auto& [name, database] : discovered_databases_)
    SearchDatabase(name, database, lookup, conflicts);
}

void PeerDatabases::CloseConnections() {
  for (auto& connection : std::views::values(configured_databases_)) connection.reset();
  session_.reset();
}

// A source has a slot before it stores its first link, and its offset outlasts a lost slot. So the
// cluster is asked again only after a slot has changed.
void PeerDatabases::DiscoverDatabases() {
  const SqlRows slots = connection_.Execute(R"(
      SELECT string_agg(concat_ws(' ', slot_name, database, datoid, active_pid), ' ' ORDER BY slot_name)
      FROM pg_replication_slots WHERE slot_name ^@ 'spantree_' AND database <> current_database())");
  if (slot_summary_ == slots.GetText(0, 0)) return;
  SqlArray slot_names;
  SqlArray database_oids;
  for (const SourceState& source : ServiceClient(options_.client).ListSources()) {
    slot_names.AddText(SyncOptions{.source = source.name}.GetObjectName());
    const std::optional<SyncOffset> offset = SyncOffset::Parse(source.offset.value_or(""));
    if (offset && offset->server.system_id == connection_.server().system_id)
      database_oids.AddId(offset->database_oid);
  }
  const SqlRows names = connection_.Execute(R"(
      SELECT datname FROM pg_database
      WHERE datname <> current_database() AND (oid = ANY ($2::oid[])
        OR oid IN (SELECT datoid FROM pg_replication_slots WHERE slot_name = ANY ($1::text[]))))",
                                            {slot_names.Finish(), database_oids.Finish()});
  auto previous_databases = std::exchange(discovered_databases_, {});
  for (int row = 0; row < names.GetRowCount(); ++row) {
    const std::string name(names.GetText(row, 0));
    discovered_databases_[name].refusal_time = previous_databases[name].refusal_time;
  }
  session_.reset();
  slot_summary_ = slots.GetText(0, 0);
}

// The role of a connector that release 0.2.0 has set up may have access to only one database.
void PeerDatabases::SearchDatabase(const std::string& name, Database& database,
                                   const KeyLookup& lookup, KeyConflicts& conflicts) {
  const auto now = std::chrono::steady_clock::now();
  if (!database.can_conflict) return;
  if (database.refusal_time && now < *database.refusal_time + kLoginRetryInterval) return;
  std::string refusal;
  try {
    if (TryLogin(name, refusal)) {
      database = {.can_conflict = FindKeyConflicts(session_->connection, lookup, "", conflicts)};
      if (!database.can_conflict) session_.reset();
      return;
    }
  } catch (const TransientError& error) {
    throw TransientError(fmt::format("cannot compare new keys with those of the database {}: {}",
                                     name, error.what()));
  } catch (const std::runtime_error& error) {
    refusal = error.what();
    session_.reset();
  }
  if (std::exchange(database.refusal_time, now)) return;
  LogRecovery(refusal, fmt::format("keys are compared with those of the database {} only if "
                                   "--peer-database names it",
                                   name));
}

// An exception would restart a copy from its first row.
bool PeerDatabases::TryLogin(const std::string& name, std::string& refusal) {
  const auto get_time = std::chrono::steady_clock::now;
  const auto start_time = get_time();
  if (session_ && session_->database_name == name &&
      start_time < session_->login_time + kMaxSessionAge)
    return true;
  session_.reset();
  for (bool has_waited = false;;) {
    try {
      session_.emplace(name, connection_.OpenDatabase(name), get_time());
      return true;
    } catch (const LoginError& error) {
      if (!IsConnectionLimit(error, connection_)) {
        // A second refusal excludes a limit that has ended before the check.
        if (!std::exchange(refusal, error.what()).empty()) return false;
        continue;
      }
      if (get_time() > start_time + kConnectionLimitTimeout) throw;
      if (!std::exchange(has_waited, true))
        LogRecovery(error.what(), fmt::format("new keys wait for the database {}", name));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

}  // namespace spantree::postgres
