// The JSON bodies of analysis queries and their responses.
#pragma once

#include <span>
#include <string>

#include "graph/analysis.h"

namespace spantree {

// Parsing stops after the first id above kMaxLinksPerQuery. Throws InputError.
std::vector<LinkId> ParseLinkIds(std::string_view json);
std::string FormatLinkIds(std::span<const LinkId> link_ids);
// The body of POST /v1/sites/links. Parsing stops after the first site above kMaxSitesPerQuery.
std::vector<SiteId> ParseSites(std::string_view json, struct SiteResolver& resolver);
std::string FormatSites(std::span<const SiteId> sites);
std::string DescribeSiteLimit();

std::string FormatTreePath(const AnalysisResult& result);
// `result` has one link.
std::string FormatSingleLink(const AnalysisResult& result, bool has_tolerance);
std::string FormatLinkBatch(const AnalysisResult& result, bool has_tolerance);
std::string FormatNoOps(const AnalysisResult& result, VersionRange versions);

}  // namespace spantree
