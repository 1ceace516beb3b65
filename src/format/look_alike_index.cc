#include "format/look_alike_index.h"

#include "format/unicode_text.h"
#include "graph/site_names.h"
#include "io/checksum.h"

namespace spantree {

uint64_t ComputeLookAlikeKey(std::string_view folded_name) { return ComputeChecksum(folded_name); }

void LookAlikeIndex::AddLines(std::string_view lines) {
  for (const std::string_view name : SplitSiteNames(lines)) {
    if (const std::string folded_name = FoldLookAlikes(name); folded_name != name)
      offsets_by_key_.emplace(ComputeLookAlikeKey(folded_name), lines_.size());
    lines_.append(name) += '\n';
  }
}

std::string LookAlikeIndex::FindVariant(uint64_t key) const {
  const auto position = offsets_by_key_.find(key);
  if (position == offsets_by_key_.end()) return {};
  const size_t offset = position->second;
  return lines_.substr(offset, lines_.find('\n', offset) - offset);
}

}  // namespace spantree
