#include <deque>
#include <future>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/workload_options.h"
#include "format/csv_writer.h"
#include "format/file_streams.h"

namespace spantree {
namespace {

constexpr uint64_t kRowsPerChunk = 50'000;

struct GenerateOptions {
  workload::WorkloadOptions workload;
  std::filesystem::path output_directory = ".";
  std::optional<std::filesystem::path> graph_path;
  uint64_t update_count = 0;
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
  const std::filesystem::path path =
      options.graph_path.value_or(options.output_directory / "graph.csv");
  std::optional<OutputFile> file;
  if (path != "-") file.emplace(path);
  const auto append_text = [&](std::string_view text) {
    file ? file->AppendText(text) : WriteOutput(text);
  };
  append_text(kGraphCsvHeader);
  std::deque<std::future<std::string>> chunks;
  for (uint64_t row = 0; row < graph->link_count() || !chunks.empty(); chunks.pop_front()) {
    for (; row < graph->link_count() && chunks.size() < options.workload.thread_count;
         row += kRowsPerChunk) {
      chunks.push_back(std::async(std::launch::async, FormatGraphChunk, std::cref(*graph), row));
    }
    append_text(chunks.front().get());
  }
  fmt::print(stderr, "wrote {} links between {} sites to {}\n", graph->link_count(),
             graph->site_count(), file ? path.string() : "standard output");
}

// Bursts alternate with as many steady updates.
void WriteUpdates(const GenerateOptions& options) {
  const workload::Workload workload(options.workload);
  const std::array streams = {workload.CreateUpdateStream(), workload.CreateBurstStream()};
  const uint64_t stream_count = options.workload.HasBursts() ? 2 : 1;
  const std::filesystem::path path = options.output_directory / "updates.csv";
  OutputFile output(path);
  output.AppendText(kUpdatesCsvHeader);
  for (uint64_t row = 0; row < options.update_count;) {
    std::vector<Update> updates(std::min(kRowsPerChunk, options.update_count - row));
    for (Update& update : updates) {
      update = streams[row++ / workload.GetBurstSize() % stream_count]->DrawUpdate();
    }
    std::string text;
    AppendUpdatesCsvRows(updates, text);
    output.AppendText(text);
  }
  fmt::print(stderr, "wrote {} updates to {}\n", options.update_count, path.string());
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
  command.callback([options] {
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
