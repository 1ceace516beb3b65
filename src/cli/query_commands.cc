// `spantree total`, `in-tree`, `path-max`, `path`, `link`, `tolerance`, `no-ops` and `status`.
#include <boost/json.hpp>

#include "cli/analysis_text.h"
#include "cli/commands.h"
#include "cli/link_output.h"
#include "cli/site_name_client.h"
#include "format/fields.h"
#include "format/json_responses.h"

namespace spantree {
namespace {

using Ids = std::span<const uint64_t>;

constexpr std::chrono::seconds kQueryTimeout(10);
constexpr Duration kLinkLookupTimeout = std::chrono::milliseconds(500);

// The API's "in_tree": false also covers an absent link. Only the link's slot can tell the two
// apart, so the lookup is brief and its failure does not fail the command.
void ReportAbsentLink(ClientCommand& command, LinkId id, boost::json::value answer) {
  if (command.options().at_version) return;  // A snapshot has only the tree.
  if (!answer.as_object().contains("link")) {
    ClientOptions options = command.options();
    options.min_version = command.client().GetVersionFloor();
    options.consistency = Consistency::kLocal;
    options.retry_timeout = std::min(options.retry_timeout, kLinkLookupTimeout);
    answer = ClientCommand(options).AnswerAnalysis(LinksQuery{{id}}).at("results").at(0);
  }
  if (!answer.at("link").is_null()) return;
  fmt::print(stderr, "note: link {} does not exist at version {}\n", id,
             serialize(answer.at("version")));
}

// The API's "connected": false also covers an absent site, which is not connected to itself.
void ReportAbsentSite(ClientCommand& command, SiteId id, std::string_view argument) {
  const QueryResults answer = command.AnswerQuery(PathMaxQuery{id, id});
  if (std::get<PathMaxResult>(answer.results.at(0)).connected) return;
  fmt::print(stderr,
             "note: site {} does not exist at version {}: no link joins it to another site\n",
             argument, answer.version);
}

// Explains a negative `answer` on standard error if the link or site `id` does not exist.
void ReportAbsentArgument(ClientCommand& command, const boost::json::object& answer, uint64_t id,
                          std::string_view argument) try {
  const auto is_false = [&](std::string_view field) {
    return answer.contains(field) && !answer.at(field).as_bool();
  };
  // A tolerance has the kind "absent".
  if (is_false("in_tree") && !answer.contains("kind"))
    ReportAbsentLink(command, LinkId(id), answer);
  if (is_false("connected")) ReportAbsentSite(command, SiteId(id), argument);
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "note: cannot determine whether {} exists: {}\n", argument, error.what());
}

// The links of `answer` become features, and its other members those of the collection.
std::string FormatFeatures(boost::json::object answer, SiteNameClient& names,
                           GeoJsonFormatter& formatter) {
  std::string text;
  const bool is_tolerance = answer.contains("swap_link");
  for (const std::string_view member : {"links", "link", "swap_link"}) {
    const std::vector<Link> links = TakeLinks(answer, member);
    formatter.AppendLinks(links, names.FetchNames(FindNamedSites(links)), text,
                          is_tolerance ? fmt::format(R"(,"role":"{}")", member) : "");
  }
  formatter.FinishCollection(answer, text);
  return text;
}

enum class Output : uint8_t { kWithoutLinks, kWithLinks };

// `fetch_answer` receives the values of the positional arguments `id_names`.
void AddReadCommand(CLI::App& app, const std::string& name, const std::string& description,
                    const std::vector<std::string>& id_names, Output output,
                    const std::function<boost::json::value(ClientCommand&, Ids)>& fetch_answer,
                    std::string (*format_text)(const boost::json::value&) = nullptr) {
  const auto sites_file = std::make_shared<SitesFileFlags>();
  const auto run_query = [=, &app](ClientCommand& command) {
    std::optional<GeoJsonFormatter> geojson_formatter;
    if (!sites_file->path.empty()) geojson_formatter.emplace(*sites_file);
    const CLI::App& flags = *app.get_subcommand(name);
    SiteNameClient names(command.options(), flags.count("--site-ids") == 0);
    std::vector<uint64_t> ids;
    for (const std::string& id_name : id_names) {
      const auto text = flags.get_option(id_name)->as<std::string>();
      ids.push_back(id_name.starts_with("site_") ? names.ResolveSite(id_name, text).value
                                                 : ParseUnsigned(id_name, text));
    }
    const boost::json::value answer = fetch_answer(command, ids);
    if (geojson_formatter) {
      WriteOutput(FormatFeatures(answer.as_object(), names, *geojson_formatter));
    } else {
      const std::string json = names.InsertNames(serialize(answer)) + '\n';
      if (command.is_json()) return WriteOutput(json);
      format_text == nullptr ? PrintObject(command, json)
                             : WriteOutput(format_text(boost::json::parse(json)));
    }
    for (size_t index = 0; index < ids.size(); ++index) {
      if (index > 0 && ids[index] == ids[0]) continue;
      ReportAbsentArgument(command, answer.as_object(), ids[index],
                           flags.get_option(id_names[index])->as<std::string>());
    }
  };
  CLI::App* command = AddClientCommand(app, name, description, kQueryTimeout, run_query);
  for (const std::string& id_name : id_names) {
    command->add_option(id_name)
        ->type_name(id_name.starts_with("site_") ? "ID|NAME" : "UINT")
        ->required();
  }
  command->add_flag("--site-ids", kSiteIdsDescription);
  if (output == Output::kWithLinks) AddSitesFileOptions(*command, *sites_file);
  AddReadOptions(*command);
}

void AddQueryCommand(CLI::App& app, const std::string& name, const std::string& description,
                     const std::vector<std::string>& id_names, Output output,
                     Query (*make_query)(Ids)) {
  AddReadCommand(
      app, name, description, id_names, output, [make_query](ClientCommand& command, Ids ids) {
        return boost::json::parse(FormatSingleResult(command.AnswerQuery(make_query(ids))));
      });
}

boost::json::value FetchPath(ClientCommand& command, Ids ids) {
  return command.AnswerAnalysis(PathQuery{SiteId(ids[0]), SiteId(ids[1])});
}

boost::json::value FetchLink(ClientCommand& command, Ids ids) {
  return command.AnswerAnalysis(LinksQuery{{LinkId(ids[0])}}).at("results").at(0);
}

boost::json::value FetchTolerance(ClientCommand& command, Ids ids) {
  const LinksQuery query{{LinkId(ids[0])}, /*needs_tolerance=*/true};
  return command.AnswerAnalysis(query).at("results").at(0);
}

boost::json::value FetchNoOps(ClientCommand& command, Ids ids) {
  return command.AnswerAnalysis(NoOpsQuery{{Version(ids[0]), Version(ids[1])}});
}

void PrintStatus(ClientCommand& command) {
  auto status = command.Await<boost::json::value>([&](const auto& callback) {
    command.client().GetStatus(command.is_json() ? "full" : "standard", callback);
  });
  std::string table;
  if (!command.is_json()) {
    constexpr const char* kRowFormat = "{:<6}{:<8}{:<13}{}\n";
    table = "\n" + fmt::format(kRowFormat, "node", "role", "state", "software");
    for (const boost::json::value& service : status.at("services").as_array()) {
      table += fmt::format(kRowFormat, serialize(service.at("node")),
                           service.at("role").as_string().c_str(),
                           service.at("state").as_string().c_str(),
                           service.at("software_version").as_string().c_str());
    }
    for (const boost::json::value& problem : status.at("problems").as_array()) {
      table += fmt::format("\nproblem: {}\n", problem.as_string().c_str());
    }
    status.as_object().erase("problems");
    status.as_object().erase("services");
  }
  PrintObject(command, serialize(status) + '\n');
  WriteOutput(table);
}

}  // namespace

