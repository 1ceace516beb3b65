#include "format/json_table.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/json/basic_parser_impl.hpp>

#include "format/fields.h"
#include "graph/check.h"

namespace spantree {
namespace {

using ErrorCode = boost::json::error_code;
using Text = boost::json::string_view;

// Far above any valid field. It bounds the copies of a text, which no request reserves memory for.
constexpr size_t kMaxTextBytes = 64 << 10;

// The fields of one JSON object.
class FieldSet {
 public:
  explicit FieldSet(std::vector<std::string_view> names)
      : names_(std::move(names)), values_(names_.size()), copies_(names_.size()) {}

  void Clear() {
    std::ranges::fill(values_, std::string_view());
    seen_mask_ = 0;
  }
  void SelectField(std::string_view name) {
    index_ = std::ranges::find(names_, name) - names_.begin();
    if (index_ == names_.size()) {
      throw InputError(fmt::format("field {} is unknown; expected {}", QuoteValue(name),
                                   fmt::join(names_, ", ")));
    }
    if (HasField(index_)) throw InputError(fmt::format("field {} appears twice", name));
    seen_mask_ |= 1U << index_;
  }
  void SetValue(std::string_view text) { values_[index_] = text; }
  void CopyValue(std::string_view text) { values_[index_] = copies_[index_].assign(text); }

  bool HasField(size_t index) const { return (seen_mask_ >> index & 1) != 0; }
  std::string_view selected_name() const { return names_[index_]; }
  std::span<const std::string_view> values() const { return values_; }

 private:
  std::vector<std::string_view> names_;
  std::vector<std::string_view> values_;
  std::vector<std::string> copies_;
  size_t index_ = 0;
  uint32_t seen_mask_ = 0;
};

std::vector<std::string_view> ListTopLevelNames(const JsonTableSchema& schema) {
  std::vector<std::string_view> names(schema.scalar_names.begin(), schema.scalar_names.end());
  if (!schema.array_name.empty()) names.push_back(schema.array_name);
  return names;
}

// A handler for boost::json::basic_parser, which dictates the names of the public members.
// NOLINTBEGIN(readability-identifier-naming)
class TableHandler {
 public:
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;

  TableHandler(std::string_view json, const JsonTableSchema& schema, const JsonRowCallback& on_row)
      : json_(json),
        schema_(schema),
        on_row_(on_row),
        top_level_(ListTopLevelNames(schema)),
        row_({schema.column_names.begin(), schema.column_names.end()}) {}

  bool on_document_begin(ErrorCode&) { return true; }
  bool on_document_end(ErrorCode&) { return true; }
  bool on_comment_part(Text, ErrorCode&) { return true; }
  bool on_comment(Text, ErrorCode&) { return true; }

  bool on_object_begin(ErrorCode&) {
    if (depth_ != kDocument && depth_ != kArray) RejectValue("an object");
    row_.Clear();
    ++depth_;
    return true;
  }
  bool on_object_end(size_t, ErrorCode& error) {
    if (--depth_ == kArray) {
      on_row_(row_.values());
      if (++row_count_ > schema_.max_row_count) error = boost::json::error::array_too_large;
    }
    return !error;
  }
  bool on_array_begin(ErrorCode&) {
    if (!IsAtArrayField()) RejectValue("an array");
    ++depth_;
    return true;
  }
  bool on_array_end(size_t, ErrorCode&) {
    --depth_;
    return true;
  }

  bool on_key_part(Text text, size_t, ErrorCode&) { return AppendPart(text); }
  bool on_string_part(Text text, size_t, ErrorCode&) { return AppendPart(text); }
  bool on_number_part(Text text, ErrorCode&) { return AppendPart(text); }

  bool on_key(Text text, size_t, ErrorCode&) {
    GetCurrentFields().SelectField(JoinParts(text));
    parts_.clear();
    return true;
  }
  bool on_string(Text text, size_t, ErrorCode&) { return SetScalar(text); }
  bool on_int64(int64_t, Text text, ErrorCode&) { return SetScalar(text); }
  bool on_uint64(uint64_t, Text text, ErrorCode&) { return SetScalar(text); }
  bool on_double(double value, Text text, ErrorCode&) {
    // pandas writes 12.0 for 12 in a column with missing values. The string "12.0" stays text.
    const bool is_integer = parts_.empty() && text.ends_with(".0") && value >= 0 &&
                            value <= static_cast<double>(kMaxExactDouble);
    return SetScalar(text.substr(0, text.size() - (is_integer ? 2 : 0)));
  }
  bool on_bool(bool value, ErrorCode&) { RejectValue(value ? "true" : "false"); }
  bool on_null(ErrorCode&) {
    if (!IsAtScalarField()) RejectValue("null");
    return true;
  }
  // NOLINTEND(readability-identifier-naming)

