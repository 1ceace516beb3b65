// Converts row changes to updates, with a table in PostgreSQL that has what replication omits:
// which links a TRUNCATE removes, and the sites that an update leaves out. Deleted links stay in
// it with relation 0, so that a new copy can remove them from a service that has lost writes.
//
// The statements of the stream join the connection's transaction, which Outbox commits. Those of a
// copy commit at once, and write only the rows that differ, so a repeated copy writes little log.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "postgres/outbox.h"
#include "postgres/source_table.h"

namespace spantree::postgres {

// Contains every link that the source has put, unless the database has lost transactions.
IdRange ReadRegisteredIdRange(Connection& connection, const std::string& schema);

class LinkRegistry {
 public:
  // `copy_number` is the state's. A copy gives its new rows the next one, so rows with a higher
  // number have never been sent, and their ids may belong to another writer.
  LinkRegistry(Connection& connection, const std::string& schema, const SourceTable& table,
               uint64_t copy_number, Outbox& outbox)
      : connection_(connection),
        schema_(schema),
        registry_table_(schema + ".links"),
        table_(table),
        copy_number_(copy_number),
        outbox_(outbox) {}

  // The keys must have their ids.
  void ApplyChanges(std::span<const RowChange> changes);
  // Throws as RejectRow does if two rows have one key. Only an open transaction may have such rows.
  void EndTransaction();

  // Records the rows of a copy, and adds no updates.
  void RecordRows(std::span<const RowChange> rows);
  void BeginCopy();
  void CopyRows(std::span<const RowChange> rows);
  // Removes the rows of abandoned copies that CopyRows has not seen. FinishCopy also does that.
  void RemoveUnsentRows();
  // Deletes the links that CopyRows has not seen, or throws as EndTransaction does. The connection
  // must have an open transaction.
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

  Row MakeRow(const RowChange& change, const Row& old_row) const;
  void RejectDuplicateKeys() const;
  void RejectDuplicateCopiedKeys();
  void ApplyRowChanges(std::span<const RowChange> changes);
  void TruncateRelations(std::span<const RelationId> relations);
  void LoadRows(SqlArray ids);
  void ApplyRowChange(const RowChange& change);
  void InsertRow(NewRow new_row, uint64_t identity);
  Row RemoveRow(uint64_t id, uint64_t identity);
  bool HasDuplicateRow(uint64_t id) const;
  void StoreRows(bool is_copy = false);
  std::string FormatUncopiedCondition() const;
  // `query` returns each id, and whether it may have been sent.
  void DeleteLinks(std::string_view query);

  Connection& connection_;
  std::string schema_;
  std::string registry_table_;
  const SourceTable& table_;
  uint64_t copy_number_;
  Outbox& outbox_;
  boost::unordered_flat_map<uint64_t, Row, ClientIdHash>
      rows_;  // Those that the current changes affect.
  // Rows whose key belongs to another row, by link id and RowChange::new_identity. One of them
  // becomes the link when that row is removed.
  std::multimap<std::pair<uint64_t, uint64_t>, NewRow> duplicate_rows_;
  // The open transaction's rows with an invalid key and a toastable site, by their identity.
  std::multimap<uint64_t, Row> keyless_rows_;
  // The last RowChange::identity_layout of each relation.
  std::map<RelationId, uint64_t> identity_layouts_;
};

}  // namespace spantree::postgres
