#include <fcntl.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <csignal>
#include <exception>
#include <iostream>
#include <ranges>
#include <sstream>

#include "cli/commands.h"
#include "cli/path_options.h"
#include "cli/secret_arguments.h"
#include "format/fields.h"
#include "graph/check.h"
#include "io/logging.h"

namespace spantree {
namespace {

// A node never ends on these signals, so they stay pending until its SignalWaiter exists. This runs
// after the processor check and before the static initializers, with the arguments of main.
[[gnu::constructor(102)]] void BlockNodeSignals(int argc, char** argv) {
  const auto has_argument = [&](int index, std::string_view text) {
    return index < argc && argv[index] == text;
  };
  if (!has_argument(1, "node") && !(has_argument(1, "cluster") && has_argument(2, "up"))) return;
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGHUP, SIGUSR1, SIGUSR2}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// The next file or socket would take a closed standard descriptor, and be read as the input or get
// the messages. A read of the input or a write of a result then fails, because its substitute is
// opened in the wrong direction. Messages are discarded: their loss must not fail a command.
void ReserveStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) == -1)
      open("/dev/null", descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY);
  }
}

// CLI11 alone reads 010 as octal and -1 as 2^64 - 1, and NaN passes its range checks.
void ValidateNumericOptions(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    const std::string name = option->get_name();
    if (type.starts_with("UINT") || type.starts_with("INT") || type == "COUNT") {
      option->transform(
          [name](const auto& text) { return fmt::to_string(ParseUnsigned(name, text)); });
    } else if (type.starts_with("FLOAT") || type == "SECONDS") {
      option->each([name](const std::string& text) {
        if (!std::isnan(std::strtod(text.c_str(), nullptr))) return;
        throw InputError(fmt::format("{} {} is not a number", name, QuoteValue(text)));
      });
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) ValidateNumericOptions(*subcommand);
}

// CLI11 alone names neither an unknown subcommand nor the known ones.
std::string DescribeUsageError(const CLI::App* command, const CLI::Error& error) {
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  if (command->get_require_subcommand_min() == 0)
    return CLI::FailureMessage::simple(command, error);
  const std::vector<const CLI::App*> expected = command->get_subcommands({});
  const std::vector<std::string> actual = command->remaining();
  return fmt::format("error: expected one of the commands {}, but found {}\n",
                     fmt::join(expected | std::views::transform(&CLI::App::get_name), ", "),
                     actual.empty() ? "none" : QuoteValue(RedactArgument(actual.front())));
}

// Like App::parse, but no error quotes a secret from an unexpected argument. The word after an
// unknown option may be its value, which CLI11 reports or validates as a positional argument. So
// unknown options replace any other error, and only their names are printed.
void ParseArguments(CLI::App& app, int argc, char** argv) try {
  app.parse(argc, argv);
} catch (const CLI::Success&) {
  throw;
} catch (const std::exception& error) {
  std::vector<std::string> unexpected = app.remaining(/*recurse=*/true);
  std::erase(unexpected, "--");
  if (std::ranges::any_of(unexpected, IsOptionArgument)) {
    std::erase_if(unexpected, std::not_fn(IsOptionArgument));
  } else if (dynamic_cast<const CLI::ExtrasError*>(&error) == nullptr) {
    throw;
  }
  std::ranges::transform(unexpected, unexpected.begin(), RedactArgument);
  std::ranges::reverse(unexpected);  // ExtrasError prints them in reverse order.
  throw CLI::ExtrasError(unexpected);
}

int RunCommandLine(int argc, char** argv) {
  CLI::App app("A replicated service that maintains the minimum spanning forest of a graph.",
               "spantree");
  app.set_version_flag("--version", SPANTREE_VERSION);
  app.require_subcommand(1);

  // Running nodes.
  AddClusterCommand(app);
  AddNodeCommand(app);
  AddNodesCommand(app);
  AddPlanCommand(app);
  AddRecoverCommand(app);
  AddSecurityCommand(app);

  // Updates and queries.
  AddUpdateCommands(app);
  AddQueryCommands(app);
  AddSubtreeCommands(app);
  AddStreamCommands(app);
  AddSnapshotsCommand(app);
  AddDiffCommand(app);
  AddSourcesCommand(app);
  AddBackupCommands(app);
  AddSyncCommand(app);

  // Workloads and verification.
  AddGenerateCommand(app);
  AddBenchCommand(app);
  AddVerifyCommand(app);

  ValidateNumericOptions(app);
  ValidatePathOptions(app);
  app.failure_message(DescribeUsageError);
  try {
    ParseArguments(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    std::ostringstream message;
    const int exit_status = app.exit(error, std::cout, message);
    std::cerr << RedactUrlPasswords(message.str(), {argv, argv + argc});
    return exit_status;
  }
  return 0;
}

}  // namespace
}  // namespace spantree

int main(int argc, char** argv) {
  spantree::ReserveStandardDescriptors();
  try {
    return spantree::RunCommandLine(argc, argv);
  } catch (const std::exception& error) {
    spantree::WriteExitMessage("error",
                               spantree::RedactUrlPasswords(error.what(), {argv, argv + argc}));
    return 1;
  }
}
