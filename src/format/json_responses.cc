#include "format/json_responses.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/json.hpp>

#include "format/fields.h"
#include "format/text_builder.h"
#include "graph/change_kinds.h"
#include "graph/check.h"

namespace spantree {
namespace {

namespace json = boost::json;

void AppendSummaryFields(const TreeSummary& summary, std::string_view total_text,
                         std::string& output) {
  output.append(R"("total_cost":")").append(total_text);
  AppendText(output, R"(","link_count":)", summary.link_count, R"(,"site_count":)",
             summary.site_count, R"(,"component_count":)", summary.component_count);
}

void AppendBothSummaries(const TreeSummary& before, const TreeSummary& after, std::string& output) {
  AppendSummaryFields(before, before.total_cost.ToString(), output.append(R"("before":{)"));
  AppendSummaryFields(after, after.total_cost.ToString(), output.append(R"(},"after":{)"));
  output += '}';
}

void AppendRepricedLinks(const ChangeKinds& kinds, std::string& output) {
  auto old_link = kinds.repriced_at_old_costs.begin();
  AppendJsonArray(kinds.repriced, output, [&](const Link& link, std::string& text) {
    AppendLinkJson(link, text);
    text.pop_back();
    AppendText(text, R"(,"old_cost":")", (old_link++)->cost, R"("})");
  });
}

void AppendChangeFields(const ChangeKinds& kinds, std::string& output) {
  AppendJsonArray(kinds.entered, output.append(R"("entered":)"), AppendLinkJson);
  AppendJsonArray(kinds.left, output.append(R"(,"left":)"), AppendLinkJson);
  AppendRepricedLinks(kinds, output.append(R"(,"repriced":)"));
}

// Every result carries the version, so that it has the same shape alone and in a batch.
class ResultWriter {
 public:
  explicit ResultWriter(Version version) { AppendText(prefix_, R"({"version":)", version, ","); }

  void operator()(const QueryResult& result, std::string& output) {
    output += prefix_;
    std::visit([&](const auto& value) { AppendFields(value, output); }, result);
    output += '}';
  }
  const std::string& prefix() const { return prefix_; }

 private:
  void AppendFields(const TreeSummary& summary, std::string& output) {
    // Converting a total takes far longer than anything else, and one version has only one.
    if (total_text_.empty()) total_text_ = summary.total_cost.ToString();
    AppendSummaryFields(summary, total_text_, output);
  }
  static void AppendFields(const InTreeResult& result, std::string& output) {
    output += result.in_tree ? R"("in_tree":true)" : R"("in_tree":false)";
  }
  static void AppendFields(const PathMaxResult& result, std::string& output) {
    output += result.connected ? R"("connected":true,"link":)" : R"("connected":false,"link":)";
    if (result.link) {
      AppendLinkJson(*result.link, output);
    } else {
      output += "null";
    }
  }

  std::string prefix_;
  std::string total_text_;
};

json::value ParseDocument(std::string_view text) {
  return json::parse(text, json::make_shared_resource<json::monotonic_resource>(4 * text.size()));
}

std::string_view GetString(const json::value& object, std::string_view name) {
  return object.at(name).as_string();
}

uint64_t GetId(const json::value& object, std::string_view name) {
  return ParseUnsigned(name, GetString(object, name));
}

uint64_t GetNumber(const json::value& object, std::string_view name) {
  return object.at(name).to_number<uint64_t>();
}

Link DecodeLink(const json::value& object) {
  return {LinkId(GetId(object, "link_id")), SiteId(GetId(object, "site_a")),
          SiteId(GetId(object, "site_b")), Cost::Parse(GetString(object, "cost"))};
}

template <class Decode>
auto DecodeArray(const json::value& array, Decode decode) {
  std::vector<decltype(decode(array))> elements;
  elements.reserve(array.as_array().size());
  for (const json::value& element : array.as_array()) elements.push_back(decode(element));
  return elements;
}

TreeSummary DecodeSummary(const json::value& object) {
  return {TotalCost::Parse(GetString(object, "total_cost")), GetNumber(object, "link_count"),
          GetNumber(object, "site_count"), GetNumber(object, "component_count")};
}

QueryResult DecodeResult(const json::value& object) {
  if (const json::value* in_tree = object.as_object().if_contains("in_tree")) {
    return InTreeResult{in_tree->as_bool()};
  }
  if (const json::value* link = object.as_object().if_contains("link")) {
    return PathMaxResult{object.at("connected").as_bool(),
                         link->is_null() ? std::nullopt : std::optional(DecodeLink(*link))};
  }
  return DecodeSummary(object);
}

Error DecodeError(const json::value& document) {
  const json::value& object = document.at("error");
  Error error{.message = std::string(GetString(object, "message"))};
  // An unknown code stays INTERNAL.
  wire::ErrorCode_Parse(boost::to_upper_copy(std::string(GetString(object, "code"))), &error.code);
  if (const json::value* flag = object.as_object().if_contains("is_size_refusal"))
    error.is_size_refusal = flag->as_bool();
  return error;
}

}  // namespace

