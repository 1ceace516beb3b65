#include "format/json_responses.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/json.hpp>

#include "format/fields.h"
#include "format/text_builder.h"
#include "graph/check.h"

namespace spantree {
namespace {

namespace json = boost::json;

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
    output.append(R"("total_cost":")").append(total_text_);
    AppendText(output, R"(","link_count":)", summary.link_count, R"(,"site_count":)",
               summary.site_count, R"(,"component_count":)", summary.component_count);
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

QueryResult DecodeResult(const json::value& object) {
  if (const json::value* in_tree = object.as_object().if_contains("in_tree")) {
    return InTreeResult{in_tree->as_bool()};
  }
  if (const json::value* link = object.as_object().if_contains("link")) {
    return PathMaxResult{object.at("connected").as_bool(),
                         link->is_null() ? std::nullopt : std::optional(DecodeLink(*link))};
  }
  return TreeSummary{TotalCost::Parse(GetString(object, "total_cost")),
                     GetNumber(object, "link_count"), GetNumber(object, "site_count"),
                     GetNumber(object, "component_count")};
}

Error DecodeError(const json::value& document) {
  const json::value& object = document.at("error");
  Error error{.message = std::string(GetString(object, "message"))};
  // An unknown code stays INTERNAL.
  wire::ErrorCode_Parse(boost::to_upper_copy(std::string(GetString(object, "code"))), &error.code);
  return error;
}

}  // namespace

void AppendLinkJson(const Link& link, std::string& output) {
  AppendText(output, R"({"link_id":")", link.id, R"(","site_a":")", link.site_a, R"(","site_b":")",
             link.site_b, R"(","cost":")", link.cost, R"("})");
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
  if (max_link_count) {
    AppendText(prefix_, R"("removed_count":)", change.removed.size(), R"(,"added_count":)",
               change.added.size(), ",");
  }
  AppendText(prefix_, R"("from_version":)", change.from_version, R"(,"version":)", change.version,
             R"(,"removed":[)");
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
  for (;;) {
    for (; !remaining_links_.empty(); remaining_links_ = remaining_links_.subspan(1)) {
      if (output.size() >= max_bytes) return false;
      const Link& link = remaining_links_.front();
      if (first_omitted_id_ && link.id >= *first_omitted_id_) continue;
      if (std::exchange(needs_comma_, true)) output += ',';
      AppendLinkJson(link, output);
    }
    if (std::exchange(is_in_added_links_, true)) break;
    output += R"(],"added":[)";
    remaining_links_ = change_.added;
    needs_comma_ = false;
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

std::string GetErrorCodeName(wire::ErrorCode code) {
  return boost::to_lower_copy(wire::ErrorCode_Name(code));
}

std::string FormatError(const Error& error) {
  const json::object fields = {{"code", GetErrorCodeName(error.code)}, {"message", error.message}};
  return fmt::format("{{\"error\":{}}}\n", json::serialize(fields));
}

Error ParseError(std::string_view json) { return DecodeError(ParseDocument(json)); }

}  // namespace spantree
