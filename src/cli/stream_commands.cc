// `spantree export`, `spantree links` and `spantree watch`.
#include "cli/change_text.h"
#include "cli/commands.h"
#include "cli/link_output.h"
#include "cli/site_list.h"
#include "format/json_responses.h"

namespace spantree {
namespace {

// Without `selection`, it prints the tree.
void PrintLinks(ClientCommand& command, const ExportFlags& flags,
                const std::optional<LinkSelection>& selection) {
  PrintExport(command, flags, [&](const LinkConsumer& on_links) -> boost::json::object {
    const auto version = command.Await<Version>([&](const Callback<Version>& callback) {
      if (selection) return command.client().ExportLinks(*selection, on_links, callback);
      command.client().Export(on_links, callback);
    });
    return {{"version", version.value}};
  });
}

struct WatchFlags {
  std::optional<uint64_t> from_version;
  uint64_t until_version = UINT64_MAX;
  SitesFileFlags sites_file;
  bool prints_site_ids = false;
};

std::string DescribeChange(const TreeChange& change, SiteNameClient& names) {
  const ChangeKinds kinds = SplitByKind(change);
  return fmt::format("version {} to {}: total_cost {} ({})\n{}", change.from_version,
                     change.version, change.total_cost.ToString(), FormatChangeCounts(kinds),
                     FormatChangeLines(kinds, names.FetchNamesOfChange(change)));
}

// One line, so that a program can read the feed line by line.
std::string FormatChangeFeatures(const TreeChange& change, SiteNameClient& names,
                                 GeoJsonFormatter& formatter) {
  std::string text;
  formatter.AppendChange(SplitByKind(change), names.FetchNamesOfChange(change), text);
  std::erase(text, '\n');
  formatter.FinishCollection({{"from_version", change.from_version.value},
                              {"version", change.version.value},
                              {"total_cost", change.total_cost.ToString()}},
                             text);
  return text;
}

// A node accepts a watch from any future version, which would hide a mistyped one.
void AwaitFromVersion(const ClientCommand& command, Version from_version) {
  const std::optional<Version> version = command.FindReplicaVersion();
  if (!version || *version >= from_version) return;
  fmt::print(stderr, "waiting for --from-version {}; the replica is at version {}\n", from_version,
             *version);
  ClientOptions options = command.options();
  options.min_version = from_version;
  options.consistency = Consistency::kLocal;
  ClientCommand(options).AnswerQuery(TotalQuery{});
}

void WatchTree(ClientCommand& command, const WatchFlags& flags) {
  std::optional<GeoJsonFormatter> geojson_formatter;
  if (!flags.sites_file.path.empty()) geojson_formatter.emplace(flags.sites_file);
  const Version from_version =
      flags.from_version ? Version(*flags.from_version) : command.AnswerQuery(TotalQuery{}).version;
  if (flags.from_version) AwaitFromVersion(command, from_version);
  fmt::print(stderr, "watching from version {}\n", from_version);
  if (from_version.value >= flags.until_version) return;
  SiteNameClient names(command.options(), !flags.prints_site_ids);
  const auto print_change = [&](const TreeChange& change) {
    if (geojson_formatter) {
      WriteOutput(FormatChangeFeatures(change, names, *geojson_formatter));
    } else {
      WriteOutput(command.is_json() ? names.InsertNames(FormatTreeChange(change))
                                    : DescribeChange(change, names));
    }
    return change.version.value < flags.until_version;
  };
  command.Await<Version>(
      [&](const auto& callback) { command.client().Watch(from_version, print_change, callback); });
}

void AddExportCommand(CLI::App& app) {
  const auto flags = std::make_shared<ExportFlags>();
  const auto exports_graph = std::make_shared<bool>(false);
  CLI::App& command = *AddClientCommand(
      app, "export", "Print the tree or the whole graph as graph.csv or GeoJSON",
      std::chrono::seconds(10), [flags, exports_graph](ClientCommand& client) {
        PrintLinks(client, *flags, *exports_graph ? std::optional(LinkSelection()) : std::nullopt);
      });
  command.add_flag("--graph", *exports_graph, "Print all links instead of the tree's");
  AddExportOptions(command, *flags);
}

void AddLinksCommand(CLI::App& app) {
  const auto flags = std::make_shared<ExportFlags>();
  const auto site_list = std::make_shared<SiteListFlags>();
  CLI::App& command = *AddClientCommand(
      app, "links", "Print all links of some sites as graph.csv or GeoJSON",
      std::chrono::seconds(10), [flags, site_list](ClientCommand& client) {
        SiteNameClient names(client.options());
        site_list->encoding = flags->sites_file.encoding;
        PrintLinks(client, *flags, LinkSelection{ResolveSiteList(*site_list, names)});
      });
  AddSiteListOptions(command, *site_list, *AddExportOptions(command, *flags));
}

void AddWatchCommand(CLI::App& app) {
  const auto flags = std::make_shared<WatchFlags>();
  CLI::App& command = *AddClientCommand(
      app, "watch", "Print every change of the tree, across node failures",
      std::chrono::seconds(60), [flags](ClientCommand& client) { WatchTree(client, *flags); });
  command.add_flag("--site-ids", flags->prints_site_ids, kSiteIdsDescription);
  AddSitesFileOptions(command, flags->sites_file);
  AddConsistencyOption(command);
  command.add_option("--from-version", flags->from_version,
                     "Start after this version; by default the current one");
  command.add_option("--until-version", flags->until_version,
                     "Exit after the change that includes this version");
}

}  // namespace

void AddStreamCommands(CLI::App& app) {
  AddExportCommand(app);
  AddLinksCommand(app);
  AddWatchCommand(app);
}

}  // namespace spantree
