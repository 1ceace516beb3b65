// Finds the typographic variants of a name among a growing list of names. A variant's plain
// spelling can be computed, but the variants of a spelling cannot.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>
#include <string_view>

#include "graph/ids.h"

namespace spantree {

// Equal for names that look alike. `folded_name` is a result of FoldLookAlikes, which can be eleven
// times as long as the name.
uint64_t ComputeLookAlikeKey(std::string_view folded_name);

class LookAlikeIndex {
 public:
  // `lines` are as in SiteNameTable.
  void AddLines(std::string_view lines);
  // Returns a name with this key that FoldLookAlikes changes, or an empty text.
  std::string FindVariant(uint64_t key) const;

  const std::string& lines() const { return lines_; }

 private:
  std::string lines_;
  boost::unordered_flat_map<uint64_t, size_t, ClientIdHash> offsets_by_key_;
};

}  // namespace spantree
