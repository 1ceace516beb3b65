#include "bench/service_report.h"

#include <algorithm>
#include <boost/json.hpp>

#include "rpc/critical_path.h"

namespace spantree::bench {
namespace {

namespace json = boost::json;

using NodeValues = std::map<uint64_t, double>;
using RoleValues = std::map<std::string, NodeValues>;  // By metric.

RoleValues CollectValues(const std::map<uint64_t, Metrics>& before,
                         const std::map<uint64_t, Metrics>& after) {
  RoleValues values;
  for (const auto& [node, metrics] : after) {
    for (const auto& [name, value] : metrics) {
      if (!IsCounter(name)) {
        values[name][node] = static_cast<double>(value);
      } else if (before.contains(node) && before.at(node).contains(name) &&
                 before.at(node).at(name) <= value) {
        values[name][node] = static_cast<double>(value - before.at(node).at(name));
      }
    }
  }
  return values;
}

// Defines the metric `name` on the nodes that have both operands, where the result is finite.
template <class Combine>
void DeriveMetric(RoleValues& values, const std::string& name, const std::string& left,
                  const std::string& right, Combine combine) {
  if (!values.contains(left) || !values.contains(right)) return;
  for (const auto& [node, left_value] : values.at(left)) {
    if (!values.at(right).contains(node)) continue;
    const double value = combine(left_value, values.at(right).at(node));
    if (std::isfinite(value)) values[name][node] = value;
  }
}

json::object DescribeValues(const NodeValues& values) {
  double sum = 0;
  for (const auto& [node, value] : values) sum += value;
  const auto busiest = std::ranges::max_element(values, {}, &NodeValues::value_type::second);
  return {{"nodes", values.size()},
          {"sum", sum},
          {"mean", sum / static_cast<double>(values.size())},
          {"max", busiest->second},
          {"max_node", busiest->first}};
}

double GetReal(const json::value& object, std::string_view key) {
  return object.at(key).to_number<double>();
}

std::string FormatCounters(const json::object& report, double duration_s) {
  const double update_count = std::max(GetReal(report, "updates"), 1.0);
  const double epoch_count = std::max(GetReal(report, "epochs"), 1.0);
  std::string text = fmt::format("{:<42}{:>11}{:>11}{:>11}{:>11}{:>6}\n", "counter", "mean/s",
                                 "busiest/s", "/epoch", "/update", "node");
  for (const auto& [role, metrics] : report.at("roles").as_object()) {
    for (const auto& [key, metric] : metrics.as_object()) {
      const std::string_view name = key;
      const double maximum = GetReal(metric, "max");
      if (!IsCounter(name) || maximum == 0 || name.starts_with("path_")) continue;
      text +=
          fmt::format("{:<7}{:<35}{:>11.0f}{:>11.0f}{:>11.1f}{:>11.3f}{:>6}\n",
                      std::string_view(role), name.substr(0, name.rfind('_')),
                      GetReal(metric, "mean") / duration_s, maximum / duration_s,
                      maximum / epoch_count, maximum / update_count, GetReal(metric, "max_node"));
    }
  }
  return text;
}

std::string FormatRole(const json::object& report, std::string_view role, double duration_s) {
  std::string text;
  const auto append_line = [&](std::string_view metric, std::string_view label, double scale) {
    const auto find = [&](std::string_view key) {
      return FindStatistic(report, role, metric, key);
    };
    if (find("max").value_or(0) == 0) return;
    text += fmt::format("{} {}: mean {:.2f}, max {:.2f} on node {}, {:.2f}x the mean of {} nodes\n",
                        role, label, *find("mean") * scale, *find("max") * scale, *find("max_node"),
                        *find("max") / *find("mean"), *find("nodes"));
  };
  append_line("process_cpu_microseconds_total", "% of a core", 1e-4 / duration_s);
  append_line("network_bytes_total", "MB/s received plus sent", 1e-6 / duration_s);
  append_line("peak_resident_bytes", "peak resident MiB", 1.0 / (1 << 20));
  append_line("peak_bytes_per_link", "peak bytes per link replica", 1);
  append_line("peak_bytes_per_site", "peak bytes per site", 1);
  return text;
}

// Sums over the coordinators, since that job can move during a run.
std::string FormatCriticalPath(const json::object& report) {
  const auto epoch_count = FindStatistic(report, "forest", "planned_epochs_total", "sum");
  if (epoch_count.value_or(0) == 0) return "";
  std::string text = "critical path, ms per epoch:";
  for (size_t stage = 0; stage < kPathStageNames.size(); ++stage) {
    const auto total_us = FindStatistic(report, "forest", GetPathMetricName(stage), "sum");
    text += fmt::format(" {} {:.1f},", kPathStageNames[stage],
                        total_us.value_or(0) / 1000 / *epoch_count);
  }
  text.back() = '\n';
  return text;
}

}  // namespace

json::object BuildServiceReport(const ClusterProbe& before, const ClusterProbe& after) {
  json::object roles;
  for (const auto& [role, nodes] : after.metrics) {
    if (!before.metrics.contains(role)) continue;
    RoleValues values = CollectValues(before.metrics.at(role), nodes);
    DeriveMetric(values, "network_bytes_total", "network_received_bytes_total",
                 "network_sent_bytes_total", std::plus());
    DeriveMetric(values, "peak_bytes_per_link", "peak_resident_bytes", "links", std::divides());
    DeriveMetric(values, "peak_bytes_per_site", "peak_resident_bytes", "sites", std::divides());
    json::object& metrics = roles[role].emplace_object();
    for (const auto& [name, node_values] : values) metrics[name] = DescribeValues(node_values);
  }
  return {{"updates", after.version - before.version},
          {"epochs", after.epoch - before.epoch},
          {"roles", std::move(roles)}};
}

std::optional<double> FindStatistic(const json::object& report, std::string_view role,
                                    std::string_view metric, std::string_view statistic) {
  const json::value* metrics = report.at("roles").as_object().if_contains(role);
  const json::value* values =
      metrics != nullptr ? metrics->as_object().if_contains(metric) : nullptr;
  return values != nullptr ? std::optional(GetReal(*values, statistic)) : std::nullopt;
}

std::string FormatServiceReport(const json::object& report, double duration_s) {
  std::string text = FormatCounters(report, duration_s);
  for (const auto& entry : report.at("roles").as_object()) {
    text += FormatRole(report, entry.key(), duration_s);
  }
  const double epoch_count = GetReal(report, "epochs");
  text += fmt::format("epochs: {:.1f} /s, {:.0f} updates each\n", epoch_count / duration_s,
                      GetReal(report, "updates") / std::max(epoch_count, 1.0));
  text += FormatCriticalPath(report);
  const auto cut_count = FindStatistic(report, "forest", "cuts_total", "sum");
  const auto examined_count = FindStatistic(report, "shard", "examined_links_total", "sum");
  if (examined_count && cut_count > 0) {
    text += fmt::format("cuts: {:.0f} /s, {:.0f} links examined per cut by all shards\n",
                        *cut_count / duration_s, *examined_count / *cut_count);
  }
  return text;
}

}  // namespace spantree::bench
