#include "postgres/link_registry.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

namespace spantree::postgres {
namespace {

// Bounds the memory of a duplicate row, whose key only appears in an error message.
constexpr size_t kMaxReportedKeyBytes = 128;

}  // namespace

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
  DeleteLinks(fmt::format("relation IN ({})", fmt::join(relations, ",")));
  SqlArray ids;
  for (const NewRow& duplicate : std::views::values(duplicate_rows_)) ids.AddId(duplicate.key.id);
  LoadRows(std::move(ids));
  for (auto& [identity, duplicate] : std::exchange(duplicate_rows_, {})) {
    if (std::ranges::count(relations, duplicate.row.relation) > 0) continue;
    InsertRow(std::move(duplicate), identity.second);
  }
  StoreRows();
}

void LinkRegistry::RejectDuplicateKeys() const {
  if (duplicate_rows_.empty()) return;
  RejectRow(table_.format, duplicate_rows_.begin()->second.key, "another row has the same key");
}

void LinkRegistry::FinishCopy() {
  RejectDuplicateKeys();
  DeleteLinks(fmt::format("copy_number <> {}", copy_number_));
}

void LinkRegistry::ApplyRowChanges(std::span<const RowChange> changes) {
  SqlArray ids;
  for (const RowChange& change : changes) {
    if (!change.new_key) continue;
    const bool omits_site = std::ranges::any_of(change.sites, &RowChange::Site::is_unchanged);
    if (omits_site && change.old_key) ids.AddId(change.old_key->id);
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
                                      "WHERE id = ANY ($1::bigint[]) AND copy_number = {}",
                                      registry_table_, copy_number_),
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
      if (duplicate.row.relation == change.relation) RejectDuplicateKeys();
    }
  }
  Row old_row;
  if (change.old_key) old_row = RemoveRow(change.old_key->id, change.old_identity);
  if (!change.new_key) return;
  const RowKey& key = *change.new_key;
  const RowFormat& format = table_.format;
  const bool is_insertion = !change.keeps_key || HasDuplicateRow(key.id);
  if (change.keeps_key && rows_.contains(key.id)) {
    old_row = is_insertion ? RemoveRow(key.id, change.old_identity) : rows_[key.id];
  }

  Row row{change.relation};
  bool is_row_modified = false;
  std::array<SiteId, 2> sites;
  for (const int side : {0, 1}) {
    const RowChange::Site& site = change.sites[side];
    std::optional<uint64_t> id = site.is_unchanged ? old_row.site_ids[side] : std::nullopt;
    if (site.key) id = site.key->id;
    if (!id && change.cost) {
      RejectRow(format, key, format.columns[kSiteAKey + side] + " has no valid earlier value");
    }
    sites[side] = SiteId(id.value_or(0));
    if (IsToastable(format.key_types[kSiteAKey + side])) {
      row.site_ids[side] = id;
      is_row_modified = true;
    }
  }
  const LinkId id(key.id);
  const Update update = change.cost ? Update::MakePut({id, sites[0], sites[1], *change.cost})
                                    : Update::MakeDelete(id);
  if (is_insertion) return InsertRow({key, row, update}, change.new_identity);
  if (is_row_modified) rows_[key.id] = row;
  outbox_.AddUpdate(update);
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

void LinkRegistry::StoreRows() {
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
      WHEN MATCHED AND ROW(stored.*) IS DISTINCT FROM ROW(batch.*) THEN UPDATE
        SET relation = batch.relation, copy_number = batch.copy_number,
            site_a = batch.site_a, site_b = batch.site_b)",
                  registry_table_, copy_number_),
      {columns[0].Finish(), columns[1].Finish(), columns[2].Finish(), columns[3].Finish()});
}

void LinkRegistry::DeleteLinks(std::string_view condition) {
  connection_.Execute(fmt::format("DECLARE deleted NO SCROLL CURSOR FOR SELECT id FROM {} WHERE {}",
                                  registry_table_, condition));
  for (;;) {
    const SqlRows rows = connection_.Execute("FETCH 50000 FROM deleted");
    if (rows.GetRowCount() == 0) break;
    for (int row = 0; row < rows.GetRowCount(); ++row) {
      outbox_.AddUpdate(Update::MakeDelete(LinkId(rows.GetInteger(row, 0))));
    }
  }
  connection_.Execute(
      fmt::format("CLOSE deleted; UPDATE {} SET relation = 0 WHERE relation <> 0 AND {}",
                  registry_table_, condition));
}

}  // namespace spantree::postgres
