#include <boost/json.hpp>
#include <cmath>

#include "cli/commands.h"
#include "cli/node_flags.h"
#include "cli/output.h"
#include "cluster/topology/sizing.h"

namespace spantree {
namespace {

constexpr uint64_t kMaxSiteCount = uint64_t{1} << 29;
constexpr uint64_t kMaxLinkCount = 1'000'000'000'000;
constexpr uint64_t kMaxUpdateRate = 1'000'000'000;

struct PlanArguments {
  SizingRequest request;
  bool is_json = false;
};

std::string FormatSize(uint64_t byte_count) {
  return fmt::format("{:.1f} GiB", std::ceil(10.0 * byte_count / (1 << 30)) / 10);
}

void PrintPlan(const PlanArguments& arguments) {
  constexpr const char* kRowFormat = "{:<18}{:>6}{:>14}{:>14}{}\n";
  std::string table = fmt::format(kRowFormat, "roles", "nodes", "memory each", "disk each", "");
  boost::json::array entries;
  size_t node_count = 0;
  for (const NodeGroup& group : SizeCluster(arguments.request)) {
    const bool fits = group.memory_bytes <= arguments.request.memory_bytes;
    node_count += group.node_count;
    table += fmt::format(kRowFormat, FormatRoles(group.roles), group.node_count,
                         FormatSize(group.memory_bytes), FormatSize(group.disk_bytes),
                         fits ? "" : "  needs larger machines");
    entries.push_back(
        boost::json::object{{"roles", boost::json::value_from(GetRoleNames(group.roles))},
                            {"nodes", group.node_count},
                            {"memory_bytes", group.memory_bytes},
                            {"disk_bytes", group.disk_bytes},
                            {"fits", fits}});
  }
  boost::json::object document{{"nodes", node_count}, {"groups", std::move(entries)}};
  table += fmt::format("{:<18}{:>6}\n", "total", node_count);
  if (arguments.request.updates_per_second > 0) {
    const MeasuredRate run = FindRateBasis(arguments.request);
    const std::string basis = fmt::format(
        "{} {}-core nodes {} {} {} updates/s with {} sites", run.node_count, run.core_count,
        run.is_overload ? "drained" : "sustained", run.updates_per_second,
        run.has_only_tree_hits ? "tree-hits" : "metro", run.site_count);
    document["rate_basis"] = basis;
    table += fmt::format("\nrate basis: {}\n", basis);
  }
  WriteOutput(arguments.is_json ? serialize(document) + '\n' : table);
}

}  // namespace

void AddPlanCommand(CLI::App& app) {
  const auto arguments = std::make_shared<PlanArguments>();
  SizingRequest& request = arguments->request;
  CLI::App& command =
      *app.add_subcommand("plan", "Print the nodes, memory and disk for a graph and a rate");
  command.add_option("--sites", request.site_count, "Sites in the graph")
      ->check(CLI::Range(uint64_t{1}, kMaxSiteCount))
      ->required();
  command.add_option("--links", request.link_count, "Links in the graph")
      ->check(CLI::Range(uint64_t{1}, kMaxLinkCount))
      ->required();
  command.add_option("--cores", request.core_count, "Cores of each machine")
      ->check(CLI::Range(1, 4096))
      ->capture_default_str();
  AddSizeFlag(command, "--memory", request.memory_bytes, "Memory of each machine, like 64GiB");
  command.add_option("--nodes", request.node_count, "Machines; the fewest possible by default")
      ->check(CLI::Range(size_t{1}, kMaxNodeCount));
  CLI::Option* rate =
      command
          .add_option("--update-rate", request.updates_per_second, "Sustained updates per second")
          ->check(CLI::Range(uint64_t{1}, kMaxUpdateRate));
  command
      .add_flag("--tree-hits", request.has_only_tree_hits,
                "Every update deletes or raises a tree link, which is the worst case")
      ->needs(rate);
  command.add_flag("--json", arguments->is_json, "Print JSON");
  command.callback([arguments] { PrintPlan(*arguments); });
}

}  // namespace spantree