  // The prefix for an error at the current position.
  std::string DescribePosition() const {
    if (depth_ < kArray) return "";
    return fmt::format("{}[{}] (row {}): ", schema_.array_name, row_count_, row_count_ + 1);
  }
  const FieldSet& top_level() const { return top_level_; }
  size_t row_count() const { return row_count_; }

 private:
  enum Depth { kDocument, kTopLevel, kArray, kRow };

  FieldSet& GetCurrentFields() { return depth_ == kRow ? row_ : top_level_; }
  bool IsAtArrayField() const {
    return depth_ == kTopLevel && top_level_.selected_name() == schema_.array_name;
  }
  bool IsAtScalarField() const {
    return depth_ == kRow || (depth_ == kTopLevel && !IsAtArrayField());
  }

  void CheckTextSize(std::string_view next_part) const {
    if (parts_.size() + next_part.size() <= kMaxTextBytes) return;
    throw InputError(fmt::format("the JSON key, string or number {} is longer than {} bytes",
                                 QuoteValue(parts_.empty() ? next_part : parts_), kMaxTextBytes));
  }
  bool AppendPart(std::string_view text) {
    CheckTextSize(text);
    parts_ += text;
    return true;
  }
  std::string_view JoinParts(std::string_view last_part) {
    CheckTextSize(last_part);
    return parts_.empty() ? last_part : parts_.append(last_part);
  }

  bool SetScalar(std::string_view last_part) {
    const std::string_view text = JoinParts(last_part);
    if (!IsAtScalarField()) RejectValue(QuoteValue(text));
    // A string with escape sequences is in a temporary buffer.
    const std::less<> is_before;
    if (is_before(text.data(), json_.begin()) || !is_before(text.data(), json_.end())) {
      GetCurrentFields().CopyValue(text);
    } else {
      GetCurrentFields().SetValue(text);
    }
    parts_.clear();
    return true;
  }

  [[noreturn]] void RejectValue(std::string_view actual) {
    if (depth_ == kDocument || depth_ == kArray) {
      throw InputError(fmt::format("the {} must be a JSON object, not {}",
                                   depth_ == kArray ? "row" : "body", actual));
    }
    throw InputError(fmt::format("{} must be {}, not {}", GetCurrentFields().selected_name(),
                                 IsAtArrayField() ? "an array" : "a string or a number", actual));
  }

  std::string_view json_;
  const JsonTableSchema& schema_;
  const JsonRowCallback& on_row_;
  FieldSet top_level_;
  FieldSet row_;
  std::string parts_;
  int depth_ = kDocument;
  size_t row_count_ = 0;
};

}  // namespace

std::vector<std::string> ParseJsonTable(std::string_view json, const JsonTableSchema& schema,
                                        const JsonRowCallback& on_row) {
  if (json.starts_with("\xef\xbb\xbf")) json.remove_prefix(3);
  boost::json::basic_parser<TableHandler> parser(boost::json::parse_options(), json, schema,
                                                 on_row);
  const TableHandler& handler = parser.handler();
  try {
    ErrorCode error;
    const size_t offset = parser.write_some(/*more=*/false, json.data(), json.size(), error);
    if (handler.row_count() <= schema.max_row_count && (error || offset != json.size())) {
      throw InputError(fmt::format("invalid JSON at byte {}, {}: {}", offset,
                                   QuoteValue(json.substr(offset, 24)),
                                   error ? error.message() : "extra data"));
    }
  } catch (const InputError& error) {
    throw InputError(handler.DescribePosition() + error.what());
  }
  const size_t scalar_count = schema.scalar_names.size();
  if (!schema.array_name.empty() && !handler.top_level().HasField(scalar_count)) {
    throw InputError(fmt::format("{} is missing", schema.array_name));
  }
  const auto scalars = handler.top_level().values().first(scalar_count);
  return {scalars.begin(), scalars.end()};
}

}  // namespace spantree
