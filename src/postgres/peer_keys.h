// Looks up keys in the key tables of other sources. The cluster stores only ids, so it cannot tell
// equal keys of two sources from different keys with one hash.
#pragma once

#include <map>

#include "postgres/sync_options.h"
#include "postgres/sync_state.h"

namespace spantree::postgres {

// An id, and its key in UTF-8.
using KeyEntry = std::pair<uint64_t, std::string_view>;

struct KeyLookup {
  std::string_view table_name;        // The same in the schemas of all sources.
  std::span<const KeyEntry> entries;  // Sorted.
  IdRange id_range;                   // Contains their ids.
  // An entry then also conflicts with a row that has hashed its key again.
  bool includes_rehashed_keys = false;
  // No other source with a range of its own can then have one of these ids.
  bool has_own_id_range = false;
};

// By the index of an entry, a description of the row that conflicts with it.
using KeyConflicts = std::map<size_t, std::string>;

// Selects the sources' tables `table_name` in the current database, except for `excluded_table`.
// It omits those of less privileged roles, which could run code with this role's privileges.
std::string FormatKeyTablesQuery(std::string_view table_name, std::string_view excluded_table);
std::vector<std::string> ListKeyTables(Connection& connection, std::string_view table_name,
                                       std::string_view excluded_table);
// Adds the entries whose id one of those tables has given to another key. Returns false if none of
// them can ever have such an id.
bool FindKeyConflicts(Connection& connection, const KeyLookup& lookup,
                      std::string_view excluded_table, KeyConflicts& conflicts);

// The databases of --peer-database, and this server's other databases with a source of the cluster.
class PeerDatabases {
 public:
  // `connection` is to the source's own database.
  PeerDatabases(Connection& connection, const SyncOptions& options);

  // As FindKeyConflicts in each database.
  void FindConflicts(const KeyLookup& lookup, KeyConflicts& conflicts);
  // An open connection would block DROP DATABASE after that database's connector is removed.
  void CloseConnections();

 private:
  struct Database {
    bool can_conflict = true;
    std::optional<std::chrono::steady_clock::time_point> refusal_time;
  };

  struct Session {
    std::string database_name;
    Connection connection;
    std::chrono::steady_clock::time_point login_time;
  };

  void DiscoverDatabases();
  void SearchDatabase(const std::string& name, Database& database, const KeyLookup& lookup,
                      KeyConflicts& conflicts);
  // Sets session_ to a connection to that database. Returns false, and sets `refusal`, if the role
  // may not log in there. Waits while a connection limit is reached.
  bool TryLogin(const std::string& name, std::string& refusal);

  Connection& connection_;
  const SyncOptions& options_;
  std::map<std::string, std::optional<Connection>> configured_databases_;  // By connection string.
  std::map<std::string, Database> discovered_databases_;                   // By name.
  // Only one discovered database at a time, or each pair of sources would use a connection.
  std::optional<Session> session_;
  std::optional<std::string> slot_summary_;  // At the last discovery.
};

}  // namespace spantree::postgres