void AppendLinkJson(const Link& link, std::string& output) {
  AppendText(output, R"({"link_id":")", link.id, R"(","site_a":")", link.site_a, R"(","site_b":")",
             link.site_b, R"(","cost":")", link.cost, R"("})");
}

std::vector<Link> TakeLinks(json::object& object, std::string_view name) {
  std::vector<Link> links;
  if (const json::value* member = object.if_contains(name)) {
    if (member->is_array()) links = DecodeArray(*member, DecodeLink);
    if (member->is_object()) links = {DecodeLink(*member)};
  }
  object.stable_erase(name);
  return links;
}

std::string FormatSession(SessionId session) {
  return fmt::format("{{\"session\":\"{}\"}}\n", session);
}

SessionId ParseSession(std::string_view json) {
  return SessionId(GetId(ParseDocument(json), "session"));
}

std::string FormatVersionRange(VersionRange range) {
  return fmt::format("{{\"first_version\":{},\"version\":{}}}\n", range.first, range.last);
}

std::string FormatStagedVersionRange(VersionRange range) {
  return fmt::format("{{\"first_staged_version\":{},\"staged_version\":{}}}\n", range.first,
                     range.last);
}

VersionRange ParseVersionRange(std::string_view json) {
  const json::value document = ParseDocument(json);
  if (document.is_object() && document.get_object().contains("staged_version")) {
    return {Version(GetNumber(document, "first_staged_version")),
            Version(GetNumber(document, "staged_version"))};
  }
  return {Version(GetNumber(document, "first_version")), Version(GetNumber(document, "version"))};
}

std::string FormatSingleResult(const QueryResults& results) {
  SPANTREE_CHECK(results.results.size() == 1, "result_count={}", results.results.size());
  std::string output;
  output.reserve(256);
  ResultWriter(results.version)(results.results[0], output);
  output += '\n';
  return output;
}

std::string FormatBatchResults(const QueryResults& results) {
  ResultWriter writer(results.version);
  std::string output = writer.prefix() + R"("results":)";
  output.reserve(results.results.size() * 128);
  AppendJsonArray(results.results, output, std::ref(writer));
  output += "}\n";
  return output;
}

QueryResults ParseQueryResults(std::string_view json) {
  const json::value document = ParseDocument(json);
  const Version version(GetNumber(document, "version"));
  const json::value* results = document.as_object().if_contains("results");
  if (results == nullptr) return {version, {DecodeResult(document)}};
  return {version, DecodeArray(*results, DecodeResult)};
}

std::string FormatTreeChange(const TreeChange& change) {
  std::string output;
  TreeChangeFormatter(change, std::nullopt).AppendPart(SIZE_MAX, output);
  return output;
}

TreeChangeFormatter::TreeChangeFormatter(const TreeChange& change,
                                         std::optional<size_t> max_link_count)
    : change_(change), prefix_("{") {
  const ChangeKinds kinds = SplitByKind(change);
  lists_ = {{{R"(,"removed":[)", change.removed},
             {R"(],"added":[)", change.added},
             {R"(],"entered_ids":[)", kinds.entered, true},
             {R"(],"left_ids":[)", kinds.left, true},
             {R"(],"repriced_ids":[)", kinds.repriced, true}}};
  if (max_link_count) {
    AppendText(prefix_, R"("removed_count":)", change.removed.size(), R"(,"added_count":)",
               change.added.size(), R"(,"entered_count":)", kinds.entered.size(),
               R"(,"left_count":)", kinds.left.size(), R"(,"repriced_count":)",
               kinds.repriced.size(), ",");
  }
  AppendText(prefix_, R"("from_version":)", change.from_version, R"(,"version":)", change.version);
  if (change.removed.size() + change.added.size() <= max_link_count.value_or(SIZE_MAX)) return;
  std::vector<LinkId> ids;
  std::ranges::transform(change.removed, std::back_inserter(ids), &Link::id);
  std::ranges::transform(change.added, std::back_inserter(ids), &Link::id);
  const auto first_omitted = ids.begin() + static_cast<ptrdiff_t>(*max_link_count);
  std::ranges::nth_element(ids, first_omitted);
  first_omitted_id_ = *first_omitted;
}

bool TreeChangeFormatter::AppendPart(size_t max_bytes, std::string& output) {
  output += std::exchange(prefix_, {});
  for (auto& [opening, links, has_only_ids] : lists_) {
    if (!opening.empty()) needs_comma_ = false;
    output += std::exchange(opening, {});
    for (; !links.empty(); links = links.subspan(1)) {
      if (output.size() >= max_bytes) return false;
      const Link& link = links.front();
      if (first_omitted_id_ && link.id >= *first_omitted_id_) continue;
      if (std::exchange(needs_comma_, true)) output += ',';
      has_only_ids ? AppendText(output, "\"", link.id, "\"") : AppendLinkJson(link, output);
    }
  }
  output.append(R"(],"total_cost":")").append(change_.total_cost.ToString()).append("\"}\n");
  return true;
}

