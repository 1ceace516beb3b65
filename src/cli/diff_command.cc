// `spantree diff`. A forest replica compares two trees of the cluster. If one is a file, this
// process compares them in temporary files.
#include <filesystem>
#include <future>

#include "cli/commands.h"
#include "cli/csv_flags.h"
#include "cli/diff_output.h"
#include "cli/import_options.h"
#include "cli/site_name_client.h"
#include "format/csv_validation.h"
#include "format/fields.h"
#include "format/input_file.h"
#include "format/link_partitions.h"

namespace spantree {
namespace {

constexpr size_t kRowsPerRead = 100'000;

struct DiffFlags {
  std::string old_tree;
  std::optional<std::string> new_tree;  // The current tree by default.
  ImportOptions input{.csv = {}};       // Of both files, whose rows are never numbered.
  SitesFileFlags sites_file;
  bool prints_site_ids = false;
  bool omits_links = false;
};

// The tree that an argument names.
struct TreeSource {
  std::optional<std::string> path;
  std::optional<Version> version;  // Of a snapshot. Without either, it is the current tree.
};

struct LoadedTree {
  DiffSide side;
  std::optional<LinkPartitions> links;  // Replaced if a file is read again.
  SiteNameTable names;                  // Those in a file.
};

bool IsVersion(std::string_view argument) {
  return argument.find_first_not_of("0123456789") == argument.npos;
}

TreeSource ParseSource(std::string_view name, const std::optional<std::string>& argument) {
  if (!argument) return {};
  if (argument->empty())
    throw InputError(fmt::format("{} is empty; expected a version or a file", name));
  if (!IsVersion(*argument)) return {.path = argument};
  if (std::filesystem::is_regular_file(*argument)) {
    fmt::print(stderr, "note: {0} is taken as a version; the file of that name is ./{0}\n",
               *argument);
  }
  return {.version = Version(ParseUnsigned(name, *argument))};
}

ClientOptions SelectTree(ClientOptions options, const TreeSource& source) {
  options.at_version = source.version;
  return options;
}

void ReadLinks(InputFile& input, const CsvOptions& csv, const std::atomic<bool>& has_failed,
               LinkPartitions& partitions) {
  CsvReader reader(input.stream(), csv);
  if (reader.HasField(kOpField))
    throw InputError("the file has an op column, so it is no exported tree");
  std::vector<Link> links;
  do {
    const std::vector<Update> rows = reader.ReadUpdates(kRowsPerRead);
    links.resize(rows.size());
    std::ranges::transform(rows, links.begin(), &Update::link);
    partitions.AddLinks(links);
  } while (links.size() == kRowsPerRead && !has_failed);
}

// Reads the file as `spantree import` would.
void ReadFile(ImportOptions options, SiteNameCollector collector,
              const std::atomic<bool>& has_failed, LoadedTree& tree) try {
  options.UseSiteNameCollector(collector);
  InputFile input(tree.side.path);
  options.csv.is_pipe = input.is_pipe();
  ReadLinks(input, options.csv, has_failed, *tree.links);
  if (!input.is_seekable()) CheckPipeHasNoRevisedName(collector);
  if (!collector.TakeRevisedName().empty()) {
    input.Rewind();
    tree.links.emplace(tree.side.path);
    ReadLinks(input, options.csv, has_failed, *tree.links);
  }
  tree.names = std::move(collector.table());
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", tree.side.path, error.what()));
}

// Two files need no cluster, so all their names are new.
bool NeedsCluster(const DiffFlags& flags) {
  return !flags.new_tree || IsVersion(flags.old_tree) || IsVersion(*flags.new_tree);
}

// Stops early once `has_failed`, which it sets before it throws.
LoadedTree LoadTree(const ClientOptions& options, const DiffFlags& flags, const TreeSource& source,
                    std::atomic<bool>& has_failed) try {
  LoadedTree tree{{.path = source.path.value_or("")},
                  LinkPartitions(source.path.value_or("the tree"))};
  if (source.path) {
    ClientOptions name_options = options;
    // A snapshot is read without the log's majority.
    if (flags.new_tree) name_options.consistency = Consistency::kLocal;
    SiteNameClient stored_names(name_options);
    const bool has_literal_names = flags.input.has_literal_names;
    ReadFile(flags.input,
             NeedsCluster(flags) ? stored_names.MakeCollector(has_literal_names)
                                 : SiteNameCollector(has_literal_names),
             has_failed, tree);
  } else {
    ClientCommand command(SelectTree(options, source));
    tree.side.version = command.Await<Version>([&](const Callback<Version>& callback) {
      const auto add_links = [&, callback](std::span<const Link> links) {
        has_failed ? callback(Version(0)) : tree.links->AddLinks(links);
      };
      command.client().Export(add_links, callback);
    });
  }
  tree.side.total_cost = tree.links->total_cost();
  tree.side.link_count = tree.links->link_count();
  return tree;
} catch (...) {
  has_failed = true;
  throw;
}

void CompareLocally(ClientCommand& command, const DiffFlags& flags, const TreeSource& old_source,
                    const TreeSource& new_source, DiffPrinter& printer) {
  std::atomic<bool> has_failed = false;
  auto old_future = std::async(std::launch::async, [&] {
    return LoadTree(command.options(), flags, old_source, has_failed);
  });
  const LoadedTree new_tree = LoadTree(command.options(), flags, new_source, has_failed);
  const LoadedTree old_tree = old_future.get();
  SiteNameClient names(command.options(), NeedsCluster(flags) && !flags.prints_site_ids);
  if (!flags.prints_site_ids) {
    names.AddKnownNames(old_tree.names);
    names.AddKnownNames(new_tree.names);
  }
  printer.PrintHeader(old_tree.side, new_tree.side);
  old_tree.links->FindDiff(*new_tree.links, [&](const TreeDiffPart& part) {
    printer.PrintPart(part, names.FetchNames(FindNamedSites(part)));
  });
}

void CompareInCluster(const ClientOptions& options, const DiffFlags& flags, Version from_version,
                      DiffPrinter& printer) {
  ClientCommand command(options);
  SiteNameClient names(options, !flags.prints_site_ids && !flags.omits_links);
  bool has_header = false;
  const auto print_header = [&](const TreeDiffHeader& header) {
    if (std::exchange(has_header, true)) return;
    printer.PrintHeader(
        {header.from_version, "", header.before.total_cost, header.before.link_count},
        {header.version, "", header.after.total_cost, header.after.link_count});
  };
  const auto print_part = [&](const TreeDiffHeader& header, const TreeDiffPart& part) {
    print_header(header);
    printer.PrintPart(part, names.FetchNames(FindNamedSites(part)));
  };
  print_header(command.Await<TreeDiffHeader>(
      std::bind_front(&Client::DiffTrees, &command.client(), from_version, print_part)));
}

void PrintDiff(ClientCommand& command, const DiffFlags& flags) {
  const TreeSource old_source = ParseSource("OLD", flags.old_tree);
  const TreeSource new_source = ParseSource("NEW", flags.new_tree);
  if (std::ranges::count(
          std::array{old_source.path, new_source.path, std::optional(flags.sites_file.path)}, "-") >
      1)
    throw InputError("only one input can be - for standard input");
  SitesFileFlags sites_file = flags.sites_file;
  sites_file.drops_leading_zeros = flags.input.has_site_names == false;
  DiffPrinter printer(sites_file, command.is_json(), flags.omits_links);
  if (old_source.path || new_source.path) {
    CompareLocally(command, flags, old_source, new_source, printer);
  } else {
    CompareInCluster(SelectTree(command.options(), new_source), flags, *old_source.version,
                     printer);
  }
  printer.PrintEnd();
}

}  // namespace

void AddDiffCommand(CLI::App& app) {
  const auto flags = std::make_shared<DiffFlags>();
  CLI::App& command = *AddClientCommand(
      app, "diff", "Print the links that entered, left or were repriced between two trees",
      std::chrono::seconds(10), [flags](ClientCommand& client) { PrintDiff(client, *flags); });
  command.add_option("OLD", flags->old_tree, "A snapshot's version, or an exported tree")
      ->type_name("FILE|-|VERSION")
      ->required();
  command.add_option("NEW", flags->new_tree, "The same; by default the current tree")
      ->type_name("FILE|-|VERSION");
  command.add_flag("--site-ids", flags->prints_site_ids, kSiteIdsDescription);
  AddReadOptions(command);
  AddCsvFlags(command, flags->input.csv);
  AddSiteNameFlags(command, flags->input.has_site_names, flags->input.has_literal_names);
  AddSitesFileOptions(command, flags->sites_file, /*has_other_csv_input=*/true);
  command.add_flag("--summary", flags->omits_links, "Print only the totals and the counts")
      ->excludes("--sites");
}

}  // namespace spantree
