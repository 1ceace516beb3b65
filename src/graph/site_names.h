// Names of sites. A name's site id is a hash of its bytes, so it is the same in every cluster and a
// cached name is never wrong. A table refuses a second name for one id, so no two names share a
// site. The hash and the limits are part of the on-disk format.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "graph/ids.h"

namespace spantree {

inline constexpr size_t kMaxSiteNameCount = 250'000;
inline constexpr size_t kMaxSiteNameTableBytes = 8 << 20;
// The top 16 bits of every named site's id. Other ids need no lookup.
inline constexpr uint64_t kNamedSiteTag = 0x5a17;

constexpr bool MayHaveName(SiteId id) { return id.value >> 48 == kNamedSiteTag; }
SiteId HashSiteName(std::string_view name);
// Splits SiteNameTable::lines().
std::vector<std::string_view> SplitSiteNames(std::string_view lines);

class SiteNameTable {
 public:
  // `name` is not empty and has no line feed. Throws InputError for a collision or a full table.
  SiteId AddName(std::string_view name);
  void AddLines(std::string_view lines);
  // Returns those of `lines` that AddLines would add, or throws what it would throw.
  std::string FindNewLines(std::string_view lines) const;
  // Empty if `id` has no name. Valid until the next addition.
  std::string_view FindName(SiteId id) const;

  // The names in the order of their addition, each followed by a line feed.
  const std::string& lines() const { return lines_; }

 private:
  bool ContainsName(SiteId id, std::string_view name) const;

  std::string lines_;
  boost::unordered_flat_map<SiteId, uint32_t> offsets_;
};

}  // namespace spantree
