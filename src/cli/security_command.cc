#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/output.h"
#include "security/authority_directory.h"

namespace spantree {

void AddSecurityCommand(CLI::App& app) {
  struct Arguments {
    std::filesystem::path directory;
    std::vector<std::string> hosts = {"localhost"};
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *app.add_subcommand("security", "Manage certificates and tokens")
           ->require_subcommand(1)
           ->add_subcommand("init", "Create a CA, tokens and host certificates, or add hosts");
  command.add_option("--dir", arguments->directory, "An existing CA and tokens in it are kept")
      ->type_name("DIR")
      ->required();
  command.add_option("hosts", arguments->hosts,
                     "One argument per host: the names and IP addresses that clients use for it, "
                     "comma-separated; localhost by default");
  command.callback([arguments] {
    const std::filesystem::path& directory = arguments->directory;
    for (const auto& host_directory : InitializeAuthority(directory, arguments->hosts)) {
      WriteOutput(fmt::format("{}: --security-dir {}\n", host_directory.filename().native(),
                              host_directory.native()));
    }
    WriteOutput(fmt::format(
        "clients: --ca-file {} --token-file {}\nKeep {} and the tokens off the nodes.\n",
        (directory / "ca.crt").native(), (directory / "{read,write,admin}.token").native(),
        (directory / "ca.key").native()));
  });
}

}  // namespace spantree
