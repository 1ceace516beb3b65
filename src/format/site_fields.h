// Sites as text. Decimal digits without a leading zero are an id, and any other text is a name. An
// interface may refuse a name, but never reads it as an id, so a text means one site everywhere.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/site_name_collector.h"
#include "graph/analysis.h"
#include "graph/site_names.h"
#include "graph/tree_snapshot.h"

namespace spantree {

inline constexpr size_t kMaxSiteNameBytes = 255;

std::optional<SiteId> TryParseSiteId(std::string_view text);
// False for an empty text and for one that may be a damaged id, such as "-1" or "1.5".
bool ResemblesSiteName(std::string_view text);
// Throws an InputError that names `field_name` unless `text` is valid UTF-8.
void CheckUtf8(std::string_view field_name, std::string_view text);
// Throws an InputError that names `field_name` unless `text` may be the name of a site.
void CheckSiteName(std::string_view field_name, std::string_view text);
// Parses an id, or else a name, which it adds to `names`. Without `names` only ids are accepted.
SiteId ParseSite(std::string_view field_name, std::string_view text, SiteNameCollector* names);

// Parses the sites of queries in two passes. The first collects the ids of possible names. If there
// are any, the caller sets `stored_names` and repeats the pass, which rejects unknown names.
struct SiteResolver {
  struct KeyedName {
    SiteId id;
    uint64_t look_alike_key = 0;
  };
  // By the id of a new name.
  using Variants = boost::unordered_flat_map<SiteId, std::string>;

  SiteId ResolveSite(std::string_view field_name, std::string_view text);
  // A SiteNameCollector::StoredNameLookup, for the sites of updates.
  std::optional<bool> LookUpName(std::string_view name);
  // A SiteNameCollector::StoredVariantLookup. The first pass collects `keyed_names`. If any has a
  // stored variant, the caller sets `stored_variants` and repeats the pass.
  std::string LookUpVariant(std::string_view name, uint64_t key);

  std::vector<SiteId> name_ids;
  std::optional<SiteNameTable> stored_names;
  std::vector<KeyedName> keyed_names;
  std::optional<Variants> stored_variants;
};

// The sites of `links` that may have a name.
std::vector<SiteId> FindNamedSites(std::span<const Link> links);
std::vector<SiteId> FindNamedSites(std::span<const SiteComponent> rows);
std::vector<SiteId> FindNamedSites(const TreeDiffPart& part);
// For the JSON of this program's responses: the site_a and site_b values that may have a name.
std::vector<SiteId> FindNamedSites(std::string_view json);
// Replaces those values by their names.
std::string InsertSiteNames(std::string_view json, const SiteNameTable& names);

}  // namespace spantree
