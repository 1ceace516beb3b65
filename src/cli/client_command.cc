#include "cli/client_command.h"

#include <CLI/CLI.hpp>
#include <atomic>
#include <boost/json.hpp>
#include <cstring>
#include <fstream>
#include <sstream>

#include "client/call_error.h"
#include "client/transport.h"
#include "graph/check.h"
#include "security/tokens.h"

namespace spantree {
namespace {

constexpr const char* kDefaultEndpoints = "127.0.0.1:8000";
constexpr const char* kTokenVariable = "SPANTREE_TOKEN";
constexpr Duration kReplicaVersionTimeout = std::chrono::milliseconds(500);

// The retries can last until an operator has added memory or disk space.
void WarnOfFullNode(const Error& error) {
  static std::atomic<bool> has_warned = false;
  const bool is_full =
      error.code == wire::DISK_FULL || (error.code == wire::MEMORY_FULL && !IsSizeRefusal(error));
  if (!is_full || has_warned.exchange(true)) return;
  fmt::print(stderr, "warning: retrying until --timeout expires: {}\n", CallError(error).what());
}

struct CommonFlags {
  std::string endpoints = kDefaultEndpoints;
  std::string ca_file;
  std::string token_file;
  bool is_json = false;
  double timeout_seconds = 0;
};

// The error omits `path`, which may be the token itself.
std::string ReadTokenFile(const std::string& path) {
  const std::ifstream input(path, std::ios::binary);
  if (!input) {
    throw InputError(
        fmt::format("cannot open the file of --token-file: {}; pass the path of a file, or set ${} "
                    "to the token",
                    std::strerror(errno), kTokenVariable));
  }
  std::ostringstream text;
  text << input.rdbuf();
  return text.str();
}

// The errors of ParseEndpoints quote the endpoint.
void CheckEndpointsHaveNoCredentials(std::string_view endpoints) {
  if (endpoints.find_first_of("@?") == endpoints.npos) return;
  throw InputError(
      fmt::format("--endpoints has a user, a password or a query, but expects http[s]://HOST:PORT; "
                  "pass a token "
                  "with --token-file or ${}",
                  kTokenVariable));
}

// No flag takes the token itself, because every user of a machine can read a command line.
std::string ReadToken(const std::string& token_file) {
  if (!token_file.empty()) return ParseToken(ReadTokenFile(token_file), token_file);
  const char* const value = std::getenv(kTokenVariable);
  return value == nullptr || *value == '\0' ? "" : ParseToken(value, kTokenVariable);
}

void AppendFieldLines(const boost::json::object& object, std::string& output) {
  for (const auto& [name, value] : object) {
    if (value.is_object()) {
      AppendFieldLines(value.get_object(), output);
    } else {
      const std::string text =
          value.is_string() ? std::string(value.get_string()) : serialize(value);
      output += fmt::format("{}: {}\n", std::string_view(name), text);
    }
  }
}

}  // namespace

CLI::App* AddClientCommand(CLI::App& app, const std::string& name, const std::string& description,
                           std::chrono::seconds default_timeout,
                           std::function<void(ClientCommand&)> run_command) {
  CLI::App* command = app.add_subcommand(name, description);
  const auto flags = std::make_shared<CommonFlags>();
  flags->timeout_seconds = static_cast<double>(default_timeout.count());
  command->add_option("--endpoints", flags->endpoints, "Comma-separated HTTP addresses of nodes")
      ->envname("SPANTREE_ENDPOINTS")
      ->capture_default_str();
  command->add_option("--ca-file", flags->ca_file, "The cluster's CA certificate, for HTTPS")
      ->type_name("FILE")
      ->envname("SPANTREE_CA_FILE");
  command
      ->add_option("--token-file", flags->token_file,
                   "File with the access token; by default the token is $SPANTREE_TOKEN")
      ->type_name("FILE");
  command->add_flag("--json", flags->is_json, "Print JSON");
  command->add_option("--timeout", flags->timeout_seconds, "Seconds to retry without progress")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str();
  command->callback([command, flags, run_command = std::move(run_command)] {
    CheckEndpointsHaveNoCredentials(flags->endpoints);
    const ClientCredentials credentials{flags->ca_file, ReadToken(flags->token_file),
                                        flags->token_file};
    ClientOptions options{.endpoints = ParseEndpoints(flags->endpoints, credentials),
                          .distribute_writes = true};
    options.retry_timeout = Duration(static_cast<int64_t>(flags->timeout_seconds * 1e6));
    if (flags->timeout_seconds > 0) options.on_attempt_error = WarnOfFullNode;
    const CLI::Option* version = command->get_option_no_throw("--min-version");
    if (version != nullptr && *version) options.min_version = Version(version->as<uint64_t>());
    const CLI::Option* snapshot = command->get_option_no_throw("--at-version");
    if (snapshot != nullptr && *snapshot) options.at_version = Version(snapshot->as<uint64_t>());
    const CLI::Option* consistency = command->get_option_no_throw("--consistency");
    if (consistency != nullptr && *consistency) {
      options.consistency = ParseConsistency(consistency->as<std::string>());
    }
    ClientCommand client_command(std::move(options), flags->is_json);
    run_command(client_command);
  });
  return command;
}

QueryResults ClientCommand::AnswerQuery(const Query& query) {
  return Await<QueryResults>(
      [&](const auto& callback) { client_.AnswerQueries({query}, callback); });
}

boost::json::value ClientCommand::AnswerAnalysis(const AnalysisQuery& query) {
  return Await<boost::json::value>(
      [&](const auto& callback) { client_.AnswerAnalysis(query, callback); });
}

void ClientCommand::AwaitVersion(Version version) {
  Await<QueryResults>([&](const auto& callback) {
    client_.AnswerQueries({TotalQuery{}}, {version, Consistency::kLocal}, callback);
  });
}

// A linearizable read omits the rows of an open bulk run, and the status may be stale.
Version ClientCommand::AwaitStoredVersion() {
  const boost::json::value status = SendRequest("GET", "/v1/status");
  const Version version = std::max(AnswerQuery(TotalQuery{}).version,
                                   Version(status.at("version").to_number<uint64_t>()));
  AwaitVersion(version);
  return version;
}

boost::json::value ClientCommand::SendRequest(const std::string& method, const std::string& target,
                                              const std::string& body) {
  return Await<boost::json::value>(
      [&](const auto& callback) { client_.SendRequest(method, target, body, callback); });
}

std::optional<Version> ClientCommand::FindReplicaVersion() const {
  ClientOptions options = options_;
  options.retry_timeout = std::min(options.retry_timeout, kReplicaVersionTimeout);
  boost::asio::io_context io_context(1);
  Client client(io_context, std::move(options));
  const auto results = RunUntilComplete<QueryResults>(io_context, [&](const auto& callback) {
    client.AnswerQueries({TotalQuery{}}, {.consistency = Consistency::kLocal}, callback);
  });
  return results ? std::optional(results->version) : std::nullopt;
}

// UNAVAILABLE describes only the last attempt. An earlier one may have taken effect.
boost::json::value ClientCommand::ChangeCluster(const std::string& target) {
  return Await<boost::json::value>([&](const Callback<boost::json::value>& callback) {
    client_.SendRequest("POST", target, "", [callback](Result<boost::json::value> result) {
      if (result || result.error().code != wire::UNAVAILABLE) return callback(std::move(result));
      callback(Error{wire::OUTCOME_UNKNOWN, result.error().message});
    });
  });
}

void ClientCommand::ThrowError(const Error& error) const {
  // A node that waits for the version exceeds the attempt's timeout, like an unresponsive one.
  if (error.code == wire::UNAVAILABLE && options_.min_version) {
    const std::optional<Version> version = FindReplicaVersion();
    if (version && *version < *options_.min_version) {
      throw std::runtime_error(
          fmt::format("unavailable: version {} did not become visible within --timeout; the "
                      "replica is at version {}",
                      *options_.min_version, *version));
    }
    if (version && options_.consistency != Consistency::kLocal) {
      throw std::runtime_error(
          fmt::format("unavailable: {}; with --consistency local, a replica at version {} answers "
                      "without the log's majority",
                      error.message, *version));
    }
  }
  throw CallError(error);
}

void AddConsistencyOption(CLI::App& command) {
  command
      .add_option("--consistency",
                  "linearizable by default; with local, one replica answers, also in a partition")
      ->type_name("linearizable|local");
}

void AddReadOptions(CLI::App& command) {
  AddConsistencyOption(command);
  command.add_option("--min-version", "Read this version or a later one")->type_name("UINT");
}

void PrintObject(const ClientCommand& command, std::string_view json) {
  std::string lines;
  if (!command.is_json()) AppendFieldLines(boost::json::parse(json).as_object(), lines);
  WriteOutput(command.is_json() ? json : lines);
}

}  // namespace spantree
