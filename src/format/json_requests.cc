#include "format/json_requests.h"

#include "format/fields.h"
#include "format/json_table.h"
#include "format/site_fields.h"
#include "format/text_builder.h"
#include "graph/check.h"

namespace spantree {
namespace {

using Columns = std::span<const std::string_view>;

constexpr std::array<std::string_view, 2> kUpdatesScalarNames = {"session", "sequence"};
constexpr std::array<std::string_view, 3> kQueriesScalarNames = {"min_version", "consistency",
                                                                 "at_version"};
// After the first, these have the indices of UpdateField.
constexpr std::array<std::string_view, 4> kQueryFieldNames = {"type", "link_id", "site_a",
                                                              "site_b"};

Query ParseQuery(Columns columns, SiteResolver* resolver) {
  const std::string_view type = columns[0];
  const auto parse_site = [&](UpdateField field) {
    return resolver != nullptr ? resolver->ResolveSite(kQueryFieldNames[field], columns[field])
                               : ParseSite(kQueryFieldNames[field], columns[field], nullptr);
  };
  const auto check_unused = [&](std::initializer_list<UpdateField> fields) {
    for (const UpdateField field : fields) {
      if (columns[field].empty()) continue;
      throw InputError(fmt::format("{} {} must be empty for type {}", kQueryFieldNames[field],
                                   QuoteValue(columns[field]), type));
    }
  };
  if (type == "in_tree") {
    check_unused({kSiteAField, kSiteBField});
    return InTreeQuery{LinkId(ParseUnsigned("link_id", columns[kLinkIdField]))};
  }
  if (type == "path_max") {
    check_unused({kLinkIdField});
    return PathMaxQuery{parse_site(kSiteAField), parse_site(kSiteBField)};
  }
  if (type == "total") {
    check_unused({kLinkIdField, kSiteAField, kSiteBField});
    return TotalQuery{};
  }
  throw InputError(fmt::format("type {} is not total, in_tree or path_max", QuoteValue(type)));
}

void AppendUpdate(const Update& update, std::string& output) {
  const Link& link = update.link;
  if (update.operation == Operation::kPut) {
    AppendText(output, R"({"op":"put","link_id":")", link.id, R"(","site_a":")", link.site_a,
               R"(","site_b":")", link.site_b, R"(","cost":")", link.cost, R"("})");
  } else if (update.operation == Operation::kDelete) {
    AppendText(output, R"({"op":"delete","link_id":")", link.id, R"("})");
  } else {
    AppendText(output, R"({"op":"reprice","link_id":")", link.id, R"(","cost":")", link.cost,
               R"("})");
  }
}

void AppendQuery(const Query& query, std::string& output) {
  if (const auto* in_tree = std::get_if<InTreeQuery>(&query)) {
    AppendText(output, R"({"type":"in_tree","link_id":")", in_tree->link_id, R"("})");
  } else if (const auto* path_max = std::get_if<PathMaxQuery>(&query)) {
    AppendText(output, R"({"type":"path_max","site_a":")", path_max->site_a, R"(","site_b":")",
               path_max->site_b, R"("})");
  } else {
    output += R"({"type":"total"})";
  }
}

}  // namespace

UpdatesRequest ParseUpdatesRequest(std::string_view json, SiteNameCollector* site_names) {
  UpdatesRequest request;
  const std::vector<std::string> scalars = ParseJsonTable(
      json, {kUpdatesScalarNames, "updates", kUpdateFieldNames, kMaxUpdatesPerRequest},
      [&](Columns columns) { request.updates.push_back(ParseUpdate(columns, site_names)); });
  if (!scalars[0].empty()) request.session = SessionId(ParseUnsigned("session", scalars[0]));
  if (!scalars[1].empty()) request.sequence = ParseUnsigned("sequence", scalars[1]);
  return request;
}

QueriesRequest ParseQueriesRequest(std::string_view json, SiteResolver* resolver) {
  QueriesRequest request;
  const std::vector<std::string> scalars = ParseJsonTable(
      json, {kQueriesScalarNames, "queries", kQueryFieldNames, kMaxQueriesPerRequest},
      [&](Columns columns) { request.queries.push_back(ParseQuery(columns, resolver)); });
  if (!scalars[0].empty()) request.min_version = Version(ParseUnsigned("min_version", scalars[0]));
  if (!scalars[1].empty()) request.consistency = ParseConsistency(scalars[1]);
  if (!scalars[2].empty()) request.at_version = Version(ParseUnsigned("at_version", scalars[2]));
  return request;
}

std::string FormatUpdatesRequest(const UpdatesRequest& request) {
  std::string output = "{";
  if (request.session) AppendText(output, R"("session":")", *request.session, R"(",)");
  if (request.sequence) AppendText(output, R"("sequence":)", *request.sequence, ",");
  output += R"("updates":)";
  AppendJsonArray(request.updates, output, AppendUpdate);
  output += '}';
  return output;
}

std::string FormatQueriesRequest(std::span<const Query> queries) {
  std::string output = R"({"queries":)";
  AppendJsonArray(queries, output, AppendQuery);
  output += '}';
  return output;
}

}  // namespace spantree
