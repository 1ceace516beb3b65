// Between spaces, a title or a value of two words, an empty cell and a row name each change the
// count of fields, and two of them cancel. Only the positions of the words then show the shift.
#pragma once

#include <string_view>
#include <vector>

namespace spantree {

// In characters from the start of the line.
struct WordSpan {
  size_t start = 0;
  size_t end = 0;
};

// A quoted text is one word.
std::vector<WordSpan> FindWordSpans(std::string_view line);
// True if each title has a field that starts or ends with it, and either line has padding.
bool AreFieldsPaddedToTitles(const std::vector<WordSpan>& titles,
                             const std::vector<WordSpan>& fields);

// These take equally many spans, and at least two.

// True if all gaps of both lines are equal, or each field is under its title.
bool AreFieldsUnderTitles(const std::vector<WordSpan>& titles, const std::vector<WordSpan>& fields);
// With the ends of both lines aligned: if the first field precedes the header and each other ends
// where a title does, returns the index of the title without a field. Otherwise returns SIZE_MAX.
size_t FindTitleThatHidesRowName(const std::vector<WordSpan>& titles,
                                 const std::vector<WordSpan>& fields);

}  // namespace spantree
