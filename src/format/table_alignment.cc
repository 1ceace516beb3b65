#include "format/table_alignment.h"

#include <algorithm>
#include <cstdint>

namespace spantree {
namespace {

bool HasOnlyGapsOfSize(const std::vector<WordSpan>& words, size_t gap_size) {
  const auto has_other_gap = [&](WordSpan left, WordSpan right) {
    return right.start != left.end + gap_size;
  };
  return std::ranges::adjacent_find(words, has_other_gap) == words.end();
}

// A header may have lost its indent, but all lines of a right-aligned table end in one column.
size_t MeasureSuffix(const std::vector<WordSpan>& words, size_t index) {
  return words.back().end - words[index].end;
}

}  // namespace

std::vector<WordSpan> FindWordSpans(std::string_view line) {
  std::vector<WordSpan> words;
  size_t position = 0;
  bool is_in_word = false;
  bool starts_with_quote = false;
  bool is_in_quotes = false;
  for (const char byte : line) {
    if ((byte & 0xc0) == 0x80) continue;
    const bool is_space = !is_in_quotes && std::string_view(" \t\r\n").find(byte) != line.npos;
    if (!is_space && !is_in_word) {
      words.push_back({position});
      starts_with_quote = byte == '"';
    }
    is_in_word = !is_space;
    is_in_quotes ^= starts_with_quote && byte == '"';
    ++position;
    if (is_in_word) words.back().end = position;
  }
  return words;
}

bool AreFieldsUnderTitles(const std::vector<WordSpan>& titles,
                          const std::vector<WordSpan>& fields) {
  bool shares_edges = true;
  bool shares_suffixes = true;
  bool overlaps = true;
  for (size_t index = 0; index < titles.size(); ++index) {
    const WordSpan title = titles[index];
    const WordSpan field = fields[index];
    shares_edges &= field.start == title.start || field.end == title.end;
    shares_suffixes &= MeasureSuffix(fields, index) == MeasureSuffix(titles, index);
    overlaps &= field.start < title.end && title.start < field.end;
  }
  if (shares_edges || shares_suffixes) return true;
  const size_t gap_size = titles[1].start - titles[0].end;
  if (HasOnlyGapsOfSize(titles, gap_size) && HasOnlyGapsOfSize(fields, gap_size)) return true;
  // Under R's header, which has no padding, a row with an empty field can overlap by chance.
  return overlaps && (HasOnlyGapsOfSize(fields, 1) || !HasOnlyGapsOfSize(titles, 1));
}

size_t FindTitleThatHidesRowName(const std::vector<WordSpan>& titles,
                                 const std::vector<WordSpan>& fields) {
  if (MeasureSuffix(fields, 0) <= titles.back().end - titles[0].start) return SIZE_MAX;
  size_t title_index = titles.size() - 1;
  while (MeasureSuffix(fields, title_index) == MeasureSuffix(titles, title_index)) --title_index;
  for (size_t index = 0; index < title_index; ++index) {
    if (MeasureSuffix(fields, index + 1) != MeasureSuffix(titles, index)) return SIZE_MAX;
  }
  return title_index;
}

}  // namespace spantree
