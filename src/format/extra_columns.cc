#include "format/extra_columns.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <cctype>
#include <map>
#include <ranges>

#include "format/fields.h"
#include "graph/check.h"

namespace spantree {
namespace {

using Kind = ExtraColumns::Kind;

// COST stands for a title of the cost. tests/integration/test_extra_columns.py keeps this table
// equal to those of docs/files.md and of the Python package.
constexpr auto kTitlesByKind = std::to_array<std::pair<Kind, std::string_view>>({
    {Kind::kChange,
     "change change_type op op_code op_type operation operation_type action action_type event "
     "event_type cmd command diff"},
    {Kind::kStatus, "status"},
    {Kind::kDeleted,
     "delete deleted deleted_at deleted_on to_delete fivetran_deleted remove removed removed_at "
     "disabled inactive"},
    {Kind::kActive, "active enabled in_service aktiv actif"},
    {Kind::kUnit,
     "unit uom unit_of_measure COST_unit COST_units currency currency_code COST_currency ccy curr "
     "währung devise moneda einheit"},
    {Kind::kUnitOrCount, "units unit_name unit_code"},
    {Kind::kReverseCost, "reverse_COST rev_COST r_COST COST_reverse"},
});

constexpr std::string_view kAbsentLinkDefect =
    "which may mark an absent link, but the link would be stored; remove the row, or give it the "
    "op delete";

// All titles are normalized.
Kind ClassifyTitle(std::string_view title,
                   const std::map<std::string, Kind, std::less<>>& kinds_by_title) {
  std::string_view stem = title;
  if (stem.starts_with("is")) stem.remove_prefix(2);
  if (stem.ends_with("flag")) stem.remove_suffix(4);
  if (const auto entry = kinds_by_title.find(stem); entry != kinds_by_title.end())
    return entry->second;
  // Only the check for an unquoted decimal comma uses kText.
  for (const char* word : {"note", "comment", "remark", "descr", "bemerk", "beschreib", "kommentar",
                           "notiz", "remarque", "coment", "observac", "opmerk"}) {
    if (title.find(word) != title.npos) return Kind::kText;
  }
  return title.empty() ? Kind::kText : Kind::kOther;
}

// The words are those of English and of localized spreadsheets. A number or a date is true unless
// it is zero, as in MySQL's 0000-00-00.
std::optional<bool> ParseFlag(std::string_view value) {
  if (IsAnyWord(value, {"f", "false", "n", "no", "off", "falsch", "faux", "falso", "onwaar", "nein",
                        "non", "nee"})) {
    return false;
  }
  if (IsAnyWord(value, {"t",    "true",      "y",          "yes",  "on",     "x",     "wahr",
                        "vrai", "verdadero", "verdadeiro", "vero", "waar",   "j",     "ja",
                        "oui",  "si",        "s\u00ed",    "sim",  "\u2713", "\u2714"})) {
    return true;
  }
  if (value.empty() || !(IsDecimalDigit(value[0]) || IsNumber(value))) return std::nullopt;
  return value.substr(0, value.find_first_of("eE")).find_first_of("123456789") != value.npos;
}

// Punctuation alone may be a check mark, and -1 is true.
bool IsMissingFlag(std::string_view value) {
  const auto is_letter = [](unsigned char byte) { return std::isalpha(byte) != 0; };
  return value.empty() || (std::ranges::any_of(value, is_letter) && IsMissingValueMarker(value));
}

bool DeniesDeletion(std::string_view value) {
  if (const std::optional<bool> flag = ParseFlag(value)) return !*flag;
  return value.find_first_not_of("-.") == value.npos || IsMissingFlag(value) ||
         IsAnyWord(value, {"active", "enabled"});
}

bool ConfirmsPresence(std::string_view value) {
  return ParseFlag(value).value_or(IsAnyWord(value, {"active", "enabled", "aktiv", "actif"}));
}

bool NamesOtherOperationThanPut(std::string_view value, Kind kind) {
  return IsAnyWord(value, {"delete", "deleted", "deletion", "remove", "removed", "reprice"}) ||
         (kind == Kind::kChange && IsAnyWord(value, {"d", "del", "drop", "rm", "-", "left"})) ||
         (kind == Kind::kStatus && IsAnyWord(value, {"del"}));
}

// True for digits with an optional fraction.
bool IsPlainNumber(std::string_view text) {
  const auto end = std::ranges::find_if_not(text, [](char byte) { return IsDecimalDigit(byte); });
  return end != text.begin() &&
         (end == text.end() || (*end == '.' && HasOnlyDigits({end + 1, text.end()})));
}

}  // namespace

// Quotes and spaces would separate the two views by more than the comma.
std::string_view JoinSplitCost(const CsvHeader& header, CsvRecord record,
                               CsvNumberFormat& number_format) {
  const std::string_view cost = header.GetValue(record, kCostField);
  const std::string_view next_value = header.GetValue(record.subspan(1), kCostField);
  if (cost.empty() || cost.end() + 1 != next_value.begin() || *cost.end() != ',' ||
      cost.find('.') != cost.npos || !IsPlainNumber(next_value)) {
    return {};
  }
  const bool may_group_thousands = next_value.substr(0, next_value.find('.')).size() == 3;
  if (!may_group_thousands && number_format.DetectDecimalPoint()) return {};
  return {cost.begin(), next_value.end()};
}

ExtraColumns::ExtraColumns(const CsvHeader& header, CsvNumberFormat& number_format)
    : header_(header), number_format_(number_format) {
  const std::string cost_title =
      header.HasField(kCostField)
          ? NormalizeTitle(header.GetTitle(header.GetColumnIndex(kCostField)))
          : "cost";
  std::vector<std::string> extra_titles;
  for (size_t index = 0; index < header.column_count(); ++index) {
    if (header.IsFieldColumn(index)) continue;
    columns_.push_back({index});
    extra_titles.push_back(NormalizeTitle(header.GetTitle(index)));
  }
  if (columns_.empty()) return;
  // Other columns may refer to the cost by a generic word, unless that is a title too.
  std::vector<std::string> cost_titles = {cost_title};
  for (const char* title : {"cost", "weight", "price"}) {
    if (std::ranges::count(extra_titles, title) == 0) cost_titles.emplace_back(title);
  }
  std::map<std::string, Kind, std::less<>> kinds_by_title;
  for (const auto& [kind, titles] : kTitlesByKind) {
    for (const auto range : std::views::split(titles, ' ')) {
      std::string title(range.begin(), range.end());
      std::erase(title, '_');
      for (const std::string& replacement : cost_titles)
        kinds_by_title.try_emplace(boost::replace_first_copy(title, "COST", replacement), kind);
    }
  }
  // With --columns cost=reverse_cost, the column cost holds the other direction.
  if (cost_title == "reversecost") kinds_by_title["cost"] = Kind::kReverseCost;
  for (size_t index = 0; index < columns_.size(); ++index)
    columns_[index].kind = ClassifyTitle(extra_titles[index], kinds_by_title);
}

void ExtraColumns::CheckRow(CsvRecord record, const Update& update) {
  for (Column& column : columns_) {
    if (column.index >= record.size()) break;  // Only the header ends with a delimiter.
    // A reprice need not repeat the attributes of its link.
    if (column.kind == Kind::kActive && update.operation == Operation::kReprice &&
        IsMissingFlag(record[column.index])) {
      continue;
    }
    const std::optional<std::string> defect = FindDefect(column, record, update.link.cost);
    if (!defect) continue;
    throw InputError(
        fmt::format("column {} ({}) has {}, {}, or pass --ignore-extra-columns (HTTP: "
                    "ignore_extra_columns=true)",
                    column.index + 1, QuoteValue(header_.GetTitle(column.index)),
                    QuoteValue(record[column.index]), *defect));
  }
}

std::optional<std::string> ExtraColumns::FindDefect(Column& column, CsvRecord record, Cost cost) {
  const std::string_view value = record[column.index];
  // Most rows repeat the flag or the unit, and only a number can be the second half of a cost.
  if (!value.empty() && value == column.first_value && !IsDecimalDigit(value[0]))
    return std::nullopt;
  if (column.kind == Kind::kReverseCost) return FindDirectedCost(value, cost);
  if (column.kind == Kind::kActive) {
    if (std::optional<std::string> defect = FindInactiveLink(column, value)) return defect;
  }
  if (value.empty()) return std::nullopt;
  if (!header_.HasField(kOpField) && NamesOtherOperationThanPut(value, column.kind)) {
    return "but the header has no column op, so the row would be stored as a put; name a column "
           "of put, delete and reprice with --columns 'op=TITLE'";
  }
  if (column.kind == Kind::kDeleted && !DeniesDeletion(value))
    return std::string(kAbsentLinkDefect);
  if ((column.kind == Kind::kUnit || (column.kind == Kind::kUnitOrCount && !IsNumber(value))) &&
      value != column.first_value && !IsMissingFlag(value) && value != "-") {
    if (column.first_value.empty()) column.first_value = value;
    if (!boost::iequals(value, column.first_value)) {
      return fmt::format("but an earlier row has {}; convert all costs to one unit",
                         QuoteValue(column.first_value));
    }
  }
  return FindSplitCost(column, record);
}

// A missing value means nothing in an unused column, but "no" beside a mark such as "x".
std::optional<std::string> ExtraColumns::FindInactiveLink(Column& column, std::string_view value) {
  if (ConfirmsPresence(value)) {
    if (column.first_value.empty()) column.first_value = value;
  } else if (IsMissingFlag(value)) {
    column.has_empty_value = true;
  } else {
    return std::string(kAbsentLinkDefect);
  }
  if (!column.has_empty_value || column.first_value.empty()) return std::nullopt;
  return fmt::format(
      "but a missing value beside {} may mark an absent link, which would be stored; fill in the "
      "missing values or remove their rows",
      QuoteValue(column.first_value));
}

// In pgRouting's edge tables, a negative cost marks an absent direction, and an undirected link
// costs the minimum of the directions that exist.
std::optional<std::string> ExtraColumns::FindDirectedCost(std::string_view reverse_cost,
                                                          Cost cost) {
  constexpr std::string_view kRemedy =
      "a link has one cost, so write the lowest one that is not negative in the cost column";
  if (cost < Cost()) {
    return fmt::format("so the negative cost {} marks an absent direction; {}", cost.ToString(),
                       kRemedy);
  }
  if (reverse_cost.empty() || !IsDecimalDigit(reverse_cost.back())) return std::nullopt;
  try {
    const Cost other_cost = Cost::Parse(RoundCost(number_format_.NormalizeCost(reverse_cost)));
    if (other_cost < Cost() || other_cost >= cost) return std::nullopt;
  } catch (const InputError& error) {
    return fmt::format("which cannot be compared with the cost: {}; correct it", error.what());
  }
  return fmt::format("which is less than the cost {}; {}", cost.ToString(), kRemedy);
}

// A row with an unquoted decimal comma has the right field count if it omits its last field. Its
// only sign is a number in a column that holds text, according to its title or its other values.
std::optional<std::string> ExtraColumns::FindSplitCost(const Column& column, CsvRecord record) {
  const size_t cost_index = header_.GetColumnIndex(kCostField);
  const bool is_text = column.kind == Kind::kText || column.kind == Kind::kUnit;
  if (column.index < cost_index || (!is_text && column.index != cost_index + 1))
    return std::nullopt;
  const std::string_view value = record[column.index];
  if (!IsDecimalDigit(value[0])) {
    has_text_after_cost_ = has_text_after_cost_ ||
                           (!is_text && std::isalpha(static_cast<unsigned char>(value[0])) != 0 &&
                            !IsMissingValueMarker(value));
  } else if (is_text || first_split_cost_.empty()) {
    if (!IsPlainNumber(value)) return std::nullopt;
    const std::string_view split_cost = JoinSplitCost(header_, record, number_format_);
    if (split_cost.empty()) return std::nullopt;
    first_split_cost_ = split_cost;
    has_text_after_cost_ |= is_text;
  }
  if (first_split_cost_.empty() || !has_text_after_cost_) return std::nullopt;
  return fmt::format(
      "but a number in a column of text suggests that {} is one cost with an unquoted decimal "
      "comma or thousands separator; quote such costs",
      QuoteValue(first_split_cost_));
}

}  // namespace spantree
