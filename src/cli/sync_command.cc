#include <csignal>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "format/fields.h"
#include "io/logging.h"
#include "postgres/connector.h"

namespace spantree {
namespace {

using postgres::SyncOptions;

// The name of a replication slot has at most 63 bytes, including the prefix "spantree_".
constexpr size_t kMaxSourceLength = 54;

void ValidateSourceName(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxSourceLength &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == name.npos) {
    return;
  }
  throw InputError(fmt::format("--source {} is not 1 to {} of the characters a-z, 0-9 and _",
                               QuoteValue(name), kMaxSourceLength));
}

void SetColumns(const std::vector<std::string>& assignments, SyncOptions& options) {
  const postgres::ColumnNames field_names = SyncOptions().columns;
  for (const std::string& assignment : assignments) {
    const size_t index = assignment.find('=');
    const auto field = std::ranges::find(field_names, assignment.substr(0, index));
    if (index == assignment.npos || field == field_names.end()) {
      throw InputError(fmt::format(
          "--columns {} is not FIELD=COLUMN, with the field link_id, site_a, site_b or cost",
          QuoteValue(assignment)));
    }
    options.columns[field - field_names.begin()] = assignment.substr(index + 1);
  }
}

}  // namespace

void AddSyncCommand(CLI::App& app) {
  CLI::App* sync = app.add_subcommand("sync", "Keep the graph equal to a table of a database");
  sync->require_subcommand(1);
  const auto options = std::make_shared<SyncOptions>();
  CLI::App* command = AddClientCommand(
      *sync, "postgres", "Copy a PostgreSQL table of links, then follow its changes",
      std::chrono::seconds(60), [options](const ClientCommand& client_command) {
        ValidateSourceName(options->source);
        options->client = client_command.options();
        if (client_command.is_json()) UseJsonLogFormat();
        for (const int signal_number : {SIGINT, SIGTERM}) {
          std::signal(signal_number, [](int) { std::_Exit(EXIT_SUCCESS); });
        }
        postgres::RunConnector(*options);
      });
  // As a positional argument too, since the error for an unexpected one would print its password.
  command->add_option(
      "database,--database", options->database,
      "A libpq connection string or URI; by default $PGHOST, $PGDATABASE and so on");
  command->add_option("--table", options->table, "The table of links, written as in SQL")
      ->required();
  command
      ->add_option_function<std::vector<std::string>>(
          "--columns", [options](const auto& assignments) { SetColumns(assignments, *options); },
          "The columns of link_id, site_a, site_b or cost, as in 'link_id=gid,cost=Length km'")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("FIELD=COLUMN,...");
  command->add_option("--tree-table", options->tree_table,
                      "Create this table, and keep it equal to the tree");
  command
      ->add_option("--source", options->source,
                   "Names the source offset, and the slot, publication and schema spantree_SOURCE")
      ->capture_default_str();
  command
      ->add_option("--peer-database", options->peer_databases,
                   "The --database of a source on another server or of another role, whose text "
                   "and UUID keys must not get the ids of this source's; may be repeated")
      ->allow_extra_args(false);
  command->add_flag("--recopy", options->forces_copy,
                    "Copy the table again, instead of resuming at the stored offset");
  command
      ->add_option("--batch-rows", options->max_request_update_count,
                   "Transactions that change more links are split into several requests")
      ->check(CLI::Range(size_t{1}, kMaxUpdatesPerRequest))
      ->capture_default_str();
}

}  // namespace spantree
