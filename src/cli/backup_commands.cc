#include <boost/json/serialize.hpp>

#include "backup/backup.h"
#include "cli/availability.h"
#include "cli/client_command.h"
#include "cli/commands.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;

// A request may wait for a slot replica's timeout.
constexpr Duration kBackupAttemptTimeout = 3s;

struct RestoreFlags {
  std::string directory;
  std::optional<uint64_t> base_version;
  bool is_check_only = false;
};

void RunBackup(ClientCommand& command, const std::string& directory) {
  ClientOptions options = command.options();
  options.attempt_timeout = kBackupAttemptTimeout;
  ProgressReporter progress("backup");
  const BackupManifest manifest =
      CreateBackup(options, directory, [&](uint64_t row_count) { progress.ReportRows(row_count); });
  PrintObject(command, serialize(manifest.tree) + '\n');
}

void RunRestore(ClientCommand& command, const RestoreFlags& flags) {
  BackupReader backup(flags.directory);
  if (flags.is_check_only) return PrintObject(command, serialize(backup.manifest().tree) + '\n');
  const std::optional<Version> base_version(flags.base_version);
  ProgressReporter progress("restore");
  const auto report_progress = [&](uint64_t row_count) {
    progress.ReportRows(
        row_count, static_cast<double>(row_count) / static_cast<double>(backup.update_count()));
  };
  const boost::json::object tree =
      RestoreBackup(command.options(), backup, base_version, report_progress);
  WaitUntilAvailable(command);
  PrintObject(command, serialize(tree) + '\n');
}

}  // namespace

void AddBackupCommands(CLI::App& app) {
  const auto directory = std::make_shared<std::string>();
  AddClientCommand(app, "backup", "Copy the whole graph at one version into a directory", 60s,
                   [directory](ClientCommand& command) { RunBackup(command, *directory); })
      ->add_option("directory", *directory, "An absent or empty directory")
      ->type_name("DIR")
      ->required();

  const auto flags = std::make_shared<RestoreFlags>();
  CLI::App* restore =
      AddClientCommand(app, "restore", "Load a backup into a new cluster, or resume that", 600s,
                       [flags](ClientCommand& command) { RunRestore(command, *flags); });
  restore->add_option("directory", flags->directory, "The backup")->type_name("DIR")->required();
  restore->add_flag("--check", flags->is_check_only, "Only verify the backup; needs no cluster");
  restore->add_option(
      "--base-version", flags->base_version,
      "A version above all that clients have seen; by default it follows the clock");
}

}  // namespace spantree
