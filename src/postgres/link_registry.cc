#include "postgres/link_registry.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

namespace spantree::postgres {
namespace {

// Bounds the memory of a duplicate row, whose key only appears in an error message.
constexpr size_t kMaxReportedKeyBytes = 128;
constexpr std::string_view kDuplicateKey = "another row has the same key";

// `row_site_ids` has the sites that `change` omits.
Update MakeUpdate(const RowChange& change,
                  const std::array<std::optional<uint64_t>, 2>& row_site_ids) {
  const LinkId id(change.new_key->id);
  if (!change.cost) return Update::MakeDelete(id);
  const auto get_site = [&](int side) {
    if (const std::optional<RowKey>& key = change.sites[side].key) return SiteId(key->id);
    if (row_site_ids[side]) return SiteId(*row_site_ids[side]);
    throw CopyRequiredError("an update omits the site of a row that had no valid key before");
  };
  return Update::MakePut({id, get_site(0), get_site(1), *change.cost});
}

}  // namespace

IdRange ReadRegisteredIdRange(Connection& connection, const std::string& schema) {
  const SqlRows rows =
      connection.Execute(fmt::format("SELECT min(id), max(id) FROM {}.links", schema));
  if (rows.IsNull(0, 0)) return {};
  return {static_cast<int64_t>(rows.GetInteger(0, 0)), static_cast<int64_t>(rows.GetInteger(0, 1))};
}

void LinkRegistry::ApplyChanges(std::span<const RowChange> changes) {
  for (auto next = changes.begin(); next != changes.end();) {
    const auto first = next;
    next = std::ranges::find_if(first, changes.end(), &RowChange::is_truncate);
    ApplyRowChanges({first, next});
    std::vector<RelationId> relations;
    for (; next != changes.end() && next->is_truncate; ++next) relations.push_back(next->relation);
    if (!relations.empty()) TruncateRelations(relations);
  }
}

void LinkRegistry::TruncateRelations(std::span<const RelationId> relations) {
  DeleteLinks(fmt::format("SELECT id, true FROM {} WHERE relation IN ({})", registry_table_,
                          fmt::join(relations, ",")));
  std::erase_if(keyless_rows_, [&](const auto& entry) {
    return std::ranges::count(relations, entry.second.relation) > 0;
  });
  SqlArray ids;
  for (const NewRow& duplicate : std::views::values(duplicate_rows_)) ids.AddId(duplicate.key.id);
  LoadRows(std::move(ids));
  for (auto& [identity, duplicate] : std::exchange(duplicate_rows_, {})) {
    if (std::ranges::count(relations, duplicate.row.relation) > 0) continue;
    InsertRow(std::move(duplicate), identity.second);
  }
  StoreRows();
}

void LinkRegistry::EndTransaction() {
  RejectDuplicateKeys();
  keyless_rows_.clear();
}

void LinkRegistry::RejectDuplicateKeys() const {
  if (duplicate_rows_.empty()) return;
  RejectRow(table_.format, duplicate_rows_.begin()->second.key, kDuplicateKey);
}

void LinkRegistry::RecordRows(std::span<const RowChange> rows) {
  for (const RowChange& row : rows) {
    if (row.new_key) rows_[row.new_key->id] = MakeRow(row, {});
  }
  StoreRows(/*is_copy=*/true);
}

void LinkRegistry::BeginCopy() { ClearTable(connection_, schema_ + ".copied_ids"); }

void LinkRegistry::CopyRows(std::span<const RowChange> rows) {
  RecordRows(rows);
  SqlArray ids;
  for (const RowChange& row : rows) {
    if (!row.new_key) continue;
    ids.AddId(row.new_key->id);
    outbox_.AddUpdate(MakeUpdate(row, {}));
  }
  if (ids.IsEmpty()) return;
  connection_.Execute(fmt::format("INSERT INTO {}.copied_ids VALUES ($1)", schema_),
                      {ids.Finish()});
}

std::string LinkRegistry::FormatUncopiedCondition() const {
  return fmt::format(
      "NOT EXISTS (SELECT FROM (SELECT unnest(ids) FROM {}.copied_ids) AS copied(id) "
      "WHERE copied.id = links.id)",
      schema_);
}

void LinkRegistry::RemoveUnsentRows() {
  connection_.Execute(fmt::format("{}; DELETE FROM {} WHERE copy_number > {} AND {}",
                                  kEnableHashJoins, registry_table_, copy_number_,
                                  FormatUncopiedCondition()));
}

// Links that were deleted earlier are deleted again, since the service may have lost that update.
void LinkRegistry::FinishCopy() {
  connection_.Execute(kEnableHashJoins);
  if (!table_.has_unique_key) RejectDuplicateCopiedKeys();
  DeleteLinks(fmt::format("SELECT id, copy_number <= {} FROM {} WHERE {}", copy_number_,
                          registry_table_, FormatUncopiedCondition()));
  ++copy_number_;
  connection_.Execute(fmt::format("DELETE FROM {}.copied_ids", schema_));
}

void LinkRegistry::RejectDuplicateCopiedKeys() {
  const SqlRows rows = connection_.Execute(fmt::format(R"(
      SELECT id, (SELECT key FROM {0}.link_keys WHERE link_keys.id = duplicate.id) FROM (
        SELECT id FROM (SELECT unnest(ids) FROM {0}.copied_ids) AS copied(id)
        GROUP BY id HAVING count(*) > 1 LIMIT 1) AS duplicate)",
                                                       schema_));
  if (rows.GetRowCount() == 0) return;
  RejectRow(table_.format, {rows.GetInteger(0, 0), std::string(rows.GetText(0, 1))}, kDuplicateKey);
}

