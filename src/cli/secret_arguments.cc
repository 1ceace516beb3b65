#include "cli/secret_arguments.h"

#include <algorithm>

namespace spantree {
namespace {

constexpr std::string_view kPlaceholder = "***";
constexpr std::string_view kSchemeEnd = "://";
// Longer than the name of any option, and shorter than the 64 digits of a generated token.
constexpr size_t kMaxPrintedBytes = 31;

}  // namespace

bool IsOptionArgument(std::string_view argument) {
  return argument.starts_with('-') && argument.find_first_not_of("-.0123456789") != argument.npos &&
         (argument[1] < '0' || argument[1] > '9');
}

std::string RedactArgument(std::string_view argument) {
  const bool is_short_option = IsOptionArgument(argument) && !argument.starts_with("--");
  const size_t separator_index = is_short_option ? 1 : argument.find_first_of("=:");
  const std::string name(
      argument.substr(0, separator_index == argument.npos ? argument.size() : separator_index + 1));
  if (name.size() > kMaxPrintedBytes) return std::string(kPlaceholder);
  return name.size() == argument.size() ? name : name + std::string(kPlaceholder);
}

std::string RedactUrlPasswords(std::string message, std::span<char* const> arguments) {
  for (const std::string_view argument : arguments) {
    const size_t scheme_index = argument.find(kSchemeEnd);
    if (scheme_index == argument.npos) continue;
    const std::string_view suffix = argument.substr(scheme_index + kSchemeEnd.size());
    if (suffix.find('@') == suffix.npos) continue;
    const std::string_view user_info = suffix.substr(0, suffix.rfind('@'));
    for (size_t index = message.find(kSchemeEnd); index != message.npos;
         index = message.find(kSchemeEnd, index)) {
      index += kSchemeEnd.size();
      const size_t matched_bytes =
          std::ranges::mismatch(user_info, std::string_view(message).substr(index)).in1 -
          user_info.begin();
      if (matched_bytes > user_info.find(':')) message.replace(index, matched_bytes, kPlaceholder);
    }
  }
  return message;
}

}  // namespace spantree
