// `spantree import` and `spantree apply`. They differ only in name: the header selects the format.
#include <fcntl.h>

#include <boost/json.hpp>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iostream>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "client/bulk_writer.h"

namespace spantree {
namespace {

// Below this, ordinary epochs take a few seconds at most.
constexpr uint64_t kMinBulkRowCount = 1'000'000;
// About 1 MB, which the log replicates without fragmenting it.
constexpr size_t kRowsPerBulkRequest = 30'000;
// Between two bulk runs, requests fail until the forest is rebuilt and the slots have reloaded.
constexpr std::chrono::seconds kDefaultTimeout(600);

struct UpdateFlags {
  std::string path;
  DecimalSeparator decimal_separator = DecimalSeparator::kDetect;
  uint64_t skipped_row_count = 0;
  std::optional<size_t> rows_per_request;
  std::optional<bool> is_bulk;
};

volatile std::sig_atomic_t is_interrupted = 0;

// The first signal lets the pending requests finish, so that the report is exact.
void HandleInterrupt(int signal_number) {
  is_interrupted = 1;
  std::signal(signal_number, SIG_DFL);
}

// Parses the whole input and rewinds it. Returns nullopt if it is not seekable.
std::optional<RowSummary> ValidateInput(std::istream& input, const UpdateFlags& flags) {
  const std::streampos start = input.tellg();
  if (start < 0) return std::nullopt;
  const auto byte_count = static_cast<double>(input.seekg(0, std::ios::end).tellg() - start);
  CsvReader reader(input.seekg(start), flags.decimal_separator);
  ProgressReporter progress("validating");
  RowSummary summary;
  while (reader.SkipRows(4096, summary) > 0) {
    progress.Update(summary.row_count, static_cast<double>(reader.consumed_bytes()) / byte_count);
  }
  input.clear();
  input.seekg(start);
  return summary;
}

// A bulk run rebuilds the forest, so it must be large relative to that. Of a pipe, `rows` is only
// the start, and its run begins once it has proved that large.
std::optional<uint64_t> ChooseBulkStartRow(ClientCommand& command, RowSummary rows, bool is_pipe,
                                           const UpdateFlags& flags) {
  if (flags.is_bulk) return *flags.is_bulk ? std::optional<uint64_t>(0) : std::nullopt;
  if (!rows.has_only_puts || rows.row_count < kMinBulkRowCount) return std::nullopt;
  const QueryResults results = command.AnswerQuery(TotalQuery{});
  const uint64_t site_count = std::get<TreeSummary>(results.results.at(0)).site_count;
  if (rows.row_count >= site_count) return 0;
  return is_pipe ? std::optional(site_count - rows.row_count) : std::nullopt;
}

void SkipRows(CsvReader& reader, uint64_t row_count) {
  RowSummary skipped;
  if (reader.SkipRows(row_count, skipped) < row_count) {
    throw InputError(
        fmt::format("--skip-rows {} exceeds the {} rows", row_count, skipped.row_count));
  }
}

std::string DescribeStoredRows(const BulkWriteReport& report, uint64_t skipped_row_count) {
  const uint64_t last_row = skipped_row_count + report.stored_row_count;
  std::string text = report.stored_row_count == 0 ? "no row was confirmed as stored"
                                                  : fmt::format("rows {} to {} were stored",
                                                                skipped_row_count + 1, last_row);
  if (report.unknown_row_count > 0) {
    text += fmt::format(", the outcome of rows {} to {} is unknown", last_row + 1,
                        last_row + report.unknown_row_count);
  } else if (report.stored_row_count == 0) {
    return "no row was stored";
  }
  return fmt::format("{}, and no later row was stored; continue with --skip-rows {}", text,
                     last_row);
}

BulkWriteReport StoreInput(ClientCommand& command, std::istream& input, const UpdateFlags& flags) {
  try {
    const std::optional<RowSummary> summary = ValidateInput(input, flags);
    CsvReader reader(input, flags.decimal_separator);
    SkipRows(reader, flags.skipped_row_count);

    ProgressReporter progress("storing");
    const std::vector<Update> prefetched_rows =
        reader.ReadUpdates(summary || flags.is_bulk ? 0 : kMinBulkRowCount);
    const auto is_put = [](const Update& update) { return update.operation == Operation::kPut; };
    const RowSummary rows =
        summary ? RowSummary{summary->row_count - flags.skipped_row_count, summary->has_only_puts}
                : RowSummary{prefetched_rows.size(), std::ranges::all_of(prefetched_rows, is_put)};
    BulkWriteOptions options{.prefetched_rows = prefetched_rows,
                             .bulk_start_row = ChooseBulkStartRow(command, rows, !summary, flags)};
    options.rows_per_request = flags.rows_per_request.value_or(
        options.bulk_start_row ? kRowsPerBulkRequest : kMaxUpdatesPerRequest);
    options.on_progress = [&](uint64_t stored_count) {
      std::optional<double> fraction;
      if (summary) {
        fraction = static_cast<double>(flags.skipped_row_count + stored_count) / summary->row_count;
      }
      progress.Update(stored_count, fraction);
    };
    options.is_interrupted = [] { return is_interrupted != 0; };
    for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, HandleInterrupt);
    BulkWriteReport report = WriteAllRows(command.io_context(), command.client(), reader, options);
    for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, SIG_DFL);
    return report;
  } catch (const InputError& error) {
    return {.error = error.what()};
  }
}

