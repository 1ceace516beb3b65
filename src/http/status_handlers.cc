#include <boost/json.hpp>

#include "format/fields.h"
#include "http/handlers.h"

namespace spantree {
namespace {

namespace json = boost::json;

std::string FormatStatus(const ClusterStatus& status, NodeId node) {
  json::array services;
  for (const ServiceStatus& service : status.services) {
    services.push_back(json::object{{"node", service.node},
                                    {"role", service.role},
                                    {"state", service.state},
                                    {"metrics", json::value_from(service.metrics)}});
  }
  const json::object document = {
      {"node", node},
      {"leader", status.leader},
      {"coordinator", status.coordinator ? json::value(*status.coordinator) : json::value()},
      {"available", status.is_available},
      {"healthy", status.is_healthy},
      {"version", status.bounds.last_version.value},
      {"visible_version", status.bounds.last_epoch_version.value},
      {"epoch", status.bounds.last_epoch.value},
      {"truncated_version", status.bounds.truncated_version.value},
      {"services", std::move(services)}};
  return json::serialize(document) + '\n';
}

// Writes the Prometheus text format. The samples of one metric must be added consecutively.
class MetricsWriter {
 public:
  void AddSample(std::string_view name, uint64_t value, std::string_view labels = "") {
    if (name != last_name_) {
      last_name_ = name;
      text_ += fmt::format("# TYPE spantree_{} {}\n", name,
                           name.ends_with("_total") ? "counter" : "gauge");
    }
    text_ += fmt::format("spantree_{}{} {}\n", name, labels, value);
  }
  const std::string& text() const { return text_; }

 private:
  std::string last_name_;
  std::string text_;
};

void AddHttpMetrics(const HttpCounters& counters, MetricsWriter& writer) {
  writer.AddSample("http_connections", counters.connection_count);
  writer.AddSample("http_buffered_bytes", counters.buffered_bytes);
  writer.AddSample("http_acknowledged_updates_total", counters.acknowledged_update_count);
  writer.AddSample("http_queries_total", counters.local_query_count, R"({path="local"})");
  writer.AddSample("http_queries_total", counters.forwarded_query_count, R"({path="forwarded"})");
  for (size_t status = 0; status < counters.response_counts.size(); ++status) {
    if (const uint64_t count = counters.response_counts[status]; count > 0) {
      writer.AddSample("http_responses_total", count, fmt::format(R"({{status="{}"}})", status));
    }
  }
}

void AddClusterMetrics(const ClusterStatus& status, NodeId node, MetricsWriter& writer) {
  writer.AddSample("cluster_available", status.is_available ? 1 : 0);
  writer.AddSample("cluster_healthy", status.is_healthy ? 1 : 0);
  writer.AddSample("cluster_version", status.bounds.last_version.value);
  writer.AddSample("cluster_visible_version", status.bounds.last_epoch_version.value);
  writer.AddSample("cluster_epoch", status.bounds.last_epoch.value);
  for (const ServiceStatus& service : status.services) {
    if (service.node != node) continue;
    writer.AddSample(service.role + "_state", 1, fmt::format(R"({{state="{}"}})", service.state));
    for (const auto& [name, value] : service.metrics) {
      writer.AddSample(fmt::format("{}_{}", service.role, name), value);
    }
  }
}

StatusDetail ParseStatusDetail(std::string_view text) {
  if (text == "node") return StatusDetail::kNode;
  if (text == "standard") return StatusDetail::kStandard;
  if (text == "full") return StatusDetail::kFull;
  throw InputError(fmt::format("detail is {}; expected node, standard or full", QuoteValue(text)));
}

auto FetchStatus(Connection& connection, StatusDetail detail) {
  return connection.CallApi<ClusterStatus>([detail](Api& api, Callback<ClusterStatus> callback) {
    api.GetStatus(detail, std::move(callback));
  });
}

}  // namespace

HandlerResult HandleStatus(Connection& connection, Request& request) {
  const StatusDetail detail =
      ParseStatusDetail(request.target.FindParameter("detail").value_or("standard"));
  const auto status = co_await FetchStatus(connection, detail);
  if (!status) co_return MakeErrorResponse(status.error());
  co_return Response{FormatStatus(*status, connection.context().options.node)};
}

HandlerResult HandleHealth(Connection& connection, Request&) {
  const auto version = co_await connection.CallApi<Version>(std::mem_fn(&Api::CheckReadiness));
  if (!version) co_return MakeErrorResponse(version.error());
  co_return Response{fmt::format("{{\"ready\":true,\"version\":{}}}\n", *version)};
}

HandlerResult HandleMetrics(Connection& connection, Request&) {
  const auto status = co_await FetchStatus(connection, StatusDetail::kNode);
  MetricsWriter writer;
  AddHttpMetrics(connection.context().counters, writer);
  writer.AddSample("cluster_reachable", status ? 1 : 0);
  if (status) AddClusterMetrics(*status, connection.context().options.node, writer);
  co_return Response{.body = writer.text(), .content_type = "text/plain; version=0.0.4"};
}

}  // namespace spantree
