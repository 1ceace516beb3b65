#include <boost/json/serialize.hpp>
#include <random>

#include "bench/run_records.h"
#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/csv_flags.h"
#include "cli/workload_options.h"
#include "format/file_streams.h"
#include "verify/final_state.h"
#include "verify/history_files.h"

namespace spantree {
namespace {

using std::filesystem::path;

struct VerifyOptions {
  std::vector<path> csv_files;
  CsvOptions csv{.decimal_separator = DecimalSeparator::kPoint};
  std::vector<path> run_directories;
  std::vector<path> extra_update_files;
  std::optional<path> saved_state_file;
  std::optional<path> state_output_file;
  std::string cache_directory;
  verify::VerifierOptions verifier;
};

template <class Read>
void ReadRecordFile(const path& file, const Read& read) {
  std::ifstream input = OpenInputFile(file);
  try {
    read(input);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

void LoadRecords(const VerifyOptions& options, verify::History& history,
                 verify::Observations& observations) {
  bench::RunRecordReader run_reader(options.verifier.thread_count, options.cache_directory);
  if (options.csv_files.empty()) run_reader.ReadGraph(options.run_directories.front(), history);
  Version version;
  for (const path& file : options.csv_files) {
    ReadRecordFile(file, [&](std::istream& input) {
      CsvOptions csv = options.csv;
      csv.is_pipe = !is_regular_file(file);
      version = verify::ReadConsecutiveUpdates(input, version, history, csv);
    });
  }
  for (const path& directory : options.run_directories) {
    run_reader.ReadRun(directory, history, observations);
  }
  for (const path& file : options.extra_update_files) {
    ReadRecordFile(file, [&](std::istream& input) {
      verify::ReadVersionedUpdates(input, history, !is_regular_file(file));
    });
  }
}

std::vector<Query> ChooseFinalQueries(const verify::History& history,
                                      const std::vector<Link>& tree) {
  constexpr size_t kMaxTreeSampleCount = 1000;
  std::vector<Query> queries = {TotalQuery{}};
  for (const LinkId link_id : history.SampleLinkIds()) queries.emplace_back(InTreeQuery{link_id});
  std::mt19937_64 random(history.update_count());
  const auto draw_link = [&] { return tree[random() % tree.size()]; };
  for (size_t count = 0; count < std::min(kMaxTreeSampleCount, tree.size()); ++count) {
    queries.emplace_back(InTreeQuery{draw_link().id});
    queries.emplace_back(PathMaxQuery{draw_link().site_a, draw_link().site_b});
  }
  return queries;
}

// The client has no version floor yet, so the export is linearizable.
void ObserveFinalState(ClientCommand& command, const verify::History& history,
                       verify::Observations& observations) {
  fmt::print(stderr, "exporting the tree\n");
  std::vector<Link>& tree = observations.exported_links;
  const auto append_links = [&](std::span<const Link> links) {
    tree.insert(tree.end(), links.begin(), links.end());
  };
  observations.export_version = command.Await<Version>(
      [&](auto callback) { command.client().Export(append_links, std::move(callback)); });
  const std::vector<Query> queries = ChooseFinalQueries(history, tree);
  const auto results = command.Await<QueryResults>(
      [&](auto callback) { command.client().AnswerQueries(queries, std::move(callback)); });
  observations.AddAnswers(queries, results);
}

void PrintReport(const verify::VerifierReport& report, bool prints_json) {
  if (prints_json) {
    WriteOutput(fmt::format("{}\n", boost::json::serialize(boost::json::object{
                                        {"version", report.last_version.value},
                                        {"total_cost", report.summary.total_cost.ToString()},
                                        {"link_count", report.summary.link_count},
                                        {"final_answers", report.final_answer_count},
                                        {"sampled_answers", report.sampled_answer_count},
                                        {"checked_answers", report.checked_answer_count},
                                        {"checked_versions", report.checked_version_count}})));
    return;
  }
  if (report.sampled_answer_count > 0) {
    WriteOutput(fmt::format("verified: {} of {} answers sampled under load, at {} versions\n",
                            report.checked_answer_count, report.sampled_answer_count,
                            report.checked_version_count));
  }
  WriteOutput(
      fmt::format("verified: {} tree links, total cost {} and {} answers at the last version, {}\n",
                  report.summary.link_count, report.summary.total_cost.ToString(),
                  report.final_answer_count, report.last_version));
}

void RunVerify(const VerifyOptions& options, ClientCommand& command) {
  verify::History history;
  verify::Observations observations;
  if (options.state_output_file) {
    ObserveFinalState(command, history, observations);
    OutputFile(*options.state_output_file).AppendText(verify::FormatFinalState(observations));
    return fmt::print(stderr, "saved the state at version {}; it is not verified yet\n",
                      observations.export_version);
  }
  if (options.csv_files.empty() && options.run_directories.empty()) {
    throw InputError("verify needs graph.csv or --run");
  }
  fmt::print(stderr, "loading the updates\n");
  LoadRecords(options, history, observations);
  if (!options.run_directories.empty() && observations.answers.empty()) {
    throw verify::VerificationFailure("the records hold no answer that was sampled under load");
  }
  if (options.saved_state_file) {
    ReadRecordFile(*options.saved_state_file,
                   [&](std::istream& input) { verify::ReadFinalState(input, observations); });
  } else {
    ObserveFinalState(command, history, observations);
  }
  fmt::print(stderr, "running Kruskal on {} updates\n", history.update_count());
  const verify::VerifierReport report =
      verify::VerifyObservations(std::move(history), std::move(observations), options.verifier);
  PrintReport(report, command.is_json());
}

}  // namespace

void AddVerifyCommand(CLI::App& app) {
  const auto options = std::make_shared<VerifyOptions>();
  CLI::App& command = *AddClientCommand(
      app, "verify", "Compare an idle cluster and the records of `bench` with Kruskal's algorithm",
      std::chrono::seconds(60), [options](ClientCommand& client) { RunVerify(*options, client); });
  command
      .add_option("files", options->csv_files,
                  "graph.csv and any updates.csv, in the order applied from version 1; the default "
                  "is the generated graph of the first --run")
      ->type_name("FILE")
      ->check(CLI::ExistingFile);
  AddCsvFlags(command, options->csv);
  command.add_option("--run", options->run_directories, "Output directories of `bench`")
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--extra-updates", options->extra_update_files,
                  "Other writers' updates, as version,op,link_id,site_a,site_b,cost")
      ->check(CLI::ExistingFile);
  command
      .add_option("--max-versions", options->verifier.max_version_count,
                  "Versions at which sampled answers are checked")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  command
      .add_option("--state", options->saved_state_file,
                  "A file from --save-state, which is verified instead of a cluster")
      ->check(CLI::ExistingFile);
  command
      .add_option("--save-state", options->state_output_file,
                  "Only write the tree's checksum and some answers to this file, for --state")
      ->type_name("FILE")
      ->excludes("files", "--run", "--extra-updates", "--state");
  AddCacheOption(command, options->cache_directory);
  AddThreadCountOption(command, options->verifier.thread_count);
}

}  // namespace spantree
