// A server's LookAlikeIndex of the stored names. A request with a new name extends it by the pages
// that the list has gained, so each stored name is folded once. Thread-safe.
#pragma once

#include <mutex>
#include <optional>
#include <span>

#include "format/look_alike_index.h"
#include "format/site_fields.h"
#include "io/checksum.h"
#include "wire/catalog.pb.h"

namespace spantree {

class LookAlikeCache {
 public:
  wire::SiteIds MakePageRequest();
  // Adds the reply to `request`. Returns the stored variants of `names` if the index then has all
  // stored names, and otherwise nullopt.
  std::optional<SiteResolver::Variants> FindVariants(
      const wire::SiteIds& request, const wire::CatalogReply& page,
      std::span<const SiteResolver::KeyedName> names);

 private:
  // Returns whether the index now includes the page.
  bool AddPage(const wire::SiteIds& request, const wire::CatalogReply& page);

  std::mutex mutex_;
  LookAlikeIndex index_;
  uint64_t checksum_ = ComputeChecksum("");  // Of the index's lines.
};

}  // namespace spantree
