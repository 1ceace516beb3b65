#include <boost/json.hpp>

#include "format/fields.h"
#include "http/handlers.h"
#include "http/metrics_text.h"
#include "log/version_gap.h"

namespace spantree {
namespace {

namespace json = boost::json;

std::string FormatStatus(const ClusterStatus& status, const HttpServerOptions& options) {
  json::array services;
  for (const ServiceStatus& service : status.services) {
    services.push_back(json::object{{"node", service.node},
                                    {"role", service.role},
                                    {"state", service.state},
                                    {"software_version", service.software_version},
                                    {"metrics", json::value_from(service.metrics)}});
  }
  std::vector<std::string> problems = status.problems;
  if (const auto mismatch = options.protocol->DescribeMismatch()) {
    problems.insert(problems.begin(), *mismatch);
  }
  json::object document = {
      {"node", options.node},
      {"generation_id", std::to_string(options.get_generation_id())},
      {"leader", status.leader},
      {"coordinator", status.coordinator ? json::value(*status.coordinator) : json::value()},
      {"available", status.is_available},
      {"healthy", status.is_healthy},
      {"version", status.bounds.last_version.value},
      {"visible_version", GetVisibleVersion(status.bounds).value},
      {"epoch", status.bounds.last_epoch.value},
      {"truncated_version", status.bounds.truncated_version.value},
      {"origin_version",
       std::max(status.bounds.base_version, GetGapEnd(status.bounds.lost_versions.EncodeRanges()))
           .value},
      {"protocol_version", options.protocol->active_version()},
      {"problems", json::value_from(problems)},
      {"services", std::move(services)}};
  if (!status.is_available) document["outage_cause"] = status.outage_cause;
  if (const uint64_t origin_id = status.bounds.lost_versions.origin_cluster_id())
    document["origin_cluster_id"] = std::to_string(origin_id);
  return json::serialize(document) + '\n';
}

// Nodes of another protocol version look unreachable, so `error` would suggest a recovery.
Response MakeStatusErrorResponse(Connection& connection, Error error) {
  error.message = connection.context().options.protocol->DescribeMismatch().value_or(error.message);
  return MakeErrorResponse(error);
}

StatusDetail ParseStatusDetail(std::string_view text) {
  if (text == "node") return StatusDetail::kNode;
  if (text == "standard") return StatusDetail::kStandard;
  if (text == "full") return StatusDetail::kFull;
  throw InputError(fmt::format("detail is {}; expected node, standard or full", QuoteValue(text)));
}

}  // namespace

HandlerResult HandleStatus(Connection& connection, Request& request) {
  const StatusDetail detail =
      ParseStatusDetail(request.target.FindParameter("detail").value_or("standard"));
  const auto status = co_await connection.CallApi<ClusterStatus>(&Api::GetStatus, detail);
  if (!status) co_return MakeStatusErrorResponse(connection, status.error());
  connection.RaiseVersionFloor(GetVisibleVersion(status->bounds));
  co_return Response{FormatStatus(*status, connection.context().options)};
}

HandlerResult HandleEndpoints(Connection& connection, Request&) {
  const auto endpoints = co_await connection.CallApi<ClusterEndpoints>(&Api::GetEndpoints);
  if (!endpoints) co_return MakeErrorResponse(endpoints.error());
  const UrlReplacements& replacements = connection.context().options.url_replacements;
  json::array urls;
  for (const NodeUrl& url : endpoints->active_urls) {
    urls.emplace_back(GetCurrentUrl(replacements, url));
  }
  const json::object document = {{"cluster_id", std::to_string(endpoints->cluster_id)},
                                 {"own_endpoint", GetCurrentUrl(replacements, endpoints->own_url)},
                                 {"endpoints", std::move(urls)}};
  co_return Response{json::serialize(document) + '\n'};
}

HandlerResult HandleClusterId(Connection& connection, Request&) {
  const auto endpoints = co_await connection.CallApi<ClusterEndpoints>(&Api::GetEndpoints);
  if (!endpoints) co_return MakeErrorResponse(endpoints.error());
  co_return Response{fmt::format("{{\"cluster_id\":\"{}\"}}\n", endpoints->cluster_id)};
}

HandlerResult HandleHealth(Connection& connection, Request&) {
  const auto version = co_await connection.CallApi<Version>(&Api::CheckReadiness);
  if (!version) co_return MakeStatusErrorResponse(connection, version.error());
  connection.RaiseVersionFloor(*version);
  co_return Response{fmt::format("{{\"ready\":true,\"version\":{},\"protocol_version\":{}}}\n",
                                 *version,
                                 connection.context().options.protocol->active_version())};
}

HandlerResult HandleLiveness(Connection&, Request&) { co_return Response{"{\"live\":true}\n"}; }

HandlerResult HandleMetrics(Connection& connection, Request&) {
  const auto status =
      co_await connection.CallApi<ClusterStatus>(&Api::GetStatus, StatusDetail::kUnprobed);
  const auto node = co_await connection.CallApi<NodeStatus>(&Api::GetNodeStatus);
  if (!node) co_return MakeErrorResponse(node.error());
  const ServerContext& context = connection.context();
  // Only this node's forest replica is asked, so that a scrape never waits for a read.
  const Query query = TotalQuery{};
  const auto total = context.try_answer_locally ? context.try_answer_locally({&query, 1}, Version())
                                                : std::nullopt;
  const auto* tree = total ? &std::get<TreeSummary>(total->results.at(0)) : nullptr;
  co_return Response{.body = FormatMetrics(context.counters, context.change_cache->GetByteCount(),
                                           context.options.tls, *context.options.protocol, *node,
                                           status ? &*status : nullptr, tree),
                     .content_type = "text/plain; version=0.0.4"};
}

}  // namespace spantree
