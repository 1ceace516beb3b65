// What the commands that send requests to a cluster share: their flags and a blocking client.
#pragma once

#include <chrono>
#include <optional>
#include <stdexcept>
#include <string>

#include "cli/output.h"
#include "client/blocking_call.h"
#include "client/client.h"

// NOLINTNEXTLINE(readability-identifier-naming)
namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace spantree {

class ClientCommand {
 public:
  explicit ClientCommand(ClientOptions options, bool is_json = false)
      : options_(std::move(options)), client_(io_context_, options_), is_json_(is_json) {}

  // Runs start(callback) to completion. Throws std::runtime_error if it fails.
  template <class Value, class Start>
  Value Await(Start start) {
    Result<Value> result = RunUntilComplete<Value>(io_context_, std::move(start));
    if (!result) ThrowError(result.error());
    return std::move(*result);
  }
  QueryResults AnswerQuery(const Query& query);
  boost::json::value AnswerAnalysis(const AnalysisQuery& query);
  // Returns once `version` is visible, which raises the version floor to it.
  void AwaitVersion(Version version);
  // The same for the version of all stored updates, which it returns.
  Version AwaitStoredVersion();
  // The version of any forest replica, or nullopt if none answers promptly.
  std::optional<Version> FindReplicaVersion() const;
  boost::json::value SendRequest(const std::string& method, const std::string& target,
                                 const std::string& body = "");
  // POSTs an administrative request, whose outcome is unknown after a timeout.
  boost::json::value ChangeCluster(const std::string& target);

  boost::asio::io_context& io_context() { return io_context_; }
  const ClientOptions& options() const { return options_; }
  Client& client() { return client_; }
  bool is_json() const { return is_json_; }

 private:
  [[noreturn]] void ThrowError(const Error& error) const;

  boost::asio::io_context io_context_{1};
  ClientOptions options_;
  Client client_;
  bool is_json_;
};

// Adds a subcommand with --endpoints, the credentials, --json and --timeout.
CLI::App* AddClientCommand(CLI::App& app, const std::string& name, const std::string& description,
                           std::chrono::seconds default_timeout,
                           std::function<void(ClientCommand&)> run_command);
// Adds --consistency to such a subcommand.
void AddConsistencyOption(CLI::App& command);
// Adds --consistency and --min-version.
void AddReadOptions(CLI::App& command);

// One "name: value" line per field of a JSON object, or the object itself for --json.
void PrintObject(const ClientCommand& command, std::string_view json);

}  // namespace spantree
