#include <deque>
#include <future>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/workload_options.h"
#include "format/csv_writer.h"
#include "format/file_streams.h"
#include "workload/region_stream.h"

namespace spantree {
namespace {

constexpr uint64_t kRowsPerChunk = 50'000;

struct GenerateOptions {
  workload::WorkloadOptions workload;
  std::filesystem::path output_directory = ".";
  std::optional<std::filesystem::path> graph_path;
  std::optional<std::filesystem::path> repricing_path;
  uint64_t update_count = 0;
};

// A file, or standard output for the path "-".
class CsvOutput {
 public:
  explicit CsvOutput(const std::filesystem::path& path)
      : name_(path == "-" ? "standard output" : path.string()) {
    if (path != "-") file_.emplace(path);
  }

  void AppendText(std::string_view text) { file_ ? file_->AppendText(text) : WriteOutput(text); }
  const std::string& name() const { return name_; }

 private:
  std::string name_;
  std::optional<OutputFile> file_;
};

std::string FormatGraphChunk(const workload::SyntheticGraph& graph, uint64_t first_row) {
  std::vector<Link> links(std::min(kRowsPerChunk, graph.link_count() - first_row));
  for (Link& link : links) link = graph.GetRow(first_row++);
  std::string text;
  AppendGraphCsvRows(links, text);
  return text;
}

void WriteGraph(const GenerateOptions& options) {
  const auto graph = workload::CreateGraph(options.workload);
  CsvOutput output(options.graph_path.value_or(options.output_directory / "graph.csv"));
  output.AppendText(kGraphCsvHeader);
  std::deque<std::future<std::string>> chunks;
  for (uint64_t row = 0; row < graph->link_count() || !chunks.empty(); chunks.pop_front()) {
    for (; row < graph->link_count() && chunks.size() < options.workload.thread_count;
         row += kRowsPerChunk) {
      chunks.push_back(std::async(std::launch::async, FormatGraphChunk, std::cref(*graph), row));
    }
    output.AppendText(chunks.front().get());
  }
  fmt::print(stderr, "wrote {} links between {} sites to {}\n", graph->link_count(),
             graph->site_count(), output.name());
}

template <class Draw>
void WriteUpdateRows(const std::filesystem::path& path, uint64_t row_count, Draw draw_update) {
  CsvOutput output(path);
  output.AppendText(kUpdatesCsvHeader);
  for (uint64_t row = 0; row < row_count;) {
    std::vector<Update> updates(std::min(kRowsPerChunk, row_count - row));
    for (Update& update : updates) update = draw_update(row++);
    std::string text;
    AppendUpdatesCsvRows(updates, text);
    output.AppendText(text);
  }
  fmt::print(stderr, "wrote {} updates to {}\n", row_count, output.name());
}

// Bursts alternate with as many steady updates.
void WriteUpdates(const GenerateOptions& options) {
  const workload::Workload workload(options.workload);
  const std::array streams = {workload.CreateUpdateStream(), workload.CreateBurstStream()};
  const uint64_t stream_count = options.workload.HasBursts() ? 2 : 1;
  WriteUpdateRows(options.output_directory / "updates.csv", options.update_count,
                  [&](uint64_t row) {
                    return streams[row / workload.GetBurstSize() % stream_count]->DrawUpdate();
                  });
}

void WriteRepricing(const workload::WorkloadOptions& options, const std::filesystem::path& path) {
  if (!options.HasRepricing()) throw InputError("--repricing needs the workload region-reprice");
  const auto graph = workload::CreateGraph(options);
  workload::RepricingStream stream(*graph);
  WriteUpdateRows(path, stream.CountLinks(), [&](uint64_t /*row*/) { return stream.DrawUpdate(); });
}

}  // namespace

void AddGenerateCommand(CLI::App& app) {
  const auto options = std::make_shared<GenerateOptions>();
  CLI::App& command =
      *app.add_subcommand("generate", "Write a workload's graph and updates as CSV");
  AddWorkloadOptions(command, options->workload);
  command.add_option("-o,--output-dir", options->output_directory, "Directory for the files")
      ->type_name("DIR")
      ->capture_default_str();
  command
      .add_option("--output", options->graph_path,
                  "Another file than graph.csv for the graph, or - for standard output")
      ->type_name("FILE|-");
  command
      .add_option("--updates", options->update_count, "Also write updates.csv with this many rows")
      ->check(CLI::NonNegativeNumber);
  command
      .add_option("--repricing", options->repricing_path,
                  "Write only the repricing of region-reprice, to this file or standard output")
      ->type_name("FILE|-")
      ->excludes("--output-dir", "--output", "--updates");
  command.callback([options] {
    if (options->repricing_path) return WriteRepricing(options->workload, *options->repricing_path);
    std::filesystem::create_directories(options->output_directory);
    WriteGraph(*options);
    // An importer gets the end of its input before the tree is computed.
    SPANTREE_CHECK(std::freopen("/dev/null", "w", stdout) != nullptr, "errno={}", errno);
    if (options->update_count > 0) {
      WriteUpdates(*options);
    } else if (!options->workload.cache_directory.empty()) {
      const workload::Workload cached_workload(options->workload);
    }
  });
}

}  // namespace spantree
