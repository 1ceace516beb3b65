#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/recovery_text.h"
#include "format/fields.h"
#include "format/file_streams.h"
#include "io/file_descriptor.h"
#include "io/logging.h"
#include "server/directory_recovery.h"
#include "server/omitted_nodes.h"
#include "server/peer_address.h"

namespace spantree {
namespace {

struct RecoverArguments {
  std::vector<std::string> paths;
  std::string plan_path;
  std::optional<NodeId> source_node;
  std::vector<std::string> address_changes;
  bool accepts_checkpoints = false;
  bool is_json = false;
};

// The node could not open the files that another user, such as root, creates in its directory.
void CheckOwner(const std::string& directory) {
  struct stat status = {};
  const auto path = std::filesystem::path(directory) / GetServiceName(ServiceKind::kGateway);
  if (stat(path.c_str(), &status) != 0 || status.st_uid == geteuid()) return;
  throw InputError(fmt::format(
      "{} belongs to user id {}, but this command runs as user id {}; run it as the user of the "
      "node, who must own the data directory",
      path.native(), status.st_uid, geteuid()));
}

wire::DirectorySummary SummarizeOwnDirectory(const std::string& directory) {
  CheckOwner(directory);
  return SummarizeDataDirectory(directory);
}

void RunSummary(const RecoverArguments& arguments) {
  for (const std::string& directory : arguments.paths) {
    WriteOutput(EncodeSummary(SummarizeOwnDirectory(directory)));
  }
}

std::map<NodeId, wire::PeerAddress> ParseAddressChanges(
    std::span<const std::string> changes, std::span<const wire::DirectorySummary> summaries) {
  std::map<NodeId, wire::PeerAddress> addresses;
  for (const std::string& change : changes) {
    const auto [old_address, new_address] = SplitPair("--new-address", change, "OLD=NEW");
    const auto survivor = std::ranges::find(summaries, old_address, [](const auto& summary) {
      return FormatAddress(summary.node().address());
    });
    if (survivor == summaries.end()) {
      throw InputError(fmt::format("--new-address: no survivor has the advertised host:port {}",
                                   QuoteValue(old_address)));
    }
    const wire::NodeInfo& node = survivor->node();
    addresses[node.id()] = ParseAddress("--new-address", new_address, node.address().port());
  }
  return addresses;
}

// Some survivors may have applied that plan, and the others then need it.
InputError MakeExistingPlanError(const std::string& path) {
  return InputError(
      fmt::format("--output {} exists; apply that plan, or choose another file", path));
}

// Another command may have created the file while this one read the directories.
void WriteNewPlanFile(const std::string& path, const wire::RecoveryPlan& plan) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (file.get() < 0 && errno == EEXIST) throw MakeExistingPlanError(path);
  OutputFile(path).AppendText(EncodePlan(plan));
}

void RunPlan(const RecoverArguments& arguments) {
  if (std::filesystem::exists(arguments.plan_path))
    throw MakeExistingPlanError(arguments.plan_path);
  std::vector<wire::DirectorySummary> summaries;
  for (const std::string& path : arguments.paths) {
    if (std::filesystem::is_directory(path)) {
      summaries.push_back(SummarizeOwnDirectory(path));
    } else {
      std::ranges::move(ReadSummaryFile(path), std::back_inserter(summaries));
    }
  }
  RecoveryOptions options = CreateRecoveryOptions();
  options.source_node = arguments.source_node;
  options.accepts_checkpoints = arguments.accepts_checkpoints;
  options.new_addresses = ParseAddressChanges(arguments.address_changes, summaries);
  const wire::RecoveryPlan plan = PlanRecovery(summaries, options);
  CheckOmittedNodesAreStopped(plan);
  WriteNewPlanFile(arguments.plan_path, plan);
  if (arguments.is_json) return WriteOutput(FormatPlanReportAsJson(plan));
  WriteOutput(fmt::format(
      "{}\nNothing has changed yet. Run `spantree recover apply {} DATA_DIR` for each node of the "
      "new generation, and then start them.\n",
      DescribePlan(plan), arguments.plan_path));
}

void RunApply(const RecoverArguments& arguments) {
  const wire::RecoveryPlan plan = ReadPlanFile(arguments.plan_path);
  std::ranges::for_each(arguments.paths, CheckOwner);
  CheckOmittedNodesAreStopped(plan);
  // A refusal must not leave the directories in two generations.
  for (const std::string& directory : std::span(arguments.paths).subspan(1)) {
    CheckDataDirectory(directory, plan);
  }
  for (const std::string& directory : arguments.paths) {
    const bool is_new = RecoverDataDirectory(directory, plan) == ApplyResult::kApplied;
    WriteOutput(fmt::format("{} {} belongs to generation {}\n", directory,
                            is_new ? "now" : "already", plan.generation_id()));
  }
}

}  // namespace

void AddRecoverCommand(CLI::App& app) {
  const auto arguments = std::make_shared<RecoverArguments>();
  CLI::App& command = *app.add_subcommand(
      "recover", "Continue a stopped cluster that has lost its log majority, or has been moved");
  command.require_subcommand(1);

  CLI::App& summary = *command.add_subcommand(
      "summary", "Print what `recover plan` on another host needs to know of a stopped node");
  summary.add_option("data-dir", arguments->paths, "Data directories")
      ->check(CLI::ExistingDirectory)
      ->required();
  summary.callback([arguments] { RunSummary(*arguments); });

  CLI::App& plan = *command.add_subcommand(
      "plan", "Show what a recovery would lose, and write its plan; changes no data");
  plan.add_option("survivors", arguments->paths,
                  "The data directory, or a file with the summary, of every surviving node")
      ->type_name("FILE")
      ->required();
  plan.add_option("-o,--output", arguments->plan_path, "A new file for the plan")
      ->type_name("FILE")
      ->required();
  plan.add_option("--source-node", arguments->source_node,
                  "Id of the node whose log continues; needed only if logs contradict each other");
  plan.add_flag("--accept-checkpoints", arguments->accepts_checkpoints,
                "Confirm that no restore is unfinished; needed only if the plan asks for it");
  plan.add_option("--new-address", arguments->address_changes,
                  "OLD=NEW: change the advertised host:port of a survivor")
      ->allow_extra_args(false)
      ->delimiter(',');
  plan.add_flag("--json", arguments->is_json, "Print the report as JSON");
  plan.callback([arguments] { RunPlan(*arguments); });

  CLI::App& apply =
      *command.add_subcommand("apply", "Apply a plan to stopped nodes; it is safe to repeat");
  apply.add_option("plan", arguments->plan_path, "The file of `recover plan`")
      ->type_name("FILE")
      ->required();
  apply.add_option("data-dir", arguments->paths, "Data directories")
      ->check(CLI::ExistingDirectory)
      ->required();
  apply.callback([arguments] { RunApply(*arguments); });
}

}  // namespace spantree
