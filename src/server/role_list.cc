#include "server/role_list.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "graph/check.h"

namespace spantree {
namespace {

size_t ParseRepeatCount(std::string_view text, size_t max_count) {
  size_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error != std::errc() || end != text.end() || count == 0 || count > max_count) {
    throw InputError(fmt::format("invalid node count \"{}\" in the role list: expected 1 to {}",
                                 text, max_count));
  }
  return count;
}

}  // namespace

std::vector<NodeRoles> ParseRoleList(std::string_view text) {
  std::vector<NodeRoles> nodes;
  for (const auto part : std::views::split(text, ',')) {
    const std::string_view entry(part.begin(), part.end());
    const size_t colon = entry.find(':');
    const size_t count = ParseRepeatCount(colon == entry.npos ? "1" : entry.substr(colon + 1),
                                          kMaxNodeCount - nodes.size());
    nodes.insert(nodes.end(), count, ParseRoles(entry.substr(0, colon)));
  }
  for (const RoleName& role : kRoleNames) {
    if (std::ranges::none_of(nodes, role.member)) {
      throw InputError(fmt::format("no node in \"{}\" has the role {}", text, role.name));
    }
  }
  return nodes;
}

std::string FormatRoleList(const std::vector<NodeRoles>& nodes) {
  std::vector<std::string> entries;
  for (auto first = nodes.begin(); first != nodes.end();) {
    const auto last =
        std::find_if(first, nodes.end(), [&](const NodeRoles& roles) { return roles != *first; });
    std::string entry = FormatRoles(*first);
    if (last - first > 1) entry += fmt::format(":{}", last - first);
    entries.push_back(std::move(entry));
    first = last;
  }
  return fmt::to_string(fmt::join(entries, ","));
}

}  // namespace spantree
