#include "postgres/row_change.h"

#include "format/fields.h"
#include "graph/check.h"

namespace spantree::postgres {
namespace {

using Kind = ColumnValue::Kind;

[[noreturn]] void ThrowRowError(const RowFormat& format, std::string_view quoted_key,
                                std::string_view reason) {
  throw InputError(
      fmt::format("the row with {} = {} is not a valid link: {}. Nothing of its transaction is "
                  "stored; correct the row, then run this command once with --recopy",
                  format.columns[kLinkKey], quoted_key, reason));
}

std::string_view GetText(const RowFormat& format, const RowValues& row, LinkField field) {
  if (row[field].kind == Kind::kText) return row[field].text;
  throw InputError(fmt::format("{} is {}", format.columns[field],
                               row[field].kind == Kind::kNull ? "NULL" : "too long"));
}

RowKey ParseKey(const RowFormat& format, const RowValues& row, LinkField field) {
  std::string_view text = GetText(format, row, field);
  const KeyType type = format.key_types[field];
  if (type == KeyType::kPaddedText) text = text.substr(0, text.find_last_not_of(' ') + 1);
  if (IsMapped(type)) return {.text = std::string(text)};
  if (type == KeyType::kNumeric && text.find('.') == text.find_last_not_of('0')) {
    text = text.substr(0, text.find('.'));
  }
  return {.id = ParseUnsigned(format.columns[field], text)};
}

// For a row that need not be a link. If its key is invalid, it has never been stored.
std::optional<RowKey> TryParseKey(const RowFormat& format, const RowValues& row,
                                  LinkField field) try {
  if (row[field].kind != Kind::kText) return std::nullopt;
  return ParseKey(format, row, field);
} catch (const InputError&) {
  return std::nullopt;
}

void ParseNewRow(const RowFormat& format, const RowValues& row, RowChange& change) try {
  if (row[kCost].kind != Kind::kNull) change.cost = Cost::Parse(GetText(format, row, kCost));
  const auto parse_key = [&](LinkField field) {
    return change.cost ? ParseKey(format, row, field) : TryParseKey(format, row, field);
  };
  change.new_key = parse_key(kLinkKey);
  for (const LinkField field : {kSiteAKey, kSiteBKey}) {
    RowChange::Site& site = change.sites[field - kSiteAKey];
    site.is_unchanged = row[field].kind == Kind::kUnchanged;
    if (!site.is_unchanged) site.key = parse_key(field);
  }
} catch (const InputError& error) {
  const ColumnValue& key = row[kLinkKey];
  ThrowRowError(format, key.kind == Kind::kNull ? "NULL" : QuoteValue(key.text), error.what());
}

}  // namespace

void ChangeBatch::AddChange(RowChange change) {
  for (const auto* key :
       {&change.old_key, &change.new_key, &change.sites[0].key, &change.sites[1].key}) {
    if (*key) key_bytes += (*key)->text.size();
  }
  changes.push_back(std::move(change));
}

RowChange ParseRowChange(const RowFormat& format, RelationId relation,
                         const std::optional<RowValues>& old_row,
                         std::optional<RowValues> new_row) {
  RowChange change{.relation = relation};
  if (old_row) change.old_key = TryParseKey(format, *old_row, kLinkKey);
  change.is_old_key_invalid = old_row && !change.old_key;
  if (!new_row) return change;
  for (size_t field = 0; old_row && field < kLinkFieldCount; ++field) {
    if ((*new_row)[field].kind == Kind::kUnchanged && (*old_row)[field].kind == Kind::kText) {
      (*new_row)[field] = (*old_row)[field];
    }
  }
  ParseNewRow(format, *new_row, change);
  change.is_new_key_invalid = !change.new_key;
  change.keeps_key = change.old_key == change.new_key;
  if (change.keeps_key) change.old_key.reset();
  return change;
}

void RejectRow(const RowFormat& format, const RowKey& key, std::string_view reason) {
  const bool is_mapped = IsMapped(format.key_types[kLinkKey]);
  ThrowRowError(format, QuoteValue(is_mapped ? key.text : std::to_string(key.id)), reason);
}

}  // namespace spantree::postgres
