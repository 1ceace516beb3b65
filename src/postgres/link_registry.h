// Converts row changes to updates, with a table in PostgreSQL that has what replication omits:
// which links a TRUNCATE removes, and the sites that an update leaves out. Deleted links stay in
// it with relation 0, so that a new copy can remove them from a service that has lost writes.
//
// All statements join the connection's transaction, which Outbox commits.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "postgres/outbox.h"
#include "postgres/source_table.h"

namespace spantree::postgres {

class LinkRegistry {
 public:
  // Rows with another `copy_number` count as deleted.
  LinkRegistry(Connection& connection, const std::string& schema, const SourceTable& table,
               uint64_t copy_number, Outbox& outbox)
      : connection_(connection),
        registry_table_(schema + ".links"),
        table_(table),
        copy_number_(copy_number),
        outbox_(outbox) {}

  // The keys must have their ids.
  void ApplyChanges(std::span<const RowChange> changes);
  // Deletes the links of earlier copies that this one has not inserted.
  void FinishCopy();

 private:
  struct Row {
    RelationId relation = 0;
    std::array<std::optional<uint64_t>, 2> site_ids;  // Only of toastable columns.
  };

  void ApplyRowChanges(std::span<const RowChange> changes);
  void LoadRows(std::span<const RowChange> changes);
  void ApplyRowChange(const RowChange& change);
  void StoreRows();
  void DeleteLinks(std::string_view condition);

  Connection& connection_;
  std::string registry_table_;
  const SourceTable& table_;
  uint64_t copy_number_;
  Outbox& outbox_;
  boost::unordered_flat_map<uint64_t, Row> rows_;  // Those that the current changes affect.
};

}  // namespace spantree::postgres
