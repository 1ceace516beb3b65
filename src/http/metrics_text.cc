#include "http/metrics_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

namespace spantree {
namespace {

constexpr double kMicrosecondsPerSecond = 1e6;
constexpr std::string_view kMicrosecondsSuffix = "_microseconds_total";

// A metric of a service's status that is exported. The others are for profiling and may change.
struct ServiceMetric {
  std::string_view role;
  const char* name;
  std::string_view help;
};

constexpr auto kServiceMetrics = std::to_array<ServiceMetric>({
    {"gateway", "resident_bytes", "Resident memory of the process."},
    {"gateway", "peak_resident_bytes", "Highest resident memory of the process."},
    {"gateway", "has_storage_failure", "1 if the node cannot store its map or its history."},
    {"gateway", "memory_limit_bytes", "Memory that the process may use."},
    {"gateway", "free_disk_bytes", "Free space in the data directory."},
    {"gateway", "reserved_disk_bytes", "Free space below which a log member's disk is full."},
    {"gateway", "snapshot_bytes", "Memory that the snapshots of the tree can retain."},
    {"gateway", "relayed_peers", "Nodes that this node reaches only through another."},
    {"gateway", "is_slow", "1 while jobs and reads avoid this node, because it is slow."},
    {"gateway", "recent_peers", "Nodes with which this node exchanged data in the last 30 s."},
    {"log", "term", "Raft term; it increases with each election."},
    {"log", "commit_index", "Index of the last entry that is known to be committed."},
    {"log", "disk_bytes", "Size of the log's segments."},
    {"log", "sessions", "Open client sessions."},
    {"log", "has_corrupt_file", "1 from when the scrub finds corruption until its repair."},
    {"forest", "version", "Version at which this replica answers."},
    {"forest", "sites", "Sites in the graph."},
    {"forest", "is_cell", "1 if this replica leads a cell."},
    {"forest", "has_storage_failure", "1 if this replica cannot store its checkpoint."},
    {"forest", "free_disk_bytes", "Free space for checkpoints."},
    {"forest", "free_memory_bytes", "Memory that is left until puts are refused."},
    {"forest", "corrupt_checkpoints_total", "Checkpoints that the scrub has found corrupt."},
    {"forest", "tree_changes_total", "Links that have entered or left the tree."},
    {"forest", "planned_epochs_total", "Epochs that this node has coordinated."},
    {"forest", "late_slots_total", "Slots whose first result came from a secondary replica."},
    {"forest", "failure_takeovers_total", "Takeovers from a coordinator that had failed."},
    {"forest", "stall_takeovers_total", "Takeovers from a coordinator that committed nothing."},
    {"shard", "slots", "Slot replicas on this node."},
    {"shard", "links", "Links in this node's slot replicas."},
    {"shard", "has_storage_failure", "1 if a slot replica cannot store its checkpoint."},
    {"shard", "free_disk_bytes", "Free space for checkpoints."},
    {"shard", "free_memory_bytes", "Memory that is left until puts are refused."},
    {"shard", "corrupt_checkpoints_total", "Checkpoints that the scrub has found corrupt."},
    {"shard", "searches_total", "Searches for the links that cross an epoch's cuts."},
    {"shard", "examined_links_total", "Links that those searches have examined."},
});

// Label values are constants of this program, so none needs escaping.
class MetricsWriter {
 public:
  // A name that ends in "_total" is a counter, and any other a gauge.
  template <class Value>
  void AddSample(std::string_view name, std::string_view help, const Value& value,
                 std::string_view labels = "") {
    AddSampleText(name, help, fmt::to_string(+value), labels);
  }
  void AddSampleText(std::string_view name, std::string_view help, std::string_view value,
                     std::string_view labels = "") {
    GetFamily(name, help, name.ends_with("_total") ? "counter" : "gauge") +=
        fmt::format("spantree_{}{} {}\n", name, FormatLabels(labels), value);
  }

