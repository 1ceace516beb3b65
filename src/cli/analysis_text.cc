#include "cli/analysis_text.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

namespace spantree {
namespace {

std::string_view GetText(const boost::json::value& object, std::string_view name) {
  return object.at(name).as_string();
}

std::string DescribeLink(const boost::json::value& link) {
  if (link.is_null()) return "null";
  return fmt::format("{} ({} - {}, cost {})", GetText(link, "link_id"), GetText(link, "site_a"),
                     GetText(link, "site_b"), GetText(link, "cost"));
}

std::string DescribeSwap(const boost::json::value& tolerance) {
  const std::string_view kind = GetText(tolerance, "kind");
  if (kind == "absent") return "the link does not exist";
  if (kind == "self_loop") return "a self-loop is outside the tree at any cost";
  if (kind == "bridge") return "a bridge is in the tree at any cost";
  const bool is_inclusive = tolerance.at("swaps_at_equal_cost").as_bool();
  return fmt::format(fmt::runtime(kind == "tree" ? "at cost >{} {} it is replaced by link {}"
                                                 : "at cost <{} {} it replaces link {}"),
                     is_inclusive ? "=" : "", GetText(tolerance, "swap_cost"),
                     DescribeLink(tolerance.at("swap_link")));
}

}  // namespace

std::string FormatPathText(const boost::json::value& path) {
  const boost::json::array& links = path.at("links").as_array();
  std::string text = fmt::format("version: {}\nconnected: {}\ntotal_cost: {}\nlink_count: {}\n",
                                 serialize(path.at("version")), serialize(path.at("connected")),
                                 GetText(path, "total_cost"), links.size());
  for (const boost::json::value& link : links) text += "link: " + DescribeLink(link) + '\n';
  return text;
}

std::string FormatToleranceText(const boost::json::value& tolerance) {
  return fmt::format("version: {}\nlink: {}\nin_tree: {}\ntolerance: {}\n",
                     serialize(tolerance.at("version")), DescribeLink(tolerance.at("link")),
                     serialize(tolerance.at("in_tree")), DescribeSwap(tolerance));
}

}  // namespace spantree
