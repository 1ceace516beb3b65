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

<<<<<<< HEAD
void AddFormatOptions(CLI::App& command, ImportOptions& options) {
  AddCsvFlags(command, options.csv);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
void AddFormatOptions(CLI::App& command, ImportOptions& options) {
  command
      .add_option("--columns", options.csv.layout.column_mapping,
                  "The titles of op, link_id, site_a, site_b or cost, as in 'cost=Length km'")
      ->type_name("FIELD=TITLE,...");
  command.add_flag_callback(
      "--no-header", [&] { options.csv.layout.has_header = false; },
      "The input has no header; --columns takes indices, as in site_a=1,site_b=2,cost=3");
  command.add_option_function<std::string>(
      "--delimiter",
      [&](const std::string& text) { options.csv.layout.delimiter = ParseDelimiter(text); },
      "A character, tab, or space for any run of spaces and tabs; by default it is detected");
  command.add_option("--encoding", options.csv.encoding,
                     "The input's encoding, such as windows-1252 or utf-16; by default UTF-8");
  command.add_flag("--ignore-extra-columns", options.csv.ignores_extra_columns,
                   "Ignore other columns even if they seem to change a row's meaning");
  command.add_option_function<std::string>(
      "--cost", [&](const std::string& text) { options.csv.constant_cost = Cost::Parse(text); },
      "The cost of every link, for an input without a cost column");
  command.add_flag("--round-costs", options.csv.rounds_costs,
                   "Round costs to 17 significant digits, half to even");
  command.add_option_function<std::string>(
      "--decimal-separator",
      [&](const std::string& text) { options.csv.decimal_separator = ParseDecimalSeparator(text); },
      "point or comma; by default it is detected, and an ambiguous cost is an error");
=======
void AddInputOptions(CLI::App& command, ImportOptions& options) {
  command.add_option("file", options.path, "The CSV file, plain or gzip, or - for standard input")
      ->required();
  command
      .add_option("--columns", options.csv.layout.column_mapping,
                  "The titles of op, link_id, site_a, site_b or cost, as in 'cost=Length km'")
      ->type_name("FIELD=TITLE,...");
  command.add_flag_callback(
      "--no-header", [&] { options.csv.layout.has_header = false; },
      "The input has no header; --columns takes indices, as in site_a=1,site_b=2,cost=3");
  command.add_option_function<std::string>(
      "--delimiter",
      [&](const std::string& text) { options.csv.layout.delimiter = ParseDelimiter(text); },
      "A character, tab, or space for any run of spaces and tabs; by default it is detected");
  command.add_option("--encoding", options.csv.encoding,
                     "The input's encoding, such as windows-1252 or utf-16; by default UTF-8");
  command.add_flag("--ignore-extra-columns", options.csv.ignores_extra_columns,
                   "Ignore other columns even if they seem to change a row's meaning");
  command.add_option_function<std::string>(
      "--cost", [&](const std::string& text) { options.csv.constant_cost = Cost::Parse(text); },
      "The cost of every link, for an input without a cost column");
  command.add_flag("--round-costs", options.csv.rounds_costs,
                   "Round costs to 17 significant digits, half to even");
  command.add_option_function<std::string>(
      "--decimal-separator",
      [&](const std::string& text) { options.csv.decimal_separator = ParseDecimalSeparator(text); },
      "point or comma; by default it is detected, and an ambiguous cost is an error");
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  command.add_flag_function(
      "--site-names,!--no-site-names", [&](int64_t count) { options.has_site_names = count > 0; },
      "Sites may be names; by default if both sites of the first link are");
  command.add_flag(
      "--literal-names", options.has_literal_names,
      "Accept new site names that resemble a missing value, an id or another name, such as NA");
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
                  "Rows per atomic request; by default 100000, or 30000 in a bulk run")
      ->check(CLI::Range(size_t{1}, kMaxUpdatesPerRequest));
  command.add_flag_function(
      "--bulk,!--no-bulk", [&](int64_t count) { options.is_bulk = count > 0; },
      "Make the puts visible at the end, in one epoch; by default for a large input of puts");
}

void AddUpdateCommand(CLI::App& app, const std::string& name, const std::string& description) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App& command =
      *AddClientCommand(app, name, description, kDefaultTimeout,
                        [options](ClientCommand& command) { ImportFile(command, *options); });
<<<<<<< HEAD
  command.add_option("file", options->path, "The CSV file, plain or gzip, or - for standard input")
      ->type_name("FILE|-")
      ->required();
  AddFormatOptions(command, *options);
||||||| parent of 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  command.add_option("file", options->path, "The CSV file, plain or gzip, or - for standard input")
      ->required();
  AddFormatOptions(command, *options);
=======
  AddInputOptions(command, *options);
>>>>>>> 2e6505c (Keep the unreleased epoch state machine, relays, slot splits and what-if)
  AddTransferOptions(command, *options);
}

void AddWhatIfCommand(CLI::App& app) {
  const auto options = std::make_shared<ImportOptions>();
  const auto prints_site_ids = std::make_shared<bool>();
  CLI::App& command = *AddClientCommand(
      app, "what-if", "Print how an updates.csv would change the tree, and store nothing",
      std::chrono::seconds(60),
      [=](ClientCommand& client) { PrintWhatIf(client, *options, *prints_site_ids); });
  AddInputOptions(command, *options);
  AddMinVersionOption(command);
  command.add_flag("--site-ids", *prints_site_ids, kSiteIdsDescription);
}

}  // namespace

void AddUpdateCommands(CLI::App& app) {
  AddUpdateCommand(app, "import", "Store the links of a graph.csv and wait until they are visible");
  AddUpdateCommand(app, "apply", "Apply an updates.csv and wait until it is visible");
  AddWhatIfCommand(app);
}

}  // namespace spantree
