#include "format/json_analysis.h"

#include "format/fields.h"
#include "format/json_responses.h"
#include "format/json_table.h"
#include "format/site_fields.h"
#include "format/text_builder.h"

namespace spantree {
namespace {

void AppendOptionalLink(const std::optional<Link>& link, std::string& output) {
  if (link) return AppendLinkJson(*link, output);
  output += "null";
}

std::string_view GetKindName(const LinkDetails& details) {
  if (!details.link) return "absent";
  if (details.in_tree) return details.swap_link ? "tree" : "bridge";
  return details.swap_link ? "non_tree" : "self_loop";
}

void AppendTolerance(const LinkDetails& details, std::string& output) {
  output.append(R"(,"kind":")").append(GetKindName(details)).append(R"(","swap_link":)");
  AppendOptionalLink(details.swap_link, output);
  if (!details.swap_link) {
    output += R"(,"swap_cost":null,"swaps_at_equal_cost":null)";
    return;
  }
  // At equal costs, the link with the lower id is in the tree.
  const bool wins_tie = details.link->id < details.swap_link->id;
  AppendText(output, R"(,"swap_cost":")", details.swap_link->cost, R"(","swaps_at_equal_cost":)");
  output += wins_tie != details.in_tree ? "true" : "false";
}

void AppendLinkDetails(Version version, const LinkDetails& details, bool has_tolerance,
                       std::string& output) {
  AppendText(output, R"({"version":)", version, R"(,"link":)");
  AppendOptionalLink(details.link, output);
  output += details.in_tree ? R"(,"in_tree":true)" : R"(,"in_tree":false)";
  if (has_tolerance) AppendTolerance(details, output);
  output += '}';
}

}  // namespace

std::vector<LinkId> ParseLinkIds(std::string_view json) {
  constexpr std::array<std::string_view, 1> kColumnNames = {"link_id"};
  std::vector<LinkId> link_ids;
  ParseJsonTable(json, {{}, "links", kColumnNames, kMaxLinksPerQuery}, [&](auto columns) {
    link_ids.emplace_back(ParseUnsigned("link_id", columns[0]));
  });
  return link_ids;
}

std::string FormatLinkIds(std::span<const LinkId> link_ids) {
  std::string output = R"({"links":)";
  AppendJsonArray(link_ids, output, [](LinkId id, std::string& text) {
    AppendText(text, R"({"link_id":")", id, R"("})");
  });
  return output + '}';
}

std::vector<SiteId> ParseSites(std::string_view json, SiteResolver& resolver) {
  constexpr std::array<std::string_view, 1> kColumnNames = {"site"};
  std::vector<SiteId> sites;
  ParseJsonTable(json, {{}, "sites", kColumnNames, kMaxSitesPerQuery},
                 [&](auto columns) { sites.push_back(resolver.ResolveSite("site", columns[0])); });
  return sites;
}

std::string FormatSites(std::span<const SiteId> sites) {
  std::string output = R"({"sites":)";
  AppendJsonArray(sites, output, [](SiteId site, std::string& text) {
    AppendText(text, R"({"site":")", site, R"("})");
  });
  return output + '}';
}

std::string DescribeSiteLimit() {
  return fmt::format("the request has more than {} sites; divide it, or export the whole graph",
                     kMaxSitesPerQuery);
}

std::string FormatTreePath(const AnalysisResult& result) {
  TotalCost total_cost;
  for (const Link& link : result.path.links) total_cost.Add(link.cost);
  std::string output = fmt::format(R"({{"version":{},"connected":{},"total_cost":"{}","links":)",
                                   result.version, result.path.connected, total_cost.ToString());
  AppendJsonArray(result.path.links, output, AppendLinkJson);
  output += "}\n";
  return output;
}

std::string FormatSingleLink(const AnalysisResult& result, bool has_tolerance) {
  std::string output;
  AppendLinkDetails(result.version, result.links.at(0), has_tolerance, output);
  return output + '\n';
}

std::string FormatLinkBatch(const AnalysisResult& result, bool has_tolerance) {
  std::string output;
  AppendText(output, R"({"version":)", result.version, R"(,"results":)");
  AppendJsonArray(result.links, output, [&](const LinkDetails& details, std::string& text) {
    AppendLinkDetails(result.version, details, has_tolerance, text);
  });
  output += "}\n";
  return output;
}

std::string FormatNoOps(const AnalysisResult& result, VersionRange versions) {
  std::string output;
  AppendText(output, R"({"first_version":)", versions.first, R"(,"version":)", versions.last,
             R"(,"no_op_versions":)");
  AppendJsonArray(result.no_op_versions, output,
                  [](Version version, std::string& text) { AppendText(text, version); });
  output += "}\n";
  return output;
}

}  // namespace spantree
