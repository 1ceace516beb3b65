// The table of --tree-table, and the table with its version. Each write changes both atomically.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "postgres/connection.h"
#include "postgres/row_change.h"

namespace spantree::postgres {

struct TreeVersion {
  uint64_t cluster_id = 0;
  Version version;
  TotalCost total_cost;
};

// The new value of each changed link, by id; nullopt if it has left the tree.
using TreeLinkChanges = boost::unordered_flat_map<uint64_t, std::optional<Link>, ClientIdHash>;

class TreeTable {
 public:
  // Changes nothing. Throws InputError if a table exists that this source has not created, or if
  // the role lacks a privilege.
  TreeTable(Connection& connection, const SyncOptions& options);

  // Creates the tables if necessary. Returns the stored version, unless the
  // links have to be replaced. The connection must hold SyncLock::kTreeTable from now on.
  std::optional<TreeVersion> Open(const RowFormat& format);

  // Replaces all links, and adapts the columns to the key types, in one transaction.
  void BeginReplacement();
  void AddReplacementLinks(std::span<const Link> links);
  void CommitReplacement(const TreeVersion& version);

  void ApplyChanges(const TreeLinkChanges& changes, const TreeVersion& version);
  // Another writer's link has NULL for an id without a key, but the source table may get that key
  // later. Each call looks up a bounded number of those links, if there may be new keys.
  void ResolveKeys();

 private:
  void ValidateOwner();
  void ValidatePrivileges(const std::string& schema);
  // {0} and {1} are the tables, {2} to {4} the types of the keys, {5} is the connector's schema,
  // and {6} the condition that a row with the tree table's columns lacks a mapped key.
  std::string FormatSql(std::string_view sql) const;
  // Adds the keys to the ids that `query` returns. The result has the tree table's columns, and
  // `site_a_id` and `site_b_id`.
  std::string FormatKeyQuery(std::string_view query) const;
  // `query` returns three ids and a cost.
  std::string FormatInsert(std::string_view query) const;
  void CommitVersion(const TreeVersion& version);

  Connection& connection_;
  const SyncOptions& options_;
  // Quoted, with their schema.
  std::string name_;
  std::string version_table_;
  RowFormat format_;
  RelationId relation_ = 0;
  bool has_other_types_ = false;
  uint64_t link_count_ = 0;
  // ResolveKeys passes over the table `unresolved_tree_links` once after each change of the outbox.
  std::optional<uint64_t> resolved_chunk_number_;
  std::optional<int64_t> next_unresolved_id_;  // Absent between two passes.
};

}  // namespace spantree::postgres