  template <class Count>
  void AddHistogram(std::string_view name, std::string_view help,
                    const LatencyHistogram<Count>& histogram, std::string_view labels = "") {
    std::string& text = GetFamily(name, help, "histogram");
    const auto& bounds = kLatencyBoundsMicroseconds;
    uint64_t count = 0;
    for (size_t index = 0; index <= bounds.size(); ++index) {
      count += histogram.counts[index];
      text += fmt::format(
          "spantree_{}_bucket{{{}{}le=\"{}\"}} {}\n", name, labels, labels.empty() ? "" : ",",
          index < bounds.size() ? fmt::to_string(bounds[index] / kMicrosecondsPerSecond) : "+Inf",
          count);
    }
    text += fmt::format("spantree_{0}_sum{1} {2}\nspantree_{0}_count{1} {3}\n", name,
                        FormatLabels(labels), histogram.total_microseconds / kMicrosecondsPerSecond,
                        count);
  }

  std::string JoinFamilies() const {
    std::string text;
    for (const auto& [name, family] : families_) text += family;
    return text;
  }

 private:
  static std::string FormatLabels(std::string_view labels) {
    return labels.empty() ? "" : fmt::format("{{{}}}", labels);
  }

  std::string& GetFamily(std::string_view name, std::string_view help, std::string_view type) {
    std::string& text = families_[std::string(name)];
    if (text.empty()) {
      text = fmt::format("# HELP spantree_{0} {1}\n# TYPE spantree_{0} {2}\n", name, help, type);
    }
    return text;
  }

