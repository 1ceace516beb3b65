#include "bench/cluster_probe.h"

#include <algorithm>
#include <boost/json.hpp>
#include <deque>
#include <ranges>
#include <thread>

#include "client/client.h"

namespace spantree::bench {
namespace {

namespace json = boost::json;

constexpr Duration kProbeTimeout = std::chrono::seconds(3);
// Services report their metrics to the log leader at least once per second.
constexpr Duration kReportTimeout = std::chrono::seconds(3);
constexpr Duration kReportPollInterval = std::chrono::milliseconds(50);

// A status is null if its endpoint did not answer.
std::vector<json::value> FetchStatuses(const std::vector<Endpoint>& endpoints,
                                       std::string_view detail) {
  boost::asio::io_context io_context;
  std::vector<json::value> statuses(endpoints.size());
  std::deque<Client> clients;
  for (size_t index = 0; index < endpoints.size(); ++index) {
    clients.emplace_back(io_context, ClientOptions{.endpoints = {endpoints[index]}})
        .GetStatus(detail, [&statuses, index](Result<json::value> status) {
          if (status) statuses[index] = *std::move(status);
        });
  }
  io_context.run_for(kProbeTimeout);
  return statuses;
}

uint64_t GetNumber(const json::value& object, std::string_view key) {
  return object.at(key).to_number<uint64_t>();
}

bool HasEpochJob(const Metrics& forest_metrics) {
  const auto entry = forest_metrics.find("has_epoch_job");
  return entry != forest_metrics.end() && entry->second != 0;
}

// True if the last report of `service` does not count all its work for the updates up to `version`.
bool IsBehind(const json::value& service, uint64_t version) {
  const json::value& metrics = service.at("metrics");
  return metrics.as_object().contains("version") && GetNumber(metrics, "version") < version;
}

// Repeats the request until the reachable services have reported `version`. The result has no
// counters of those that are still behind after kReportTimeout.
json::value FetchStatusAtVersion(const Endpoint& endpoint, uint64_t version) {
  const auto is_awaited = [&](const json::value& service) {
    return service.at("state") != "unreachable" && IsBehind(service, version);
  };
  for (const auto deadline = std::chrono::steady_clock::now() + kReportTimeout;;
       std::this_thread::sleep_for(kReportPollInterval)) {
    json::value status = FetchStatuses({endpoint}, "full").front();
    if (!status.is_object()) return status;
    json::array& services = status.at("services").as_array();
    if (std::ranges::any_of(services, is_awaited) && std::chrono::steady_clock::now() < deadline)
      continue;
    for (json::value& service : services) {
      if (!IsBehind(service, version)) continue;
      auto metrics = json::value_to<Metrics>(service.at("metrics"));
      std::erase_if(metrics, [](const auto& metric) { return IsCounter(metric.first); });
      service.at("metrics") = json::value_from(metrics);
    }
    return status;
  }
}

}  // namespace

std::optional<ClusterProbe> ProbeCluster(const std::vector<Endpoint>& endpoints) {
  const std::vector<json::value> statuses = FetchStatuses(endpoints, "node");
  const auto answer = std::ranges::find_if(statuses, &json::value::is_object);
  if (answer == statuses.end()) return std::nullopt;
  const json::value status =
      FetchStatusAtVersion(endpoints[answer - statuses.begin()], GetNumber(*answer, "version"));
  if (!status.is_object()) return std::nullopt;

  ClusterProbe probe{.version = Version(GetNumber(status, "version")),
                     .epoch = Epoch(GetNumber(status, "epoch"))};
  for (const json::value& service : status.at("services").as_array()) {
    probe.metrics[json::value_to<std::string>(service.at("role"))][GetNumber(service, "node")] =
        json::value_to<Metrics>(service.at("metrics"));
  }

  const std::map<uint64_t, Metrics>& forests = probe.metrics["forest"];
  const bool avoids_cells =
      2 * std::ranges::count_if(std::views::values(forests), HasEpochJob) <= std::ssize(forests);
  std::vector<Endpoint> cell_endpoints;

  enum Priority : uint8_t { kLeader, kLogNode, kOtherNode, kUnknownNode };
  std::multimap<Priority, Endpoint> write_endpoints;
  for (size_t index = 0; index < endpoints.size(); ++index) {
    Priority priority = kUnknownNode;
    if (statuses[index].is_object()) {
      const uint64_t node = GetNumber(statuses[index], "node");
      priority = probe.metrics["log"].contains(node) ? kLogNode : kOtherNode;
      if (node == GetNumber(status, "leader")) priority = kLeader;
      if (forests.contains(node)) {
        const bool is_avoided = avoids_cells && HasEpochJob(forests.at(node));
        (is_avoided ? cell_endpoints : probe.read_endpoints).push_back(endpoints[index]);
      }
    }
    write_endpoints.emplace(priority, endpoints[index]);
  }
  for (const auto& [priority, endpoint] : write_endpoints)
    probe.write_endpoints.push_back(endpoint);
  if (probe.read_endpoints.empty()) probe.read_endpoints.swap(cell_endpoints);
  if (probe.read_endpoints.empty()) probe.read_endpoints = endpoints;
  probe.preferred_read_endpoint_count = probe.read_endpoints.size();
  std::ranges::copy(cell_endpoints, std::back_inserter(probe.read_endpoints));
  return probe;
}

}  // namespace spantree::bench