Result<TreeChange> ParseWatchLine(std::string_view json) {
  const json::value document = ParseDocument(json);
  if (document.as_object().contains("error")) return DecodeError(document);
  return TreeChange{Version(GetNumber(document, "from_version")),
                    Version(GetNumber(document, "version")),
                    DecodeArray(document.at("removed"), DecodeLink),
                    DecodeArray(document.at("added"), DecodeLink),
                    TotalCost::Parse(GetString(document, "total_cost"))};
}

std::array<std::string, 3> FormatChangeArrays(const ChangeKinds& kinds) {
  std::array<std::string, 3> arrays;
  AppendJsonArray(kinds.entered, arrays[0], AppendLinkJson);
  AppendJsonArray(kinds.left, arrays[1], AppendLinkJson);
  AppendRepricedLinks(kinds, arrays[2]);
  return arrays;
}

std::string FormatDiffHeader(const TreeDiffHeader& header) {
  std::string output;
  AppendText(output, R"({"from_version":)", header.from_version, R"(,"version":)", header.version,
             ",");
  AppendBothSummaries(header.before, header.after, output);
  return output + "}\n";
}

std::string FormatDiffPart(const TreeDiffPart& part) {
  std::string output = "{";
  output.reserve(128 * part.CountLinks());
  AppendChangeFields(part.GetKinds(), output);
  return std::move(output) + "}\n";
}

std::string FormatDiffCounts(const TreeDiffCounts& counts) {
  std::string output;
  AppendText(output, R"({"entered_count":)", counts.entered_count, R"(,"left_count":)",
             counts.left_count, R"(,"repriced_count":)", counts.repriced_count, "}\n");
  return output;
}

std::variant<TreeDiffHeader, TreeDiffPart, TreeDiffCounts, Error> ParseDiffLine(
    std::string_view json) {
  const json::value document = ParseDocument(json);
  const json::object& fields = document.as_object();
  if (fields.contains("error")) return DecodeError(document);
  if (fields.contains("from_version")) {
    return TreeDiffHeader{
        Version(GetNumber(document, "from_version")), Version(GetNumber(document, "version")),
        DecodeSummary(document.at("before")), DecodeSummary(document.at("after"))};
  }
  if (fields.contains("entered_count")) {
    return TreeDiffCounts{GetNumber(document, "entered_count"), GetNumber(document, "left_count"),
                          GetNumber(document, "repriced_count")};
  }
  TreeDiffPart part{DecodeArray(document.at("entered"), DecodeLink),
                    DecodeArray(document.at("left"), DecodeLink),
                    DecodeArray(document.at("repriced"), DecodeLink)};
  part.repriced_at_old_costs = part.repriced;
  auto old_link = part.repriced_at_old_costs.begin();
  for (const json::value& object : document.at("repriced").as_array())
    (old_link++)->cost = Cost::Parse(GetString(object, "old_cost"));
  return part;
}

std::string FormatWhatIf(const WhatIfResult& result) {
  const ChangeKinds kinds = SplitByKind(result.change);
  std::string output;
  output.reserve(128 * (result.change.added.size() + kinds.left.size()));
  AppendText(output, R"({"version":)", result.change.version, ",");
  AppendBothSummaries(result.before, result.after, output);
  AppendChangeFields(kinds, output.append(","));
  AppendJsonArray(result.no_op_indexes, output.append(R"(,"no_op_indexes":)"),
                  [](uint64_t index, std::string& text) { AppendText(text, index); });
  output += "}\n";
  return output;
}

WhatIfResult ParseWhatIf(std::string_view json) {
  const json::value document = ParseDocument(json);
  const Version version(GetNumber(document, "version"));
  WhatIfResult result{DecodeSummary(document.at("before")), DecodeSummary(document.at("after"))};
  result.change = {version, version, DecodeArray(document.at("left"), DecodeLink),
                   DecodeArray(document.at("entered"), DecodeLink), result.after.total_cost};
  for (const json::value& object : document.at("repriced").as_array()) {
    const Link& link = result.change.added.emplace_back(DecodeLink(object));
    result.change.removed.emplace_back(link).cost = Cost::Parse(GetString(object, "old_cost"));
  }
  result.no_op_indexes = json::value_to<std::vector<uint32_t>>(document.at("no_op_indexes"));
  return result;
}

std::string GetErrorCodeName(wire::ErrorCode code) {
  return boost::to_lower_copy(wire::ErrorCode_Name(code));
}

std::string FormatError(const Error& error) {
  json::object fields = {{"code", GetErrorCodeName(error.code)}, {"message", error.message}};
  if (error.is_size_refusal) fields["is_size_refusal"] = *error.is_size_refusal;
  if (error.committed_version) fields["committed_version"] = *error.committed_version;
  return fmt::format("{{\"error\":{}}}\n", json::serialize(fields));
}

Error ParseError(std::string_view json) { return DecodeError(ParseDocument(json)); }

}  // namespace spantree
