// The user's table of links, as the system catalogs describe it.
#pragma once

#include <map>

#include "graph/check.h"
#include "postgres/connection.h"
#include "postgres/row_change.h"

namespace spantree::postgres {

struct SourceTable {
  std::string name;  // Quoted, with its schema.
  RowFormat format;
  bool has_unique_key = false;  // No two rows have one link key, even within a transaction.
  // The quoted names of the tables and partitions that store its rows.
  std::map<RelationId, std::string> relation_names;

  friend bool operator==(const SourceTable&, const SourceTable&) = default;
};

// The replica identity does not include the link key.
class ReplicaIdentityError : public InputError {
 public:
  using InputError::InputError;
};

// The schemas of the role's own search_path, as the text of an array.
std::string ReadUserSchemas(Connection& connection);
// Returns `options.table` with its schema, which the functions below require. Throws InputError.
std::string ResolveTableName(Connection& connection, const SyncOptions& options);
// Throws InputError if the role cannot publish or read the table.
void ValidateTablePrivileges(Connection& connection, const SourceTable& table);

// Throws InputError if the table cannot be replicated.
SourceTable DescribeTable(Connection& connection, const SyncOptions& options);

// False after the table has been dropped or replaced, until the next copy.
bool IsTablePublished(Connection& connection, const SyncOptions& options);

// Changes with every statement that can alter the links without a replication message, or suppress
// such messages: a change of one of the four columns, of the key's unique index, of the set of
// partitions or of the publication, and a replacement of the table.
std::string ReadSchemaFingerprint(Connection& connection, const SyncOptions& options);

// Changes with every statement that rewrites the table. An earlier snapshot may then see no rows.
std::string ReadStorageFingerprint(Connection& connection, const SourceTable& table);

// Passes the rows of the connection's open transaction to `consume`, as inserts whose keys have the
// database's encoding. After `max_row_count` rows it closes the connection.
void ReadAllRows(Connection& connection, const SourceTable& table,
                 const std::function<void(ChangeBatch)>& consume,
                 uint64_t max_row_count = UINT64_MAX);

}  // namespace spantree::postgres
