#include "log/look_alike_guard.h"

#include <fmt/format.h>

namespace spantree {

std::optional<Error> LookAlikeGuard::AdmitNames(const SiteNameTable& table, std::string_view lines,
                                                const wire::LookAlikeKeys& keys) {
  // Another leader or a restore has added names without keys.
  if (end_offset_ != table.lines().size()) start_offset_ = end_offset_ = table.lines().size();
  const std::vector<std::string_view> names = SplitSiteNames(lines);
  if (std::ssize(names) != keys.keys_size()) return std::nullopt;

  std::vector<std::pair<uint64_t, SiteId>> new_keys;
  size_t new_byte_count = 0;
  for (size_t index = 0; index < names.size(); ++index) {
    const SiteId id = HashSiteName(names[index]);
    if (!table.FindName(id).empty()) continue;
    const uint64_t key = keys.keys(static_cast<int>(index));
    new_keys.emplace_back(key, id);
    new_byte_count += names[index].size() + 1;
    if (!keys.has_compared_byte_count() || index < keys.literal_name_count()) continue;
    if (const auto position = ids_by_key_.find(key); position != ids_by_key_.end()) {
      return Error{wire::INVALID_ARGUMENT,
                   fmt::format("the name {:?} looks like the site {:?}, which another request has "
                               "just stored; use one spelling, or pass --literal-names (HTTP: "
                               "literal_names=true) to store this name",
                               names[index], table.FindName(position->second))};
    }
    if (keys.compared_byte_count() < start_offset_) {
      return Error{wire::UNAVAILABLE,
                   fmt::format("the new name {:?} has not been compared with the names that the "
                               "previous log leader has stored; repeat the request",
                               names[index])};
    }
  }
  ids_by_key_.insert(new_keys.begin(), new_keys.end());
  end_offset_ += new_byte_count;
  return std::nullopt;
}

}  // namespace spantree
