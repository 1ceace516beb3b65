#include "bench/cluster_probe.h"

#include <algorithm>
#include <boost/json.hpp>
#include <deque>
#include <ranges>

#include "client/client.h"

namespace spantree::bench {
namespace {

namespace json = boost::json;

constexpr Duration kProbeTimeout = std::chrono::seconds(3);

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

}  // namespace

std::optional<ClusterProbe> ProbeCluster(const std::vector<Endpoint>& endpoints) {
  const std::vector<json::value> statuses = FetchStatuses(endpoints, "node");
  const auto answer = std::ranges::find_if(statuses, &json::value::is_object);
  if (answer == statuses.end()) return std::nullopt;
  const json::value status = FetchStatuses({endpoints[answer - statuses.begin()]}, "full").front();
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
