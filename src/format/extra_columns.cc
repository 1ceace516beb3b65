#include "format/extra_columns.h"

#include <algorithm>
#include <cctype>

#include "format/fields.h"
#include "graph/check.h"

namespace spantree {
namespace {

bool ContainsAnyWord(std::string_view text, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(words,
                             [&](std::string_view word) { return text.find(word) != text.npos; });
}

bool IsReverseTitle(std::string_view title, std::string_view forward_title) {
  return (title.ends_with(forward_title) &&
          IsAnyWord(title.substr(0, title.size() - forward_title.size()),
                    {"reverse", "rev", "r"})) ||
         (title.starts_with(forward_title) &&
          IsAnyWord(title.substr(forward_title.size()), {"reverse", "rev"}));
}

bool IsFalse(std::string_view value) {
  return IsAnyWord(value, {"0", "0.0", "f", "false", "n", "no", "off"});
}

bool NamesOtherOperationThanPut(std::string_view value) {
  return IsAnyWord(value, {"del", "delete", "deleted", "deletion", "remove", "removed", "reprice"});
}

// True for digits with an optional fraction.
bool IsPlainNumber(std::string_view text) {
  const auto end = std::ranges::find_if_not(text, [](char byte) { return IsDecimalDigit(byte); });
  return end != text.begin() &&
         (end == text.end() || (*end == '.' && HasOnlyDigits({end + 1, text.end()})));
}

}  // namespace

// Quotes and spaces would separate the two views by more than the comma.
std::string_view JoinSplitCost(const CsvHeader& header, CsvRecord record) {
  const std::string_view cost = header.GetValue(record, kCostField);
  const std::string_view next_value = header.GetValue(record.subspan(1), kCostField);
  if (cost.empty() || cost.end() + 1 != next_value.begin() || *cost.end() != ',' ||
      cost.find('.') != cost.npos || !IsPlainNumber(next_value)) {
    return {};
  }
  return {cost.begin(), next_value.end()};
}

ExtraColumns::ExtraColumns(const CsvHeader& header, CsvNumberFormat& number_format)
    : header_(header), number_format_(number_format) {
  const std::string cost_title =
      header.HasField(kCostField)
          ? NormalizeTitle(header.GetTitle(header.GetColumnIndex(kCostField)))
          : "cost";
  for (size_t index = 0; index < header.column_count(); ++index) {
    if (header.IsFieldColumn(index)) continue;
    columns_.push_back({index, ClassifyTitle(NormalizeTitle(header.GetTitle(index)), cost_title)});
  }
}

ExtraColumns::Kind ExtraColumns::ClassifyTitle(std::string_view title,
                                               std::string_view cost_title) {
  if (IsReverseTitle(title, cost_title) || IsReverseTitle(cost_title, title)) {
    return Kind::kReverseCost;
  }
  const std::string_view flag = title.substr(title.starts_with("is") ? 2 : 0);
  if (ContainsAnyWord(title, {"delete", "remove"}) || IsAnyWord(flag, {"disabled", "inactive"})) {
    return Kind::kDeletedFlag;
  }
  if (IsAnyWord(flag, {"active", "enabled"})) return Kind::kActiveFlag;
  const std::string_view suffix =
      title.substr(title.starts_with(cost_title) ? cost_title.size() : 0);
  if (IsAnyWord(suffix, {"unit", "units", "uom", "currency", "currencycode", "ccy"})) {
    return Kind::kUnit;
  }
  if (title.empty() ||
      ContainsAnyWord(title, {"note", "comment", "remark", "descr", "bemerk", "beschreib",
                              "kommentar", "notiz", "remarque", "coment", "observac", "opmerk"})) {
    return Kind::kText;
  }
  if (title.starts_with("change") || ContainsAnyWord(title, {"operation"}) ||
      IsAnyWord(title, {"opcode", "optype", "actiontype", "cmd", "command", "event", "diff"})) {
    return Kind::kOperation;
  }
  return Kind::kOther;
}

void ExtraColumns::CheckRow(CsvRecord record, Cost cost) {
  for (Column& column : columns_) {
    const std::optional<std::string> defect = FindDefect(column, record, cost);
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
  if (column.kind == Kind::kReverseCost) return FindDirectedCost(value, cost);
  if (value.empty()) return std::nullopt;
  if (!header_.HasField(kOpField) &&
      (NamesOtherOperationThanPut(value) ||
       (column.kind == Kind::kOperation && IsAnyWord(value, {"d", "-", "drop", "rm"})))) {
    return "but the header has no column op, so the row would be stored as a put; name a column "
           "of put, delete and reprice with --columns 'op=TITLE'";
  }
  if (column.kind == Kind::kDeletedFlag ? !IsFalse(value) && !IsMissingValueMarker(value)
                                        : column.kind == Kind::kActiveFlag && IsFalse(value)) {
    return "but the link would be stored; remove the row, or give it the op delete";
  }
  if (column.kind == Kind::kUnit) {
    if (column.first_value.empty()) column.first_value = value;
    if (value != column.first_value) {
      return fmt::format("but an earlier row has {}; convert all costs to one unit",
                         QuoteValue(column.first_value));
    }
  }
  return FindSplitCost(column, record);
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
    const Cost other_cost =
        Cost::Parse(RoundCost(number_format_.NormalizeCost(reverse_cost, /*is_first_cost=*/false)));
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
    const std::string_view split_cost = JoinSplitCost(header_, record);
    if (split_cost.empty() || !IsPlainNumber(value)) return std::nullopt;
    const bool may_group_thousands =
        split_cost.substr(0, split_cost.find('.')).size() == split_cost.find(',') + 4;
    if (!may_group_thousands && number_format_.DetectDecimalPoint()) return std::nullopt;
    first_split_cost_ = split_cost;
    has_text_after_cost_ |= is_text;
  }
  if (first_split_cost_.empty() || !has_text_after_cost_) return std::nullopt;
  return fmt::format(
      "but a number in a column of text suggests that {} is one cost with an unquoted decimal "
      "comma "
      "or thousands separator; quote such costs",
      QuoteValue(first_split_cost_));
}

}  // namespace spantree
