// Converts row changes to updates, with a table in PostgreSQL that has what replication omits:
// which links a TRUNCATE removes, and the sites that an update leaves out. Deleted links stay in
// it with relation 0, so that a new copy can remove them from a service that has lost writes.
//
// All statements join the connection's transaction, which Outbox commits.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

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
  // Throws as RejectRow does if two rows have one key. Only an open transaction may have such rows.
  void RejectDuplicateKeys() const;
  // Deletes the links of earlier copies that this one has not inserted.
  void FinishCopy();

 private:
  struct Row {
    RelationId relation = 0;
    std::array<std::optional<uint64_t>, 2> site_ids;  // Only of toastable columns.
  };

  struct NewRow {
    RowKey key;
    Row row;
    Update update;
  };

  void ApplyRowChanges(std::span<const RowChange> changes);
  void TruncateRelations(std::span<const RelationId> relations);
  void LoadRows(SqlArray ids);
  void ApplyRowChange(const RowChange& change);
  void InsertRow(NewRow new_row, uint64_t identity);
  Row RemoveRow(uint64_t id, uint64_t identity);
  bool HasDuplicateRow(uint64_t id) const;
  void StoreRows();
  void DeleteLinks(std::string_view condition);

  Connection& connection_;
  std::string registry_table_;
  const SourceTable& table_;
  uint64_t copy_number_;
  Outbox& outbox_;
  boost::unordered_flat_map<uint64_t, Row> rows_;  // Those that the current changes affect.
  // Rows whose key belongs to another row, by link id and RowChange::new_identity. One of them
  // becomes the link when that row is removed.
  std::multimap<std::pair<uint64_t, uint64_t>, NewRow> duplicate_rows_;
  // The last RowChange::identity_layout of each relation.
  std::map<RelationId, uint64_t> identity_layouts_;
};

}  // namespace spantree::postgres
