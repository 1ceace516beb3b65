// `spantree subtree`, `subtrees`, `heaviest`, `connecting-subtree` and `components`.
#include <boost/json.hpp>

#include "cli/commands.h"
#include "cli/link_output.h"
#include "cli/site_list.h"
#include "client/call_error.h"
#include "format/fields.h"
#include "format/json_responses.h"

namespace spantree {
namespace {

constexpr std::chrono::seconds kQueryTimeout(10);

struct SubtreeFlags {
  std::vector<std::string> link_ids;
  std::string root_site;
};

boost::json::value FetchSubtrees(ClientCommand& command, const SubtreeFlags& flags) {
  SubtreesQuery query{
      SiteNameClient(command.options()).ResolveSite("--root-site", flags.root_site)};
  for (const std::string& id : flags.link_ids) {
    query.link_ids.emplace_back(ParseUnsigned("link_id", id));
  }
  return command.AnswerAnalysis(query);
}

void PrintSubtree(ClientCommand& command, const SubtreeFlags& flags) {
  const boost::json::value subtree = FetchSubtrees(command, flags).at("results").at(0);
  if (subtree.as_object().contains("error")) throw CallError(ParseError(serialize(subtree)));
  PrintObject(command, serialize(subtree) + '\n');
}

// The tree may have changed since the links were listed, so one without a subtree is no failure.
void PrintSubtrees(ClientCommand& command, const SubtreeFlags& flags) {
  const boost::json::value answer = FetchSubtrees(command, flags);
  if (command.is_json()) return WriteOutput(serialize(answer) + '\n');
  std::string text = "link_id,site_count,total_cost\n";
  for (size_t index = 0; index < flags.link_ids.size(); ++index) {
    const boost::json::object& subtree = answer.at("results").at(index).as_object();
    text += std::to_string(ParseUnsigned("link_id", flags.link_ids[index]));
    if (const boost::json::value* error = subtree.if_contains("error")) {
      text += ",,\n";
      fmt::print(stderr, "warning: {}\n", error->at("message").as_string().c_str());
    } else {
      text += fmt::format(",{},{}\n", serialize(subtree.at("site_count")),
                          subtree.at("total_cost").as_string().c_str());
    }
  }
  WriteOutput(text);
  fmt::print(stderr, "{} links at version {}\n", flags.link_ids.size(),
             serialize(answer.at("version")));
}

CLI::Option* AddSubtreeCommand(CLI::App& app, const std::string& name,
                               const std::string& description,
                               void (*print_answer)(ClientCommand&, const SubtreeFlags&)) {
  const auto flags = std::make_shared<SubtreeFlags>();
  CLI::App& command =
      *AddClientCommand(app, name, description, kQueryTimeout,
                        [=](ClientCommand& client) { print_answer(client, *flags); });
  command.add_option("--root-site", flags->root_site, "The site from which a link separates them")
      ->type_name("ID|NAME")
      ->required();
  AddReadOptions(command);
  return command.add_option("link_id", flags->link_ids)->type_name("UINT")->required();
}

void AddHeaviestCommand(CLI::App& app) {
  const auto flags = std::make_shared<ExportFlags>();
  const auto limit = std::make_shared<uint64_t>();
  const auto print_links = [=](ClientCommand& command) {
    PrintExport(command, *flags, [&](const LinkConsumer& on_links) -> boost::json::object {
      const auto version = command.Await<Version>([&](const auto& callback) {
        command.client().ExportHeaviestLinks(*limit, on_links, callback);
      });
      return {{"version", version.value}};
    });
  };
  CLI::App& command = *AddClientCommand(
      app, "heaviest", "Print the most expensive tree links as graph.csv or GeoJSON", kQueryTimeout,
      print_links);
  command.add_option("limit", *limit, "The number of links")->required();
  AddExportOptions(command, *flags);
}

void AddConnectingSubtreeCommand(CLI::App& app) {
  const auto flags = std::make_shared<ExportFlags>();
  const auto site_list = std::make_shared<SiteListFlags>();
  const auto print_links = [=](ClientCommand& command) {
    SiteNameClient names(command.options());
    site_list->encoding = flags->sites_file.encoding;
    const ConnectingSubtreeQuery query{ResolveSiteList(*site_list, names)};
    PrintExport(command, *flags, [&](const LinkConsumer& on_links) {
      boost::json::object answer = std::move(command.AnswerAnalysis(query).as_object());
      on_links(TakeLinks(answer, "links"));
      return answer;
    });
  };
  CLI::App& command = *AddClientCommand(
      app, "connecting-subtree", "Print the tree links between some sites as graph.csv or GeoJSON",
      kQueryTimeout, print_links);
  AddSiteListOptions(command, *site_list, *AddExportOptions(command, *flags));
}

struct ComponentFlags {
  std::optional<std::string> max_cost;
  bool prints_site_ids = false;
};

void AppendJsonRows(std::span<const SiteComponent> rows, const SiteNameTable& names,
                    bool follows_row, std::string& output) {
  const auto format_site = [&](SiteId site) {
    const boost::json::string_view name = names.FindName(site);
    return name.empty() ? fmt::format("\"{}\"", site) : boost::json::serialize(name);
  };
  for (const auto [site, component] : rows) {
    if (std::exchange(follows_row, true)) output += ',';
    output +=
        fmt::format(R"({{"site":{},"component":{}}})", format_site(site), format_site(component));
  }
}

void PrintComponents(ClientCommand& command, const ComponentFlags& flags) {
  std::optional<Cost> max_cost;
  if (flags.max_cost) max_cost = Cost::Parse(*flags.max_cost);
  SiteNameClient names(command.options(), !flags.prints_site_ids);
  ProgressReporter progress("exporting");
  std::optional<IncompleteExportMarker> incomplete_marker;
  std::string text(command.is_json() ? R"({"sites":[)" : kComponentsCsvHeader);
  uint64_t site_count = 0;
  uint64_t component_count = 0;
  const auto print_rows = [&](std::span<const SiteComponent> rows) {
    const SiteNameTable& row_names = names.FetchExportedNames(FindNamedSites(rows));
    if (command.is_json()) {
      AppendJsonRows(rows, row_names, /*follows_row=*/site_count > 0, text);
    } else {
      if (!incomplete_marker) incomplete_marker.emplace();
      AppendComponentCsvRows(rows, row_names, text);
    }
    WriteOutput(std::exchange(text, {}));
    for (const auto [site, component] : rows) component_count += site == component ? 1 : 0;
    progress.ReportRows(site_count += rows.size());
  };
  const auto version = command.Await<Version>([&](const auto& callback) {
    command.client().ExportComponents(max_cost, print_rows, callback);
  });
  WriteOutput(command.is_json() ? fmt::format("{}],\"version\":{}}}\n", text, version) : text);
  IncompleteExportMarker::Dismiss();
  fmt::print(stderr, "exported {} sites in {} components at version {}\n", site_count,
             component_count, version);
}

void AddComponentsCommand(CLI::App& app) {
  const auto flags = std::make_shared<ComponentFlags>();
  CLI::App& command =
      *AddClientCommand(app, "components", "Print the component of each site as CSV", kQueryTimeout,
                        [flags](ClientCommand& client) { PrintComponents(client, *flags); });
  command.add_option("--max-cost", flags->max_cost, "Use only the links of this cost or less")
      ->type_name("COST");
  command.add_flag("--site-ids", flags->prints_site_ids, kSiteIdsDescription);
  AddReadOptions(command);
}

}  // namespace

void AddSubtreeCommands(CLI::App& app) {
  AddSubtreeCommand(app, "subtree", "Print the site count and the cost behind a tree link",
                    PrintSubtree)
      ->expected(1)
      ->allow_extra_args(false);
  AddSubtreeCommand(app, "subtrees", "Print the same for several tree links, as CSV",
                    PrintSubtrees);
  AddHeaviestCommand(app);
  AddConnectingSubtreeCommand(app);
  AddComponentsCommand(app);
}

}  // namespace spantree
