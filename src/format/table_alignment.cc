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

bool HasGapOfOneSpace(const std::vector<WordSpan>& words) {
  const auto has_one_space = [](WordSpan left, WordSpan right) {
    return right.start == left.end + 1;
  };
  return std::ranges::adjacent_find(words, has_one_space) != words.end();
}

// True if `words` could be unpadded cells that are joined by `gap_size` spaces, some of them empty.
bool MayBeJoinedCells(const std::vector<WordSpan>& words, size_t gap_size) {
  const auto has_padding = [&](WordSpan left, WordSpan right) {
    return right.start > left.end + 1 && (right.start - left.end) % gap_size != 0;
  };
  return words[0].start == 0 && std::ranges::adjacent_find(words, has_padding) == words.end();
}

bool SharesEdge(WordSpan title, WordSpan field) {
  return field.start == title.start || field.end == title.end;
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
    shares_edges &= SharesEdge(title, field);
    shares_suffixes &= MeasureSuffix(fields, index) == MeasureSuffix(titles, index);
    overlaps &= field.start < title.end && title.start < field.end;
  }
  const bool has_single_spaced_titles = HasOnlyGapsOfSize(titles, 1);
  if (HasOnlyGapsOfSize(fields, 1)) return has_single_spaced_titles || overlaps || shares_suffixes;
  // Under R's header, which has no padding, a row with an empty field can overlap by chance.
  if (has_single_spaced_titles) return shares_edges || shares_suffixes;
  const size_t gap_size = titles[1].start - titles[0].end;
  const bool has_even_titles = HasOnlyGapsOfSize(titles, gap_size);
  if (!HasGapOfOneSpace(fields))
    return overlaps || shares_suffixes || (has_even_titles && HasOnlyGapsOfSize(fields, gap_size));
  // Two fields may be one value, whose second word has reached the next column.
  const bool may_be_unpadded =
      has_even_titles && titles[0].start == 0 && MayBeJoinedCells(fields, gap_size);
  return (shares_edges || shares_suffixes) && !may_be_unpadded;
}

bool AreFieldsPaddedToTitles(const std::vector<WordSpan>& titles,
                             const std::vector<WordSpan>& fields) {
  return std::ranges::equal(titles, fields, SharesEdge) &&
         !(HasOnlyGapsOfSize(titles, 1) && HasOnlyGapsOfSize(fields, 1));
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