void PrintVisibleResult(ClientCommand& command, const BulkWriteReport& report) {
  QueryResults results;
  try {
    results = command.AnswerQuery(TotalQuery{});
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("all {} rows were stored, but the tree is not readable: {}",
                    report.stored_row_count, error.what()));
  }
  const auto& summary = std::get<TreeSummary>(results.results.at(0));
  boost::json::object object = {{"row_count", report.stored_row_count}};
  if (report.versions) {
    object["first_version"] = report.versions->first.value;
    object["last_version"] = report.versions->last.value;
  }
  object.insert({{"version", results.version.value},
                 {"total_cost", summary.total_cost.ToString()},
                 {"link_count", summary.link_count},
                 {"site_count", summary.site_count},
                 {"component_count", summary.component_count}});
  PrintObject(command, serialize(object) + '\n');
}

void RunUpdateCommand(ClientCommand& command, const UpdateFlags& flags) {
  // The default 64 KiB would stall the producer while a block is parsed. Only a pipe accepts this.
  fcntl(STDIN_FILENO, F_SETPIPE_SZ, 1 << 20);
  std::ifstream file;
  if (flags.path != "-") {
    file.open(flags.path, std::ios::binary);
    if (!file || std::filesystem::is_directory(flags.path)) {
      throw std::system_error(file ? EISDIR : errno, std::generic_category(),
                              "cannot read " + flags.path);
    }
  }
  const BulkWriteReport report = StoreInput(command, file.is_open() ? file : std::cin, flags);
  if (report.error) {
    throw std::runtime_error(fmt::format("{}: {}\n{}", file.is_open() ? flags.path : "stdin",
                                         *report.error,
                                         DescribeStoredRows(report, flags.skipped_row_count)));
  }
  PrintVisibleResult(command, report);
}

void AddUpdateCommand(CLI::App& app, const std::string& name, const std::string& description) {
  const auto flags = std::make_shared<UpdateFlags>();
  CLI::App* command =
      ClientCommand::Add(app, name, description, kDefaultTimeout,
                         [flags](ClientCommand& command) { RunUpdateCommand(command, *flags); });
  command->add_option("file", flags->path, "The CSV file, or - for standard input")->required();
  command->add_option_function<std::string>(
      "--decimal-separator",
      [flags](const std::string& text) { flags->decimal_separator = ParseDecimalSeparator(text); },
      "point or comma; by default it is detected, and an ambiguous cost is an error");
  command
      ->add_option_function<std::string>(
          "--skip-rows",
          [flags](const std::string& text) {
            flags->skipped_row_count = ParseUnsigned("--skip-rows", text);
          },
          "Skip this many rows, to resume")
      ->type_name("UINT");
  command
      ->add_option("--batch-rows", flags->rows_per_request,
                   "Rows per atomic request; by default 100000, or 30000 in a bulk run")
      ->check(CLI::Range(size_t{1}, kMaxUpdatesPerRequest));
  command->add_flag_function(
      "--bulk,!--no-bulk", [flags](int64_t count) { flags->is_bulk = count > 0; },
      "Make the puts visible at the end, in one epoch; by default for a large file of puts");
}

}  // namespace

void AddUpdateCommands(CLI::App& app) {
  AddUpdateCommand(app, "import", "Store the links of a graph.csv and wait until they are visible");
  AddUpdateCommand(app, "apply", "Apply an updates.csv and wait until it is visible");
}

}  // namespace spantree
