#include "cli/output.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>

namespace spantree {
namespace {

// C1 controls, line and paragraph separators, and bidirectional embeddings, overrides and isolates.
bool IsTerminalControl(uint32_t code_point) {
  return (code_point >= 0x80 && code_point <= 0x9f) ||
         (code_point >= 0x2028 && code_point <= 0x202e) ||
         (code_point >= 0x2066 && code_point <= 0x2069);
}

// Site names may contain them. Consumes the UTF-8 `text`, except for an incomplete last character.
std::string EscapeTerminalControls(std::string& text) {
  std::string escaped;
  size_t index = 0;
  while (index < text.size()) {
    // Every such control starts with one of these two bytes.
    const size_t length = text[index] == '\xc2' ? 2 : text[index] == '\xe2' ? 3 : 1;
    if (index + length > text.size()) break;
    uint32_t code_point = length == 1 ? 0 : 2;
    for (size_t offset = 1; offset < length; ++offset)
      code_point = code_point << 6 | (text[index + offset] & 0x3f);
    if (IsTerminalControl(code_point)) {
      escaped += fmt::format("\\u{:04x}", code_point);
    } else {
      escaped.append(text, index, length);
    }
    index += length;
  }
  text.erase(0, index);
  return escaped;
}

}  // namespace

void WriteOutput(std::string_view text) {
  static const bool is_terminal = isatty(STDOUT_FILENO) == 1;
  // A chunk of a response can end within a character.
  thread_local std::string unwritten_text;
  std::string escaped_text;
  if (is_terminal) text = escaped_text = EscapeTerminalControls(unwritten_text += text);
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }
}

void ProgressReporter::ReportRows(uint64_t row_count, std::optional<double> fraction) {
  const auto now = std::chrono::steady_clock::now();
  if (now - last_report_time_ < std::chrono::seconds(1)) return;
  last_report_time_ = now;
  const double elapsed_seconds = std::chrono::duration<double>(now - start_time_).count();
  fmt::print(stderr, "{}: {} rows{}, {:.0f} rows/s\n", label_, row_count,
             fraction ? fmt::format(" ({:.0f}%)", 100 * *fraction) : "",
             static_cast<double>(row_count) / elapsed_seconds);
}

}  // namespace spantree
