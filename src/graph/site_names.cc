#include "graph/site_names.h"

#include <xxhash.h>

#include "graph/check.h"

namespace spantree {
namespace {

void CheckTableSize(size_t name_count, size_t byte_count) {
  if (name_count <= kMaxSiteNameCount && byte_count <= kMaxSiteNameTableBytes) return;
  throw InputError(
      fmt::format("a cluster holds at most {} site names of {} bytes in total; use integer ids",
                  kMaxSiteNameCount, kMaxSiteNameTableBytes));
}

}  // namespace

SiteId HashSiteName(std::string_view name) {
  return SiteId(kNamedSiteTag << 48 | XXH3_64bits(name.data(), name.size()) >> 16);
}

std::vector<std::string_view> SplitSiteNames(std::string_view lines) {
  std::vector<std::string_view> names;
  for (size_t start = 0; start < lines.size(); start += names.back().size() + 1) {
    names.push_back(lines.substr(start, lines.find('\n', start) - start));
  }
  return names;
}

SiteId SiteNameTable::AddName(std::string_view name) {
  const SiteId id = HashSiteName(name);
  if (ContainsName(id, name)) return id;
  CheckTableSize(offsets_.size() + 1, lines_.size() + name.size() + 1);
  offsets_.emplace(id, lines_.size());
  lines_.append(name) += '\n';
  return id;
}

void SiteNameTable::AddLines(std::string_view lines) {
  for (const std::string_view name : SplitSiteNames(lines)) AddName(name);
}

std::string SiteNameTable::FindNewLines(std::string_view lines) const {
  SiteNameTable added;
  for (const std::string_view name : SplitSiteNames(lines)) {
    if (!ContainsName(HashSiteName(name), name)) added.AddName(name);
  }
  CheckTableSize(offsets_.size() + added.offsets_.size(), lines_.size() + added.lines_.size());
  return std::move(added.lines_);
}

std::string_view SiteNameTable::FindName(SiteId id) const {
  if (!MayHaveName(id)) return {};
  const auto position = offsets_.find(id);
  if (position == offsets_.end()) return {};
  const std::string_view suffix = std::string_view(lines_).substr(position->second);
  return suffix.substr(0, suffix.find('\n'));
}

bool SiteNameTable::ContainsName(SiteId id, std::string_view name) const {
  const std::string_view stored_name = FindName(id);
  if (stored_name.empty() || stored_name == name) return !stored_name.empty();
  throw InputError(fmt::format(R"(the site names "{}" and "{}" hash to the same id {}; rename one)",
                               name, stored_name, id));
}

}  // namespace spantree
