// `spantree total`, `in-tree`, `path-max`, `path`, `link`, `tolerance`, `no-ops` and `status`.
#include <boost/json.hpp>

#include "cli/analysis_text.h"
#include "cli/client_command.h"
#include "cli/commands.h"
#include "format/fields.h"
#include "format/json_responses.h"

namespace spantree {
namespace {

using Ids = std::span<const uint64_t>;

constexpr std::chrono::seconds kQueryTimeout(10);

// `make_query` receives the values of the positional arguments `id_names`.
void AddReadCommand(CLI::App& app, const std::string& name, const std::string& description,
                    const std::vector<std::string>& id_names,
                    const std::function<void(ClientCommand&, Ids)>& body) {
  const auto ids = std::make_shared<std::vector<uint64_t>>(id_names.size());
  CLI::App* command =
      ClientCommand::Add(app, name, description, kQueryTimeout,
                         [ids, body](ClientCommand& command) { body(command, *ids); });
  for (size_t index = 0; index < id_names.size(); ++index) {
    const auto parse_id = [ids, index, id_name = id_names[index]](const std::string& text) {
      (*ids)[index] = ParseUnsigned(id_name, text);
    };
    command->add_option_function<std::string>(id_names[index], parse_id)
        ->type_name("UINT")
        ->required();
  }
  AddMinVersionOption(*command);
}

void AddQueryCommand(CLI::App& app, const std::string& name, const std::string& description,
                     const std::vector<std::string>& id_names, Query (*make_query)(Ids)) {
  AddReadCommand(app, name, description, id_names, [make_query](ClientCommand& command, Ids ids) {
    PrintObject(command, FormatSingleResult(command.AnswerQuery(make_query(ids))));
  });
}

boost::json::value AwaitAnalysis(ClientCommand& command, const AnalysisQuery& query) {
  return command.Await<boost::json::value>(
      [&](const auto& callback) { command.client().AnswerAnalysis(query, callback); });
}

void PrintPath(ClientCommand& command, Ids ids) {
  const auto path = AwaitAnalysis(command, PathQuery{SiteId(ids[0]), SiteId(ids[1])});
  WriteOutput(command.is_json() ? serialize(path) + '\n' : FormatPathText(path));
}

void PrintLink(ClientCommand& command, Ids ids) {
  const auto batch = AwaitAnalysis(command, LinksQuery{{LinkId(ids[0])}});
  PrintObject(command, serialize(batch.at("results").at(0)) + '\n');
}

void PrintTolerance(ClientCommand& command, Ids ids) {
  const auto batch = AwaitAnalysis(command, LinksQuery{{LinkId(ids[0])}, /*needs_tolerance=*/true});
  const boost::json::value& tolerance = batch.at("results").at(0);
  WriteOutput(command.is_json() ? serialize(tolerance) + '\n' : FormatToleranceText(tolerance));
}

void PrintNoOps(ClientCommand& command, Ids ids) {
  const NoOpsQuery query{{Version(ids[0]), Version(ids[1])}};
  PrintObject(command, serialize(AwaitAnalysis(command, query)) + '\n');
}

void PrintStatus(ClientCommand& command) {
  auto status = command.Await<boost::json::value>(
      [&](const auto& callback) { command.client().GetStatus(callback); });
  std::string table;
  if (!command.is_json()) {
    constexpr const char* kRowFormat = "{:<6}{:<8}{}\n";
    table = "\n" + fmt::format(kRowFormat, "node", "role", "state");
    for (const boost::json::value& service : status.at("services").as_array()) {
      table += fmt::format(kRowFormat, serialize(service.at("node")),
                           service.at("role").as_string().c_str(),
                           service.at("state").as_string().c_str());
    }
    status.as_object().erase("services");
  }
  PrintObject(command, serialize(status) + '\n');
  WriteOutput(table);
}

}  // namespace

void AddQueryCommands(CLI::App& app) {
  AddQueryCommand(app, "total", "Print the tree's total cost and size", {},
                  [](auto) -> Query { return TotalQuery{}; });
  AddQueryCommand(app, "in-tree", "Print whether a link is in the tree", {"link_id"},
                  [](auto ids) -> Query { return InTreeQuery{LinkId(ids[0])}; });
  AddQueryCommand(app, "path-max", "Print the most expensive link on the tree path of two sites",
                  {"site_a", "site_b"},
                  [](auto ids) -> Query { return PathMaxQuery{SiteId(ids[0]), SiteId(ids[1])}; });
  AddReadCommand(app, "path", "Print the links on the tree path of two sites", {"site_a", "site_b"},
                 PrintPath);
  AddReadCommand(app, "link", "Print the sites and the cost of a link", {"link_id"}, PrintLink);
  AddReadCommand(app, "tolerance", "Print the cost at which a link leaves or enters the tree",
                 {"link_id"}, PrintTolerance);
  AddReadCommand(app, "no-ops", "Print the versions that deleted or repriced an absent link",
                 {"first_version", "version"}, PrintNoOps);
  ClientCommand::Add(app, "status", "Print the state of the cluster and its services",
                     kQueryTimeout, PrintStatus);
}

}  // namespace spantree
