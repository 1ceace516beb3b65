#include "format/row_delimiter.h"

#include <algorithm>
#include <vector>

#include "format/csv_numbers.h"
#include "format/csv_tokenizer.h"
#include "format/fields.h"
#include "graph/check.h"

namespace spantree {
namespace {

constexpr std::string_view kDelimiters = "\t;|, ";
constexpr size_t kMaxSampledRowCount = 100;

// The sampled rows, as one delimiter splits them.
struct Sample {
  bool HasTextWith(char character) const { return texts.find(character) != texts.npos; }

  char delimiter = 0;
  bool has_valid_row = false;
  bool has_only_valid_rows = true;  // With one field count.
  std::vector<std::string> values;
  std::string texts;  // The concatenated values of the columns that need no number.
};

// True if one of the first `field_count` fields ends within a list such as {'a': 1, 'b': 2}.
bool SplitsBrackets(std::span<const std::string_view> fields, size_t field_count) {
  int depth = 0;
  bool is_split = false;
  for (size_t index = 0; index < fields.size(); ++index) {
    for (const char character : fields[index]) {
      if (std::string_view("([{").find(character) != std::string_view::npos) ++depth;
      if (std::string_view(")]}").find(character) != std::string_view::npos) --depth;
    }
    is_split |= index < field_count && depth > 0;
  }
  return is_split && depth == 0;
}

// Returns nullopt if the first row lacks one of `columns`.
std::optional<Sample> SampleRows(std::string_view text, std::span<const MappedColumn> columns,
                                 char delimiter) {
  const size_t min_field_count = std::ranges::max(columns, {}, &MappedColumn::index).index + 1;
  std::optional<Sample> sample;
  size_t first_field_count = 0;
  CsvTokenizer tokenizer(text, delimiter);
  for (size_t count = 0; count < kMaxSampledRowCount && tokenizer.TryReadRecord(); ++count) {
    const std::span<const std::string_view> fields = tokenizer.fields();
    bool is_valid = fields.size() >= min_field_count && !SplitsBrackets(fields, min_field_count);
    if (!sample) {
      if (!is_valid) break;
      sample = Sample{delimiter};
      first_field_count = fields.size();
    }
    if (std::ranges::all_of(fields, &std::string_view::empty)) continue;
    for (const auto [index, is_number] : columns) {
      const std::string& value =
          sample->values.emplace_back(index < fields.size() ? fields[index] : "");
      is_valid &= is_number ? IsNumber(value) : !value.empty() && value.find('\t') == value.npos;
      if (!is_number) sample->texts += value;
    }
    sample->has_valid_row |= is_valid;
    sample->has_only_valid_rows &= is_valid && fields.size() == first_field_count;
  }
  return sample;
}

// The delimiter of `other` follows that of `first` in kDelimiters. It is no alternative if it only
// leaves the first one in the sites, as the comma does in "Aue;Hof;1,5". Names often have spaces,
// and the delimiter ' ' also splits at tabs.
bool IsAlternativeReading(const Sample& first, const Sample& other) {
  // Numbers in all mapped columns are no coincidence, even if the field counts differ.
  const bool fits_all_rows =
      other.has_only_valid_rows ||
      std::ranges::all_of(other.values, [](const std::string& value) { return IsNumber(value); });
  if (!fits_all_rows || other.values == first.values) return false;
  if (other.delimiter == ' ') return first.delimiter != '\t' && !other.HasTextWith(first.delimiter);
  return !other.HasTextWith(first.delimiter) || first.HasTextWith(other.delimiter);
}

}  // namespace

std::optional<char> DetectRowDelimiter(std::string_view text,
                                       std::span<const MappedColumn> columns) {
  std::vector<Sample> samples;
  for (const char delimiter : kDelimiters) {
    if (auto sample = SampleRows(text, columns, delimiter)) samples.push_back(std::move(*sample));
  }
  if (samples.empty()) return std::nullopt;
  // One valid row suffices, so that a damaged row is reported and selects no other delimiter.
  const auto first = std::ranges::find_if(samples, &Sample::has_valid_row);
  if (first == samples.end()) return samples[0].delimiter;
  for (const Sample& other : std::span(first + 1, samples.end())) {
    if (!IsAlternativeReading(*first, other)) continue;
    throw InputError(
        fmt::format("the delimiter is ambiguous: the rows fit both {} and {}; pass --delimiter "
                    "(HTTP: delimiter)",
                    QuoteValue({&first->delimiter, 1}), QuoteValue({&other.delimiter, 1})));
  }
  return first->delimiter;
}

}  // namespace spantree
