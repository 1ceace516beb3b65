// `spantree export`, `spantree links` and `spantree watch`.
#include "cli/change_text.h"
#include "cli/commands.h"
#include "cli/incomplete_export_marker.h"
#include "cli/site_list.h"
#include "format/csv_writer.h"
#include "format/geojson.h"
#include "format/input_file.h"
#include "format/json_responses.h"

namespace spantree {
namespace {

struct ExportFlags {
  std::string format;
  std::string sites_path;
  CsvLayout sites_layout;
  std::string encoding;
  bool drops_leading_zeros = false;
  bool prints_site_ids = false;
  bool exports_graph = false;
};

// Formats links part by part.
class ExportFormatter {
 public:
  ExportFormatter(const ExportFlags& flags, bool is_json)
      : is_json_(is_json || !flags.sites_path.empty()) {
    if (!flags.format.empty() && (flags.format == "geojson") == flags.sites_path.empty()) {
      throw InputError("--format geojson needs --sites FILE, and no other format accepts it");
    }
    if (flags.format == "csv" && is_json) throw InputError("--format csv excludes --json");
    text_ = is_json_ ? R"({"links":[)" : kGraphCsvHeader;
    if (flags.sites_path.empty()) return;
    try {
      InputFile input(flags.sites_path);
      geojson_writer_.emplace(input.stream(), flags.sites_layout, flags.encoding,
                              flags.drops_leading_zeros, /*is_pipe=*/!input.is_seekable());
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", flags.sites_path, error.what()));
    }
    text_ = R"({"type":"FeatureCollection","features":[)";
  }

  std::string FormatLinks(std::span<const Link> links, const SiteNameTable& names) {
    if (geojson_writer_) {
      for (const Link& link : geojson_writer_->AppendFeatures(links, names, text_)) {
        if (++unlocated_count_ == 1) AppendNamedCsvRows({&link, 1}, names, first_unlocated_row_);
      }
    } else if (is_json_) {
      for (const Link& link : links) {
        if (link_count_ > 0 || &link != links.data()) text_ += ',';
        AppendLinkJson(link, text_);
      }
      if (!names.lines().empty()) text_ = InsertSiteNames(text_, names);
    } else {
      if (!incomplete_marker_) incomplete_marker_.emplace();
      csv_writer_.AppendRows(links, names, text_);
    }
    link_count_ += links.size();
    return std::exchange(text_, {});
  }

  void PrintEnd(Version version) const {
    WriteOutput(is_json_ ? fmt::format("{}],\"version\":{}}}\n", text_, version) : text_);
    IncompleteExportMarker::Dismiss();
    fmt::print(stderr, "exported {} links at version {}\n", link_count_, version);
    if (unlocated_count_ == 0) return;
    fmt::print(stderr,
               "warning: {} links have a null geometry, because the sites file lacks a site or has "
               "its name twice; the first is {}",
               unlocated_count_, first_unlocated_row_);
  }

  uint64_t link_count() const { return link_count_; }