void AddQueryCommands(CLI::App& app) {
  AddQueryCommand(app, "total", "Print the tree's total cost and size", {}, Output::kWithoutLinks,
                  [](auto) -> Query { return TotalQuery{}; });
  AddQueryCommand(app, "in-tree", "Print whether a link is in the tree", {"link_id"},
                  Output::kWithoutLinks,
                  [](auto ids) -> Query { return InTreeQuery{LinkId(ids[0])}; });
  AddQueryCommand(app, "path-max", "Print the most expensive link on the tree path of two sites",
                  {"site_a", "site_b"}, Output::kWithLinks,
                  [](auto ids) -> Query { return PathMaxQuery{SiteId(ids[0]), SiteId(ids[1])}; });
  AddReadCommand(app, "path", "Print the links on the tree path of two sites", {"site_a", "site_b"},
                 Output::kWithLinks, FetchPath, FormatPathText);
  AddReadCommand(app, "link", "Print the sites and the cost of a link", {"link_id"},
                 Output::kWithLinks, FetchLink);
  AddReadCommand(app, "tolerance", "Print the cost at which a link leaves or enters the tree",
                 {"link_id"}, Output::kWithLinks, FetchTolerance, FormatToleranceText);
  AddReadCommand(app, "no-ops", "Print the versions that deleted or repriced an absent link",
                 {"first_version", "version"}, Output::kWithoutLinks, FetchNoOps);
  AddClientCommand(app, "status", "Print the state of the cluster and its services", kQueryTimeout,
                   PrintStatus);
}

}  // namespace spantree
