// `spantree nodes list`, `drain`, `remove` and `set-role`.
#include <boost/json.hpp>
#include <thread>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "cluster/topology/node_table.h"
#include "format/fields.h"

namespace spantree {
namespace {

namespace json = boost::json;

constexpr std::chrono::seconds kRequestTimeout(60);
constexpr std::chrono::milliseconds kPollInterval(250);

struct NodesArguments {
  std::string action;
  std::vector<std::string> node_names;
  std::string role;
  bool waits = false;
  size_t min_node_count = 0;
};

json::value FetchNodeList(ClientCommand& command) {
  return command.SendRequest("GET", "/v1/admin/nodes");
}

// `name` is an id, an advertised "host:port", or a host with one node. A removed node keeps its
// name, so that its removal can be repeated.
uint64_t ResolveNodeName(const json::value& list, const std::string& name) {
  if (name.find_first_not_of("0123456789") == name.npos) return ParseUnsigned("node", name);
  // An address can have had several nodes, of which the last counts.
  std::map<std::string_view, uint64_t> ids;
  for (const char* field : {"nodes", "removed_nodes"}) {
    for (const json::value& node : list.at(field).as_array()) {
      const std::string_view address = node.at("address").as_string();
      if (address == name || address.starts_with(name + ':')) {
        ids[address] = node.at("id").to_number<uint64_t>();
      }
    }
    if (!ids.empty()) break;
  }
  if (ids.size() == 1) return ids.begin()->second;
  throw InputError(fmt::format("{} nodes have the address {}", ids.size(), QuoteValue(name)));
}

// Returns an empty string if there is nothing to wait for.
std::string DescribeRemainingWork(const json::value& list, const NodesArguments& arguments,
                                  const std::vector<uint64_t>& ids) {
  const json::array& nodes = list.at("nodes").as_array();
  if (arguments.action == "drain" || arguments.action == "remove") {
    const auto count = std::ranges::count_if(nodes, [&](const json::value& node) {
      const auto id = node.at("id").to_number<uint64_t>();
      if (std::ranges::count(ids, id) == 0) return false;
      if (node.at("state") == "active") {
        throw std::runtime_error(fmt::format("the drain of node {} was cancelled", id));
      }
      return node.at("state") != "drained";
    });
    return count == 0 ? "" : fmt::format("waiting for {} nodes to hand over their replicas", count);
  }
  if (nodes.size() < arguments.min_node_count) {
    return fmt::format("waiting for {} nodes to join", arguments.min_node_count - nodes.size());
  }
  return list.at("settled").as_bool() ? "" : "waiting for replicas to move, load or recover";
}

std::string FormatNodeTable(const json::value& list) {
  constexpr const char* kRowFormat =
      "{:<5} {:<21} {:<8} {:<18} {:<9} {:<8} {:<6} {:<6} {:<5} {:<7} {:<9} {}\n";
  std::string table = fmt::format(kRowFormat, "id", "address", "zone", "roles", "state", "healthy",
                                  "log", "forest", "slots", "primary", "protocols", "software");
  for (const json::value& node : list.at("nodes").as_array()) {
    const auto get_field = [&](const char* name) {
      if (!node.as_object().contains(name)) return std::string("-");  // An earlier release.
      const json::value& value = node.at(name);
      const std::string text =
          value.is_string() ? std::string(value.as_string()) : serialize(value);
      return value.is_null() || text.empty() ? "-" : text;
    };
    const auto roles = json::value_to<std::vector<std::string>>(node.at("roles"));
    std::string protocols = get_field("min_protocol_version");
    if (const std::string max_version = get_field("max_protocol_version");
        max_version != protocols) {
      protocols += "-" + max_version;
    }
    table += fmt::format(kRowFormat, get_field("id"), get_field("address"), get_field("zone"),
                         roles.empty() ? "gateway" : fmt::to_string(fmt::join(roles, "+")),
                         get_field("state"), get_field("healthy"), get_field("log_member"),
                         get_field("forest_replica"), get_field("slots"),
                         get_field("primary_slots"), protocols, get_field("software_version"));
  }
  return table + fmt::format("\nsettled: {}\n", list.at("settled").as_bool());
}

// True if `endpoint` promptly names the cluster of `command`. The request has no token.
bool IsInSameCluster(ClientCommand& command, Endpoint endpoint) try {
  endpoint.token.clear();
  endpoint.token_file.clear();
  ClientCommand probe({.endpoints = {std::move(endpoint)}, .retry_timeout = kPollInterval});
  probe.SendRequest("GET", "/v1/cluster-id");
  return probe.client().GetFirstClusterId() == command.client().GetFirstClusterId();
} catch (const std::runtime_error&) {
  return false;
}

// Removed nodes exit, and --endpoints may name no other. Returns the options of `command` with some
// nodes outside `removed_ids` as fallback endpoints.
ClientOptions AddRemainingEndpoints(ClientCommand& command, const json::value& list,
                                    const std::vector<uint64_t>& removed_ids) {
  ClientOptions options = command.options();
  options.preferred_endpoint_count = options.endpoints.size();
  size_t probe_count = 0;
  for (const json::value& node : list.at("nodes").as_array()) {
    const bool is_removed =
        std::ranges::count(removed_ids, node.at("id").to_number<uint64_t>()) > 0;
    if (is_removed || node.at("state") != "active" || node.at("healthy") == false) continue;
    const Endpoint advertised = ParseEndpoints(node.at("http").as_string()).front();
    Endpoint endpoint = options.endpoints.front();
    endpoint.host = advertised.host;
    endpoint.port = advertised.port;
    const bool exposes_token = !endpoint.token.empty() && !endpoint.tls;
    if (!exposes_token && IsInSameCluster(command, endpoint)) options.endpoints.push_back(endpoint);
    if (++probe_count == kReplicaCount) break;
  }
  return options;
}

// Prints the warning of `list`, unless it equals `last_warning`.
void PrintNewWarning(const json::value& list, std::string& last_warning) {
  const json::value* warning = list.as_object().if_contains("warning");
  if (warning == nullptr || warning->as_string() == last_warning) return;
  last_warning = warning->as_string();
  fmt::print(stderr, "warning: {}\n", last_warning);
}

json::value WaitForNodes(ClientCommand& command, json::value list, const NodesArguments& arguments,
                         const std::vector<uint64_t>& ids, std::string& last_warning) {
  for (std::string last_text;; list = FetchNodeList(command)) {
    PrintNewWarning(list, last_warning);
    const std::string text = DescribeRemainingWork(list, arguments, ids);
    if (text.empty()) return list;
    if (std::exchange(last_text, text) != text) fmt::print(stderr, "{}\n", text);
    std::this_thread::sleep_for(kPollInterval);
  }
}

void RunNodesCommand(ClientCommand& command, const NodesArguments& arguments) {
  json::value list = FetchNodeList(command);
  std::vector<uint64_t> ids;
  ids.reserve(arguments.node_names.size());
  for (const std::string& name : arguments.node_names) ids.push_back(ResolveNodeName(list, name));
  if (!ids.empty()) {
    std::string suffix =
        fmt::format("/{}?nodes={}&revision={}", arguments.action, fmt::join(ids, ","),
                    list.at("revision").to_number<uint64_t>());
    if (!arguments.role.empty()) suffix += "&role=" + arguments.role;
    list = command.ChangeCluster("/v1/admin/nodes" + suffix);
  }
  std::string last_warning;
  PrintNewWarning(list, last_warning);
  if (arguments.waits) {
    ClientCommand poller(arguments.action == "remove" ? AddRemainingEndpoints(command, list, ids)
                                                      : command.options());
    list = WaitForNodes(poller, std::move(list), arguments, ids, last_warning);
  }
  WriteOutput(command.is_json() ? serialize(list) + '\n' : FormatNodeTable(list));
}

// Returns the value of the URL parameter.
std::string EncodeRole(const std::string& text) {
  if (text == "auto" || ParseRoles(text) == NodeRoles()) return text;
  return fmt::to_string(fmt::join(GetRoleNames(ParseRoles(text)), "%2B"));
}

void AddAction(CLI::App& group, const std::string& action, const std::string& description) {
  const auto arguments = std::make_shared<NodesArguments>(NodesArguments{action});
  CLI::App& command = *AddClientCommand(
      group, action, description, kRequestTimeout,
      [arguments](ClientCommand& command) { RunNodesCommand(command, *arguments); });
  CLI::Option* wait =
      command.add_flag("--wait", arguments->waits, "Wait until the replicas have moved");
  if (action == "list") {
    command
        .add_option("--expect-nodes", arguments->min_node_count, "Also wait for this many nodes")
        ->needs(wait);
    return;
  }
  if (action == "set-role") {
    command.add_option("role", arguments->role, "auto, gateway, or roles such as log+shard")
        ->transform(EncodeRole)
        ->required();
  }
  command.add_option("nodes", arguments->node_names, "Ids, hosts or host:port")
      ->delimiter(',')
      ->required();
}

}  // namespace

void AddNodesCommand(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("nodes", "List and change the nodes of a running cluster")
                         ->require_subcommand(1);
  AddAction(group, "list", "Print the nodes, their roles and their replicas");
  AddAction(group, "drain", "Move all replicas off nodes, which continue as gateways");
  AddAction(group, "remove", "Drain nodes, then remove them from the cluster");
  AddAction(group, "set-role", "Set the roles of nodes; this also ends a drain");
}

}  // namespace spantree
