// `spantree import` and `spantree apply`. They differ only in name: the header selects the format.
// `spantree what-if` reads the same inputs.
#include "cli/commands.h"
#include "cli/csv_flags.h"
#include "cli/file_import.h"
#include "cli/site_name_client.h"
#include "cli/what_if_command.h"

namespace spantree {
namespace {

// Between two bulk runs, requests fail until the forest is rebuilt and the slots have reloaded.
constexpr std::chrono::seconds kDefaultTimeout(600);

void AddInputOptions(CLI::App& command, ImportOptions& options) {
  command.add_option("file", options.path, "The CSV file, plain or gzip, or - for standard input")
      ->type_name("FILE|-")
      ->required();
  AddCsvFlags(command, options.csv);
  AddSiteNameFlags(command, options.has_site_names, options.has_literal_names);
  command
      .add_option("--first-link-id", options.csv.first_link_id->value,
                  "Without a link_id column, number the rows from here instead of 1")
      ->each([&](const std::string&) { options.has_explicit_first_link_id = true; });
  command.add_flag("--replace", options.replaces_links,
                   "Without a link_id column, let the numbered rows replace stored links");
}

void AddTransferOptions(CLI::App& command, ImportOptions& options) {
  command.add_option("--job", options.job_name,
                     "Resume by this name instead of the content; '' disables resuming");
  command.add_flag("--restart", options.restarts_job,
                   "Do not resume an interrupted run: apply its rows again");
  command
      .add_flag("--resume", options.confirms_resumption,
                "Resume an interrupted run even if other updates were stored since its first row, "
                "or its rows cannot be verified")
      ->excludes("--restart");
  command.add_option("--skip-rows", options.skipped_row_count, "Skip this many rows");
  command
      .add_option("--batch-rows", options.rows_per_request,
                  "Rows per atomic request; by default up to 100000, or 30000 in a bulk run")
      ->check(CLI::Range(size_t{1}, kMaxUpdatesPerRequest));
  command
      .add_option("--prefetch-rows", options.prefetched_row_count,
                  "Rows of a pipe to validate before the first request; by default 1000000")
      ->check(CLI::Range(uint64_t{1}, kMinBulkRowCount));
  command.add_flag_function(
      "--bulk,!--no-bulk", [&](int64_t count) { options.is_bulk = count > 0; },
      "Make the puts visible at the end, in one epoch; by default for a large input of puts");
  command
      .add_flag_callback(
          "--atomic",
          [&] {
            options.is_atomic = true;
            options.is_bulk = false;
            options.rows_per_request = kMaxUpdatesPerRequest;
          },
          "Store the input as one request, or nothing; at most 1000000 rows")
      ->excludes("--batch-rows", "--prefetch-rows", "--bulk");
}

void AddUpdateCommand(CLI::App& app, const std::string& name, const std::string& description) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App& command =
      *AddClientCommand(app, name, description, kDefaultTimeout,
                        [options](ClientCommand& command) { ImportFile(command, *options); });
  AddInputOptions(command, *options);
  AddTransferOptions(command, *options);
}

void AddWhatIfCommand(CLI::App& app) {
  const auto options = std::make_shared<ImportOptions>();
  const auto sites_file = std::make_shared<SitesFileFlags>();
  const auto prints_site_ids = std::make_shared<bool>();
  CLI::App& command = *AddClientCommand(
      app, "what-if", "Print how an updates.csv would change the tree, and store nothing",
      std::chrono::seconds(60),
      [=](ClientCommand& client) { PrintWhatIf(client, *options, *sites_file, *prints_site_ids); });
  AddInputOptions(command, *options);
  AddSitesFileOptions(command, *sites_file, /*has_other_csv_input=*/true);
  AddReadOptions(command);
  command.add_flag("--site-ids", *prints_site_ids, kSiteIdsDescription);
}

}  // namespace

void AddUpdateCommands(CLI::App& app) {
  AddUpdateCommand(app, "import", "Store the links of a graph.csv and wait until they are visible");
  AddUpdateCommand(app, "apply", "Apply an updates.csv and wait until it is visible");
  AddWhatIfCommand(app);
}

}  // namespace spantree
