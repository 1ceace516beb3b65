#pragma once

#include <array>
#include <string>
#include <vector>

#include "client/client_options.h"
#include "graph/update.h"

namespace spantree::postgres {

enum LinkField : uint8_t { kLinkKey, kSiteAKey, kSiteBKey, kCost, kLinkFieldCount };
// Indexed by LinkField.
using ColumnNames = std::array<std::string, kLinkFieldCount>;

// The flags of `spantree sync postgres`; see docs/postgres.md.
struct SyncOptions {
  ClientOptions client;
  std::string database;                     // May contain a password, so no message includes it.
  std::vector<std::string> peer_databases;  // As `database`.
  std::string table;
  ColumnNames columns = {"link_id", "site_a", "site_b", "cost"};
  std::string tree_table;
  std::string source = "postgres";  // Has only characters that need no quotes in SQL.
  size_t max_request_update_count = kMaxUpdatesPerRequest;
  bool forces_copy = false;

  // Of the connector's schema, its publication and its replication slot.
  std::string GetObjectName() const { return "spantree_" + source; }
};

}  // namespace spantree::postgres