void LinkRegistry::ApplyRowChanges(std::span<const RowChange> changes) {
  SqlArray ids;
  for (const RowChange& change : changes) {
    const bool omits_site = std::ranges::any_of(change.sites, &RowChange::Site::is_unchanged);
    if (omits_site && change.old_key) ids.AddId(change.old_key->id);
    if (!change.new_key) continue;
    const uint64_t id = change.new_key->id;
    if (change.keeps_key ? omits_site || HasDuplicateRow(id) : !table_.has_unique_key)
      ids.AddId(id);
  }
  LoadRows(std::move(ids));
  for (const RowChange& change : changes) ApplyRowChange(change);
  StoreRows();
}

void LinkRegistry::LoadRows(SqlArray ids) {
  if (ids.IsEmpty()) return;
  const SqlRows rows =
      connection_.Execute(fmt::format("SELECT site_a, site_b, id, relation FROM {} "
                                      "WHERE id = ANY ($1::bigint[])",
                                      registry_table_),
                          {ids.Finish()});
  for (int index = 0; index < rows.GetRowCount(); ++index) {
    Row& row = rows_[rows.GetInteger(index, 2)];
    row.relation = rows.GetInteger(index, 3);
    for (const int side : {0, 1}) {
      if (!rows.IsNull(index, side)) row.site_ids[side] = rows.GetInteger(index, side);
    }
  }
}

void LinkRegistry::ApplyRowChange(const RowChange& change) {
  // After ALTER TABLE, the identities of earlier duplicate rows would not match.
  const uint64_t layout = change.identity_layout;
  if (std::exchange(identity_layouts_[change.relation], layout) != layout) {
    for (const NewRow& duplicate : std::views::values(duplicate_rows_)) {
      if (duplicate.row.relation != change.relation) continue;
      throw CopyRequiredError("the replica identity has changed while two rows had one key");
    }
  }
  Row old_row;
  if (change.old_key) old_row = RemoveRow(change.old_key->id, change.old_identity);
  if (change.is_old_key_invalid) {
    if (const auto entry = keyless_rows_.extract(change.old_identity)) old_row = entry.mapped();
  }
  const bool has_toastable_site = IsToastable(table_.format.key_types[kSiteAKey]) ||
                                  IsToastable(table_.format.key_types[kSiteBKey]);
  if (change.is_new_key_invalid && has_toastable_site &&
      keyless_rows_.size() < kMaxUnresolvedRowCount) {
    keyless_rows_.emplace(change.new_identity, MakeRow(change, old_row));
  }
  if (!change.new_key) return;
  const RowKey& key = *change.new_key;
  const bool is_insertion = !change.keeps_key || HasDuplicateRow(key.id);
  if (change.keeps_key && rows_.contains(key.id)) {
    old_row = is_insertion ? RemoveRow(key.id, change.old_identity) : rows_[key.id];
  }

  const Row row = MakeRow(change, old_row);
  const Update update = MakeUpdate(change, row.site_ids);
  if (is_insertion) return InsertRow({key, row, update}, change.new_identity);
  if (has_toastable_site) rows_[key.id] = row;
  outbox_.AddUpdate(update);
}

