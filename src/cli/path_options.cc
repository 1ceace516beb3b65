#include "cli/path_options.h"

#include <filesystem>
#include <regex>

#include "format/fields.h"
#include "graph/check.h"

namespace spantree {
namespace {

// As for scp and rclone, a path is remote if its first component has a colon. That of a time, as in
// backup-23:59, does not count, unless its hour is the end of a host name or an IPv4 address, as in
// nas01:30. A leading backslash names a Windows share.
bool IsRemotePath(const std::string& path) {
  if (path.starts_with('\\')) return true;
  const size_t colon_index = path.find(':');
  if (colon_index >= path.find('/')) return false;
  const std::regex time_pattern(R"([0-2]\d:[0-5]\d\D?$)");
  const std::regex host_pattern(R"(@|[A-Za-z]{2}\d{2,3}$|^(\d{1,3}\.){3}\d{1,3}$)");
  return !std::regex_search(path.substr(0, colon_index + 4), time_pattern) ||
         std::regex_search(path.substr(0, colon_index), host_pattern);
}

// No rule tells the local backup-23:59 from the remote nas-01:30. A year or seconds show a time.
void WarnOfAmbiguousPath(std::string_view option_name, const std::string& path) {
  const std::string name = path.substr(0, path.find('/'));
  const size_t colon_index = name.find(':');
  if (colon_index == std::string::npos ||
      std::regex_search(name, std::regex(R"(^[^:]*(20\d\d[^:]*\d\d:|:\d\d:\d\d))"))) {
    return;
  }
  fmt::print(stderr,
             "warning: {} {} is the local path {}, not one on a host {}; prefix it with ./ to omit "
             "this warning\n",
             option_name, QuoteValue(path), std::filesystem::absolute(path).native(),
             QuoteValue(name.substr(0, colon_index)));
}

void CheckLocalPath(std::string_view option_name, const std::string& path, bool is_directory) {
  if (path != "-" && !IsRemotePath(path)) {
    if (is_directory) WarnOfAmbiguousPath(option_name, path);
    return;
  }
  const bool is_url = path.find("://") != std::string::npos;
  std::error_code error;
  if (!is_directory && !is_url && std::filesystem::exists(path, error)) return;
  const std::string_view kind = is_directory ? "directory" : "file";
  const std::string cause =
      path == "-" ? fmt::format("cannot be standard input or output; pass a local {}", kind)
                  : fmt::format(
                        "is a {}, which is not supported; pass a local or mounted {}, and "
                        "transfer it with another program",
                        is_url ? "URL" : "remote path", kind);
  throw InputError(fmt::format("{} {} {}. For a local {} of this name, prefix it with ./",
                               option_name, QuoteValue(path), cause, kind));
}

}  // namespace

void ValidatePathOptions(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    const bool is_directory = type.find("DIR") != std::string::npos;
    if (!is_directory && type.find("FILE") == std::string::npos) continue;
    // Unlike a check, a transform precedes the option's other validators.
    option->transform([is_directory, accepts_stream = type.starts_with("FILE|-"),
                       name = option->get_name()](const std::string& path) {
      if (path != "-" || !accepts_stream) CheckLocalPath(name, path, is_directory);
      return path;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) ValidatePathOptions(*subcommand);
}

}  // namespace spantree
