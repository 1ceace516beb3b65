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

enum Plausibility : uint8_t { kInvalid, kFragment, kName, kNumber };

// The sampled rows, as one delimiter splits them.
struct Sample {
  char delimiter = 0;
  size_t score = 0;
  std::vector<std::string> values;
};

// A wrong delimiter leaves the right one in a value, or splits a list such as {'a': 1, 'b': 2}.
Plausibility RateValue(std::string_view value, bool is_number, char delimiter) {
  if (IsNumber(value)) return kNumber;
  if (value.empty() || is_number) return kInvalid;
  int bracket_depth = 0;
  for (const char character : value) {
    if (character != delimiter && character != ' ' && kDelimiters.find(character) != value.npos)
      return kFragment;
    if (std::string_view("([{").find(character) != value.npos) ++bracket_depth;
    if (std::string_view(")]}").find(character) != value.npos) --bracket_depth;
  }
  return bracket_depth == 0 ? kName : kFragment;
}

std::optional<Sample> SampleRows(std::string_view text, std::span<const MappedColumn> columns,
                                 char delimiter) {
  const size_t max_index = std::ranges::max(columns, {}, &MappedColumn::index).index;
  std::optional<Sample> sample;
  CsvTokenizer tokenizer(text, delimiter);
  for (size_t count = 0; count < kMaxSampledRowCount && tokenizer.TryReadRecord(); ++count) {
    if (tokenizer.fields().size() <= max_index) {
      if (!sample) break;
      continue;
    }
    if (!sample) sample = Sample{delimiter};
    Plausibility plausibility = kNumber;
    for (const auto [index, is_number] : columns) {
      sample->values.emplace_back(tokenizer.fields()[index]);
      plausibility = std::min(plausibility, RateValue(sample->values.back(), is_number, delimiter));
    }
    sample->score += plausibility;
  }
  return sample;
}

}  // namespace

std::optional<char> DetectRowDelimiter(std::string_view text,
                                       std::span<const MappedColumn> columns) {
  std::vector<Sample> samples;
  for (const char delimiter : kDelimiters) {
    if (auto sample = SampleRows(text, columns, delimiter)) samples.push_back(std::move(*sample));
  }
  if (samples.empty()) return std::nullopt;
  const Sample& best = *std::ranges::max_element(samples, {}, &Sample::score);
  for (const Sample& other : samples) {
    // The delimiter ' ' also splits at tabs, so it never competes with the tab.
    if (best.score == 0 || other.score < best.score || other.values == best.values ||
        (best.delimiter == '\t' && other.delimiter == ' ')) {
      continue;
    }
    throw InputError(
        fmt::format("the delimiter is ambiguous: the rows fit both {} and {}; pass --delimiter "
                    "(HTTP: delimiter)",
                    QuoteValue({&best.delimiter, 1}), QuoteValue({&other.delimiter, 1})));
  }
  return best.delimiter;
}

}  // namespace spantree