LinkRegistry::Row LinkRegistry::MakeRow(const RowChange& change, const Row& old_row) const {
  Row row{change.relation};
  for (const int side : {0, 1}) {
    if (!IsToastable(table_.format.key_types[kSiteAKey + side])) continue;
    const RowChange::Site& site = change.sites[side];
    if (site.is_unchanged) row.site_ids[side] = old_row.site_ids[side];
    if (site.key) row.site_ids[side] = site.key->id;
  }
  return row;
}

void LinkRegistry::InsertRow(NewRow new_row, uint64_t identity) {
  const uint64_t id = new_row.key.id;
  if (Row& row = rows_[id]; row.relation == 0) {
    row = new_row.row;
    return outbox_.AddUpdate(new_row.update);
  }
  if (duplicate_rows_.size() == kMaxUnresolvedRowCount) RejectDuplicateKeys();
  new_row.key.text = new_row.key.text.substr(0, kMaxReportedKeyBytes);
  duplicate_rows_.emplace(std::pair(id, identity), std::move(new_row));
}

LinkRegistry::Row LinkRegistry::RemoveRow(uint64_t id, uint64_t identity) {
  if (const auto duplicate = duplicate_rows_.extract({id, identity})) return duplicate.mapped().row;
  const Row row = std::exchange(rows_[id], {});
  outbox_.AddUpdate(Update::MakeDelete(LinkId(id)));
  if (HasDuplicateRow(id)) {
    const auto successor = duplicate_rows_.extract(duplicate_rows_.lower_bound({id, 0}));
    InsertRow(std::move(successor.mapped()), successor.key().second);
  }
  return row;
}

bool LinkRegistry::HasDuplicateRow(uint64_t id) const {
  const auto entry = duplicate_rows_.lower_bound({id, 0});
  return entry != duplicate_rows_.end() && entry->first.first == id;
}

void LinkRegistry::StoreRows(bool is_copy) {
  if (rows_.empty()) return;
  std::vector<std::pair<uint64_t, Row>> rows(rows_.begin(), rows_.end());
  rows_.clear();
  std::ranges::sort(rows, {}, &std::pair<uint64_t, Row>::first);  // In the order of the index.
  std::array<SqlArray, 4> columns;
  for (const auto& [id, row] : rows) {
    columns[0].AddId(id);
    columns[1].AddId(row.relation);
    columns[2].AddId(row.site_ids[0]);
    columns[3].AddId(row.site_ids[1]);
  }
  connection_.Execute(
      fmt::format(R"(
      MERGE INTO {0} stored
      USING (SELECT unnest($1::bigint[]), unnest($2::oid[]), {1}, unnest($3::bigint[]),
                    unnest($4::bigint[])) AS batch(id, relation, copy_number, site_a, site_b)
      ON stored.id = batch.id
      WHEN NOT MATCHED THEN INSERT VALUES (id, relation, copy_number, site_a, site_b)
      WHEN MATCHED AND (stored.relation, stored.site_a, stored.site_b)
        IS DISTINCT FROM (batch.relation, batch.site_a, batch.site_b) THEN UPDATE
        SET relation = batch.relation, copy_number = {2}.copy_number,
            site_a = batch.site_a, site_b = batch.site_b)",
                  registry_table_, copy_number_ + (is_copy ? 1 : 0), is_copy ? "stored" : "batch"),
      {columns[0].Finish(), columns[1].Finish(), columns[2].Finish(), columns[3].Finish()});
}

void LinkRegistry::DeleteLinks(std::string_view query) {
  connection_.Execute(
      fmt::format("DECLARE deleted NO SCROLL CURSOR FOR {}; {}", query, kDisableHashJoins));
  for (;;) {
    const SqlRows rows = connection_.Execute("FETCH 50000 FROM deleted");
    if (rows.GetRowCount() == 0) break;
    SqlArray sent_ids;
    SqlArray unsent_ids;
    for (int row = 0; row < rows.GetRowCount(); ++row) {
      const LinkId id(rows.GetInteger(row, 0));
      const bool is_sent = rows.GetBool(row, 1);
      (is_sent ? sent_ids : unsent_ids).AddId(id.value);
      if (is_sent) outbox_.AddUpdate(Update::MakeDelete(id));
    }
    connection_.Execute(fmt::format(R"(
        WITH unsent AS (DELETE FROM {0} WHERE id = ANY ($2::bigint[]))
        UPDATE {0} SET relation = 0 WHERE id = ANY ($1::bigint[]) AND relation <> 0)",
                                    registry_table_),
                        {sent_ids.Finish(), unsent_ids.Finish()});
  }
  connection_.Execute("CLOSE deleted");
}

}  // namespace spantree::postgres