  std::map<std::string, std::string> families_;
};

void AddHttpMetrics(const HttpCounters& counters, uint64_t change_bytes, MetricsWriter& writer) {
  uint64_t buffered_bytes = change_bytes;
  for (const auto& byte_count : counters.buffered_bytes) buffered_bytes += byte_count;
  writer.AddSample("http_connections", "Open client connections.", counters.connection_count);
  writer.AddSample("http_buffered_bytes", "Memory of the requests in progress.", buffered_bytes);
  writer.AddSample("http_acknowledged_updates_total", "Updates that this node has acknowledged.",
                   counters.acknowledged_update_count);
  constexpr std::string_view kQueryHelp = "Queries, answered on the HTTP thread or forwarded.";
  writer.AddSample("http_queries_total", kQueryHelp, counters.local_query_count, R"(path="local")");
  writer.AddSample("http_queries_total", kQueryHelp, counters.forwarded_query_count,
                   R"(path="forwarded")");
  for (size_t status = 0; status < counters.response_counts.size(); ++status) {
    // A rate misses the first increase of a series that does not start at 0.
    const bool has_alert = status == 429 || status == 500 || status == 503 || status == 504;
    if (const uint64_t count = counters.response_counts[status]; count > 0 || has_alert) {
      writer.AddSample("http_responses_total", "Responses by status code.", count,
                       fmt::format(R"(status="{}")", status));
    }
  }
  const std::vector<RouteName> routes = ListRoutes();
  for (size_t index = 0; index < routes.size(); ++index) {
    const auto& histogram = counters.request_durations[index];
    if (std::ranges::all_of(histogram.counts, std::logical_not<>())) continue;
    writer.AddHistogram(
        "http_request_duration_seconds",
        "Time from a request's last byte until its response is ready. Streams are not counted.",
        histogram,
        fmt::format(R"(method="{}",route="{}")", routes[index].method, routes[index].path));
  }
}

void AddServiceMetrics(const ServiceStatus& service, MetricsWriter& writer) {
  const std::string role_label = fmt::format(R"(role="{}")", service.role);
  const bool is_gateway = service.role == "gateway";
  writer.AddSample("role_state", "1 for the current state of each role of this node.", 1,
                   fmt::format(R"({},state="{}")", role_label, service.state));
  for (const ServiceMetric& metric : kServiceMetrics) {
    if (metric.role != service.role || !service.metrics.contains(metric.name)) continue;
    writer.AddSample(fmt::format("{}_{}", is_gateway ? "node" : metric.role, metric.name),
                     metric.help, service.metrics.at(metric.name));
  }
  for (const auto& [name, value] : service.metrics) {
    const double seconds = value / kMicrosecondsPerSecond;
    if (name.starts_with("network_")) {
      writer.AddSample(name, "Traffic with other nodes.", value, role_label);
    } else if (name == "process_cpu_microseconds_total") {
      if (is_gateway)
        writer.AddSample("node_cpu_seconds_total", "CPU time of the process.", seconds);
    } else if (name.ends_with(kMicrosecondsSuffix)) {
      writer.AddSample("stage_seconds_total", "Wall time of each stage of an epoch.", seconds,
                       fmt::format(R"({},stage="{}")", role_label,
                                   name.substr(0, name.size() - kMicrosecondsSuffix.size())));
    }
  }
}

void AddClusterMetrics(const ClusterStatus& status, MetricsWriter& writer) {
  const LogBounds& bounds = status.bounds;
  writer.AddSample(
      "cluster_available",
      "1 if the log can store entries, and the forest and each slot have a serving replica.",
      status.is_available);
  writer.AddSample("cluster_healthy", "1 if the status is healthy.", status.is_healthy);
  writer.AddSample("cluster_version", "Version of the last stored update.",
                   bounds.last_version.value);
  writer.AddSample("cluster_pending_updates", "Stored updates that await their epoch.",
                   bounds.last_version - bounds.last_epoch_version);
  writer.AddSample("cluster_retained_updates", "Updates in the log that await their truncation.",
                   bounds.last_version - bounds.truncated_version);
  writer.AddSample("cluster_epoch", "Number of the last committed epoch.", bounds.last_epoch.value);
}

}  // namespace

std::string FormatMetrics(const HttpCounters& counters, uint64_t change_bytes,
                          const TlsContext& tls, const ProtocolState& protocol,
                          const NodeStatus& node, const ClusterStatus* cluster,
                          const TreeSummary* tree) {
  MetricsWriter writer;
  AddHttpMetrics(counters, change_bytes, writer);
  writer.AddSample(
      "node_certificate_remaining_seconds",
      "Time until this node's certificate or an issuer of it expires; infinite without TLS.",
      tls ? GetRemainingValidity(tls).count() : std::numeric_limits<double>::infinity());
  writer.AddSample("node_info", "1, with the version of the program that this node runs.", 1,
                   fmt::format(R"(software_version="{}")", node.software_version));
  writer.AddSample("node_protocol_version", "The active protocol version, as this node knows it.",
                   protocol.active_version());
  writer.AddSample("node_min_protocol_version", "The lowest protocol version of this program.",
                   protocol.supported().min_version);
  writer.AddSample("node_max_protocol_version", "The highest protocol version of this program.",
                   protocol.supported().max_version);
  writer.AddSample("node_has_protocol_mismatch",
                   "1 while this node refuses a peer without a common protocol version.",
                   protocol.DescribeMismatch().has_value());
  for (const ServiceStatus& service : node.services) {
    AddServiceMetrics(service, writer);
    if (service.role != "log") continue;
    writer.AddHistogram("update_lag_seconds",
                        "Time from an update's arrival at this node, as the log leader, until the "
                        "delta of its epoch arrives. Bulk runs are not counted.",
                        node.epoch_lag);
  }
  if (tree != nullptr) {
    writer.AddSampleText("forest_total_cost", "Total cost of the tree.",
                         tree->total_cost.ToString());
    writer.AddSample("forest_components", "Components of the graph.", tree->component_count);
  }
  writer.AddSample("cluster_reachable", "1 if the log leader answered during this scrape.",
                   cluster != nullptr);
  if (cluster != nullptr) AddClusterMetrics(*cluster, writer);
  return writer.JoinFamilies();
}

}  // namespace spantree
