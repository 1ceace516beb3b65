#include "http/look_alike_cache.h"

namespace spantree {

wire::SiteIds LookAlikeCache::MakePageRequest() {
  const std::scoped_lock lock(mutex_);
  wire::SiteIds request;
  request.set_known_byte_count(index_.lines().size());
  request.set_known_checksum(checksum_);
  return request;
}

std::optional<SiteResolver::Variants> LookAlikeCache::FindVariants(
    const wire::SiteIds& request, const wire::CatalogReply& page,
    std::span<const SiteResolver::KeyedName> names) {
  const std::scoped_lock lock(mutex_);
  if (!AddPage(request, page) || page.has_more_site_names()) return std::nullopt;
  SiteResolver::Variants variants;
  for (const auto& [id, key] : names) {
    if (std::string variant = index_.FindVariant(key); !variant.empty())
      variants.emplace(id, std::move(variant));
  }
  return variants;
}

// Concurrent requests get overlapping pages. Only a recovery removes stored names.
bool LookAlikeCache::AddPage(const wire::SiteIds& request, const wire::CatalogReply& page) {
  const std::string_view indexed_lines = index_.lines();
  const std::string_view lines = page.site_names();
  const size_t offset = page.site_name_offset();
  if (offset > indexed_lines.size()) return false;
  const std::string_view overlap = indexed_lines.substr(offset, lines.size());
  const bool is_continuation = offset == request.known_byte_count() && lines.starts_with(overlap);
  if (is_continuation && overlap.size() == lines.size()) return true;
  if (is_continuation) {
    index_.AddLines(lines.substr(overlap.size()));
  } else {
    index_ = {};
  }
  checksum_ = ComputeChecksum(index_.lines());
  return is_continuation;
}

}  // namespace spantree
