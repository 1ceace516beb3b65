#include "format/extra_columns.h"

#include <algorithm>
#include <cctype>

#include "format/fields.h"
#include "format/units.h"
#include "graph/check.h"

namespace spantree {
namespace {

constexpr std::string_view kAbsentLinkDefect =
    "which may mark an absent link, but the link would be stored; remove the row, or give it the "
    "op "
    "delete";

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

// The words are those of English and of localized spreadsheets. A number is true unless it is zero.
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
  if (!IsNumber(value)) return std::nullopt;
  return value.substr(0, value.find_first_of("eE")).find_first_of("123456789") != value.npos;
}

// Punctuation alone may be a check mark, and -1 is true.
bool IsMissingFlag(std::string_view value) {
  const auto is_letter = [](unsigned char byte) { return std::isalpha(byte) != 0; };
  return value.empty() || (std::ranges::any_of(value, is_letter) && IsMissingValueMarker(value));
}

// MySQL writes a date of zeros.
bool DeniesDeletion(std::string_view value) {
  if (const std::optional<bool> flag = ParseFlag(value)) return !*flag;
  return value.find_first_not_of("0-:. ") == value.npos || IsMissingFlag(value) ||
         IsAnyWord(value, {"active", "enabled"});
}

bool ConfirmsPresence(std::string_view value) {
  return ParseFlag(value).value_or(IsAnyWord(value, {"active", "enabled", "aktiv", "actif"}));
}

// Returns the title without an affix that marks a flag, as in is_active and active_flag.
std::string_view RemoveFlagAffix(std::string_view title) {
  if (title.starts_with("is")) title.remove_prefix(2);
  for (const std::string_view suffix : {"flag", "ind", "yn"}) {
    if (title.ends_with(suffix)) return title.substr(0, title.size() - suffix.size());
  }
  return title;
}

// A prefix, as in length_unit, names what the unit measures. Many things have a unit, such as
// business_unit, but a currency is that of the cost unless the prefix is another column's title.
bool IsCostUnitTitle(std::string_view title, std::span<const std::string_view> cost_titles,
                     const ExtraColumns::TitleSet& extra_titles) {
  for (const std::string_view word : {"currency", "ccy", "unitofmeasure", "units", "unit", "uom"}) {
    const size_t index = title.find(word);
    if (index == title.npos ||
        !IsAnyWord(title.substr(index + word.size()), {"", "code", "iso", "id", "name"})) {
      continue;
    }
    const std::string_view prefix = title.substr(0, index);
    // A bare unit_name or unit_id may be that of an organization or a device.
    if (prefix.empty() && IsAnyWord(word, {"unit", "units"})) return title == word;
    if (prefix.empty() || std::ranges::count(cost_titles, prefix) > 0) return true;
    return !extra_titles.contains(prefix) && (word[0] == 'c' || cost_titles[0].starts_with(prefix));
  }
  return false;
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
  TitleSet extra_titles;
  for (size_t index = 0; index < header.column_count(); ++index) {
    if (header.IsFieldColumn(index)) continue;
    columns_.push_back({index});
    extra_titles.insert(NormalizeTitle(header.GetTitle(index)));
  }
  // Other columns may refer to the cost by a generic word, unless that is a title too.
  std::vector<std::string_view> cost_titles = {cost_title};
  for (const std::string_view title : {"cost", "weight", "price"}) {
    if (!extra_titles.contains(title)) cost_titles.push_back(title);
  }
  for (Column& column : columns_) {
    const std::string title = NormalizeTitle(header.GetTitle(column.index));
    column.kind = ClassifyTitle(title, cost_titles, extra_titles);
  }
}

ExtraColumns::Kind ExtraColumns::ClassifyTitle(std::string_view title,
                                               std::span<const std::string_view> cost_titles,
                                               const TitleSet& extra_titles) {
  const auto is_reverse = [&](std::string_view forward) { return IsReverseTitle(title, forward); };
  if (std::ranges::any_of(cost_titles, is_reverse) || IsReverseTitle(cost_titles[0], title))
    return Kind::kReverseCost;
  if (IsCostUnitTitle(title, cost_titles, extra_titles)) return Kind::kUnit;
  if (IsAnyWord(title, {"unitname", "unitcode", "unitid", "unitiso", "cur", "curr", "w\u00e4hrung",
                        "waehrung", "devise", "moneda", "moeda", "valuta", "waluta", "einheit",
                        "unit\u00e9", "unidad", "unidade", "eenheid"})) {
    return Kind::kUnitOrOrganization;
  }
  const std::string_view flag = RemoveFlagAffix(title);
  if (ContainsAnyWord(title, {"delete", "remove"}) || IsAnyWord(flag, {"disabled", "inactive"})) {
    return Kind::kDeletedFlag;
  }
  if (IsAnyWord(flag, {"active", "enabled", "aktiv", "actif"})) return Kind::kActiveFlag;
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

void ExtraColumns::CheckRow(CsvRecord record, const Update& update) {
  for (Column& column : columns_) {
    // A reprice need not repeat the attributes of its link.
    if (column.kind == Kind::kActiveFlag && update.operation == Operation::kReprice &&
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
  if (column.kind == Kind::kReverseCost) return FindDirectedCost(value, cost);
  if (column.kind == Kind::kActiveFlag) {
    if (std::optional<std::string> defect = FindInactiveLink(column, value)) return defect;
  }
  if (value.empty()) return std::nullopt;
  if (!header_.HasField(kOpField) &&
      (NamesOtherOperationThanPut(value) ||
       (column.kind == Kind::kOperation && IsAnyWord(value, {"d", "-", "drop", "rm"})))) {
    return "but the header has no column op, so the row would be stored as a put; name a column "
           "of put, delete and reprice with --columns 'op=TITLE'";
  }
  if (column.kind == Kind::kDeletedFlag && !DeniesDeletion(value))
    return std::string(kAbsentLinkDefect);
  if (column.kind == Kind::kUnit ||
      (column.kind == Kind::kUnitOrOrganization && IsKnownUnit(value))) {
    if (column.first_value.empty()) column.first_value = value;
    if (value != column.first_value) {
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
