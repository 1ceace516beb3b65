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
using TreeLinkChanges = boost::unordered_flat_map<uint64_t, std::optional<Link>>;

class TreeTable {
 public:
  // Changes nothing. Throws InputError if a table exists that this source has not created.
  TreeTable(Connection& connection, const SyncOptions& options);

  // Creates the tables, or adapts them to the key types. Returns the stored version, unless the
  // links have to be replaced. The connection must hold SyncLock::kTreeTable from now on.
  std::optional<TreeVersion> Open(const RowFormat& format);

  // Replaces all links, in one transaction.
  void BeginReplacement();
  void AddReplacementLinks(std::span<const Link> links);
  void CommitReplacement(const TreeVersion& version);

  void ApplyChanges(const TreeLinkChanges& changes, const TreeVersion& version);

 private:
  void ValidateOwner();
  // `query` returns three ids and a cost.
  std::string FormatInsert(std::string_view query) const;
  void CommitVersion(const TreeVersion& version);

  Connection& connection_;
  const SyncOptions& options_;
  // Quoted, with their schema.
  std::string name_;
  std::string version_table_;
  RowFormat format_;
  uint64_t link_count_ = 0;
};

}  // namespace spantree::postgres
