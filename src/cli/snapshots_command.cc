// `spantree snapshots create`, `list`, `renew` and `release`.
#include <boost/json/serialize.hpp>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "format/json_snapshots.h"

namespace spantree {
namespace {

using Snapshots = std::vector<SnapshotInfo>;

constexpr std::chrono::seconds kSnapshotTimeout(10);

struct SnapshotFlags {
  uint64_t version = 0;
  std::optional<uint64_t> snapshot_id;
  int64_t ttl_seconds = kDefaultSnapshotTtl.count();
};

void PrintSnapshot(const ClientCommand& command, const SnapshotInfo& snapshot) {
  PrintObject(command, serialize(FormatSnapshot(snapshot)) + '\n');
}

// Standard output has only the version, so that a script can pass it on.
void CreateSnapshot(ClientCommand& command, const SnapshotFlags& flags) {
  const auto snapshot = command.Await<SnapshotInfo>(std::bind_front(
      &Client::CreateSnapshot, &command.client(), std::chrono::seconds(flags.ttl_seconds)));
  if (command.is_json()) return PrintSnapshot(command, snapshot);
  WriteOutput(fmt::format("{}\n", snapshot.version));
  fmt::print(stderr, "created a snapshot at version {} with id {}; it expires in {} s\n",
             snapshot.version, snapshot.snapshot_id, snapshot.ttl.count());
}

void ListSnapshots(ClientCommand& command, const SnapshotFlags& /*flags*/) {
  const auto snapshots =
      command.Await<Snapshots>(std::bind_front(&Client::ListSnapshots, &command.client()));
  if (command.is_json()) return WriteOutput(serialize(FormatSnapshots(snapshots)) + '\n');
  constexpr std::string_view kRowFormat = "{:>16}  {:>5}  {:>20}  {:>13}\n";
  std::string text = fmt::format(kRowFormat, "version", "ttl_s", "snapshot_id", "replica_count");
  for (const auto& [version, snapshot_id, ttl, replica_count] : snapshots)
    text += fmt::format(kRowFormat, version.value, ttl.count(), snapshot_id, replica_count);
  WriteOutput(text);
}

void RenewSnapshot(ClientCommand& command, const SnapshotFlags& flags) {
  PrintSnapshot(command, command.Await<SnapshotInfo>(std::bind_front(
                             &Client::RenewSnapshot, &command.client(), Version(flags.version),
                             flags.snapshot_id, std::chrono::seconds(flags.ttl_seconds))));
}

void ReleaseSnapshot(ClientCommand& command, const SnapshotFlags& flags) {
  const auto snapshots = command.Await<Snapshots>(std::bind_front(
      &Client::ReleaseSnapshot, &command.client(), Version(flags.version), flags.snapshot_id));
  // After a retry, an earlier attempt may have released it.
  if (snapshots.empty() && command.client().GetRetryCount() == 0) {
    throw std::runtime_error(fmt::format(
        "no snapshot has version {}{}; `spantree snapshots list` prints those that exist",
        flags.version, flags.snapshot_id ? fmt::format(" and id {}", *flags.snapshot_id) : ""));
  }
  PrintObject(command, fmt::format("{{\"released_version\":{}}}\n", flags.version));
}

}  // namespace

void AddSnapshotsCommand(CLI::App& app) {
  for (const char* name : {"total", "in-tree", "path-max", "path", "export", "subtree", "subtrees",
                           "heaviest", "connecting-subtree", "components"}) {
    CLI::App& command = *app.get_subcommand(name);
    CLI::Option* option = command.add_option("--at-version", "Read the snapshot with this version")
                              ->type_name("UINT");
    if (CLI::Option* graph_flag = command.get_option_no_throw("--graph"))
      option->excludes(graph_flag);
  }
  CLI::App& parent = *app.add_subcommand("snapshots", "Pin the tree for reads with --at-version");
  parent.require_subcommand(1);
  const auto flags = std::make_shared<SnapshotFlags>();
  const auto add_command = [&](const char* name, const char* description, auto run_command) {
    return AddClientCommand(parent, name, description, kSnapshotTimeout,
                            [=](ClientCommand& command) { run_command(command, *flags); });
  };
  CLI::App* create =
      add_command("create", "Pin the current tree, and print its version", CreateSnapshot);
  add_command("list", "Print all snapshots", ListSnapshots);
  CLI::App* renew =
      add_command("renew", "Keep a snapshot for at least --ttl more seconds", RenewSnapshot);
  CLI::App* release = add_command("release", "End a snapshot", ReleaseSnapshot);
  for (CLI::App* command : {create, renew}) {
    command->add_option("--ttl", flags->ttl_seconds, "Seconds until the snapshot expires")
        ->check(CLI::Range(int64_t{1}, int64_t{kMaxSnapshotTtl.count()}))
        ->capture_default_str();
  }
  for (CLI::App* command : {renew, release}) {
    command->add_option("version", flags->version, "The snapshot's version")->required();
    command->add_option("--id", flags->snapshot_id,
                        "Its snapshot_id, if several have that version");
  }
}

}  // namespace spantree
