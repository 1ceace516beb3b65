#include "format/json_subtrees.h"

#include <ranges>

#include "format/json_responses.h"
#include "format/text_builder.h"

namespace spantree {

Result<std::string> FormatSubtree(const SubtreesQuery& query, const AnalysisResult& result,
                                  size_t index) {
  const Subtree& subtree = result.subtrees.at(index);
  if (subtree.status == Subtree::Status::kFound) {
    return fmt::format(R"({{"version":{},"site_count":{},"total_cost":"{}"}})", result.version,
                       subtree.site_count, subtree.total_cost.ToString());
  }
  const bool is_in_tree = subtree.status == Subtree::Status::kOtherComponent;
  return Error{wire::NOT_FOUND,
               fmt::format("link {} is not in {} at version {}", query.link_ids.at(index),
                           is_in_tree ? "the component of root_site" : "the tree", result.version)};
}

std::string FormatSubtreeBatch(const SubtreesQuery& query, const AnalysisResult& result) {
  std::string output;
  AppendText(output, R"({"version":)", result.version, R"(,"results":)");
  AppendJsonArray(std::views::iota(size_t{0}, result.subtrees.size()), output,
                  [&](size_t index, std::string& text) {
                    const Result<std::string> element = FormatSubtree(query, result, index);
                    text += element ? *element : FormatError(element.error());
                    if (text.ends_with('\n')) text.pop_back();
                  });
  output += "}\n";
  return output;
}

std::string FormatConnectingSubtree(const AnalysisResult& result) {
  const auto& [component_count, links] = result.connecting_subtree;
  TotalCost total_cost;
  for (const Link& link : links) total_cost.Add(link.cost);
  std::string output =
      fmt::format(R"({{"version":{},"component_count":{},"total_cost":"{}","links":)",
                  result.version, component_count, total_cost.ToString());
  AppendJsonArray(links, output, AppendLinkJson);
  output += "}\n";
  return output;
}

}  // namespace spantree
