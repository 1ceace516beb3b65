#include <boost/json/serialize.hpp>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "format/json_sources.h"

namespace spantree {
namespace {

using namespace std::chrono_literals;

void PrintSources(ClientCommand& command) {
  const boost::json::value document = command.SendRequest("GET", "/v1/sources");
  if (command.is_json()) return WriteOutput(serialize(document) + '\n');
  constexpr std::string_view kRowFormat = "{:<24}  {:>20}  {}\n";
  std::string text = fmt::format(kRowFormat, "name", "updates_after_offset", "offset");
  for (const SourceState& source : ParseSources(document)) {
    text += fmt::format(kRowFormat, source.name, source.updates_after_offset,
                        source.offset ? fmt::format("{:?}", *source.offset) : "none");
  }
  WriteOutput(text);
}

}  // namespace

void AddSourcesCommand(CLI::App& app) {
  CLI::App& sources = *app.add_subcommand("sources", "List or delete the stored offsets of feeds");
  sources.require_subcommand(1);
  AddClientCommand(sources, "list", "Print each source and its offset", 30s, PrintSources);

  const auto name = std::make_shared<std::string>();
  const auto delete_source = [name](ClientCommand& command) {
    command.Await<std::monostate>(std::bind_front(&Client::DeleteSource, &command.client(), *name));
    PrintObject(command, serialize(boost::json::object{{"deleted_source", *name}}) + '\n');
  };
  AddClientCommand(sources, "delete",
                   "Stop a source's writer and remove its offset; its links stay", 30s,
                   delete_source)
      ->add_option("name", *name, "The source")
      ->required();
}

}  // namespace spantree