 private:
  bool is_json_;
  GraphCsvWriter csv_writer_{GraphCsvWriter::PointMarker::kTrailingZero};
  std::optional<GeoJsonWriter> geojson_writer_;
  std::optional<IncompleteExportMarker> incomplete_marker_;  // Unclosed JSON needs none.
  std::string text_;  // The header is not printed until the export has started.
  uint64_t link_count_ = 0;
  uint64_t unlocated_count_ = 0;
  std::string first_unlocated_row_;
};

// Without `selection`, it prints the tree.
void PrintExport(ClientCommand& command, const ExportFlags& flags,
                 const std::optional<LinkSelection>& selection) {
  ExportFormatter formatter(flags, command.is_json());
  SiteNameClient names(command.options());
  ProgressReporter progress("exporting");
  const auto print_links = [&](std::span<const Link> links) {
    std::vector<SiteId> named_sites;
    if (!flags.prints_site_ids) named_sites = FindNamedSites(links);
    // Names are stored before their links, so one fetch after the export's start has them all.
    if (!named_sites.empty() && !names.EnsureAllNames()) names.FetchNames(std::move(named_sites));
    WriteOutput(formatter.FormatLinks(links, names.fetched_names()));
    progress.ReportRows(formatter.link_count());
  };
  formatter.PrintEnd(command.Await<Version>([&](const Callback<Version>& callback) {
    if (selection) return command.client().ExportLinks(*selection, print_links, callback);
    command.client().Export(print_links, callback);
  }));
}

struct WatchFlags {
  std::optional<uint64_t> from_version;
  uint64_t until_version = UINT64_MAX;
  bool prints_site_ids = false;
};

std::string DescribeChange(const TreeChange& change, SiteNameClient& names) {
  const ChangeKinds kinds = SplitByKind(change);
  return fmt::format("version {} to {}: total_cost {} ({})\n{}", change.from_version,
                     change.version, change.total_cost.ToString(), FormatChangeCounts(kinds),
                     FormatChangeLines(kinds, names.FetchNamesOfChange(change)));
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
  const Version from_version =
      flags.from_version ? Version(*flags.from_version) : command.AnswerQuery(TotalQuery{}).version;
  if (flags.from_version) AwaitFromVersion(command, from_version);
  fmt::print(stderr, "watching from version {}\n", from_version);
  if (from_version.value >= flags.until_version) return;
  SiteNameClient names(command.options(), !flags.prints_site_ids);
  const auto print_change = [&](const TreeChange& change) {
    WriteOutput(command.is_json() ? names.InsertNames(FormatTreeChange(change))
                                  : DescribeChange(change, names));
    return change.version.value < flags.until_version;
  };
  command.Await<Version>(
      [&](const auto& callback) { command.client().Watch(from_version, print_change, callback); });
}

void AddExportOptions(CLI::App& command, ExportFlags* flags) {
  AddReadOptions(command);
  command.add_option("--format", flags->format, "By default csv, or geojson with --sites")
      ->check(CLI::IsMember({"csv", "geojson"}));
  command
      .add_option("--sites", flags->sites_path,
                  "A CSV file with site_id or name, longitude and latitude")
      ->type_name("FILE|-");
  command
      .add_option("--columns", flags->sites_layout.column_mapping, "The titles in the sites file")
      ->type_name("FIELD=TITLE,...")
      ->needs("--sites");
  command
      .add_option_function<std::string>(
          "--delimiter",
          [flags](const std::string& text) {
            flags->sites_layout.delimiter = ParseDelimiter(text);
          },
          "The delimiter of the sites file; by default it is detected")
      ->needs("--sites");
  command
      .add_flag_function(
          "--row-names,!--no-row-names",
          [flags](int64_t count) { flags->sites_layout.has_row_names = count > 0; },
          "Each row of the sites file starts with a row name that has no title")
      ->needs("--sites");
  command
      .add_flag("--no-site-names", flags->drops_leading_zeros,
                "Read 007 in the sites file as the id 7, as import does with this flag")
      ->needs("--sites");
  command.add_flag("--site-ids", flags->prints_site_ids, kSiteIdsDescription);
}

void AddExportCommand(CLI::App& app) {
  const auto flags = std::make_shared<ExportFlags>();
  CLI::App& command = *AddClientCommand(
      app, "export", "Print the tree or the whole graph as graph.csv or GeoJSON",
      std::chrono::seconds(10), [flags](ClientCommand& client) {
        PrintExport(client, *flags,
                    flags->exports_graph ? std::optional(LinkSelection()) : std::nullopt);
      });
  command.add_flag("--graph", flags->exports_graph, "Print all links instead of the tree's");
  AddExportOptions(command, flags.get());
  command.add_option("--encoding", flags->encoding, "The encoding of the sites file")
      ->needs("--sites");
}

void AddLinksCommand(CLI::App& app) {
  const auto flags = std::make_shared<ExportFlags>();
  const auto site_list = std::make_shared<SiteListFlags>();
  CLI::App& command = *AddClientCommand(
      app, "links", "Print all links of some sites as graph.csv or GeoJSON",
      std::chrono::seconds(10), [flags, site_list](ClientCommand& client) {
        SiteNameClient names(client.options());
        site_list->encoding = flags->encoding;
        PrintExport(client, *flags, LinkSelection{ResolveSiteList(*site_list, names)});
      });
  command.add_option("site", site_list->sites)->type_name("ID|NAME");
  command
      .add_option("--file", site_list->path,
                  "A file with one site per line, or - for standard input")
      ->type_name("FILE|-");
  command.add_option("--encoding", flags->encoding, "The encoding of --file and --sites");
  AddExportOptions(command, flags.get());
}

void AddWatchCommand(CLI::App& app) {
  const auto flags = std::make_shared<WatchFlags>();
  CLI::App& command = *AddClientCommand(
      app, "watch", "Print every change of the tree, across node failures",
      std::chrono::seconds(60), [flags](ClientCommand& client) { WatchTree(client, *flags); });
  command.add_flag("--site-ids", flags->prints_site_ids, kSiteIdsDescription);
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
