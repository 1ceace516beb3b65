// What the commands that talk to a cluster share: their flags, client and output.
#pragma once

#include <CLI/CLI.hpp>
#include <chrono>
#include <optional>
#include <stdexcept>
#include <string>

#include "client/blocking_call.h"
#include "client/client.h"

namespace spantree {

class ClientCommand {
 public:
  using Body = std::function<void(ClientCommand&)>;

  // Adds a subcommand with --endpoints, the credentials, --json and --timeout that runs `body`.
  static CLI::App* Add(CLI::App& app, const std::string& name, const std::string& description,
                       std::chrono::seconds default_timeout, Body body);

  ClientCommand(ClientOptions options, bool is_json)
      : options_(std::move(options)), client_(io_context_, options_), is_json_(is_json) {}

  // Runs start(callback) to completion. Throws std::runtime_error if it fails.
  template <class Value, class Start>
  Value Await(Start start) {
    Result<Value> result = RunUntilComplete<Value>(io_context_, std::move(start));
    if (!result) ThrowError(result.error());
    return std::move(*result);
  }
  QueryResults AnswerQuery(const Query& query);
  boost::json::value SendRequest(const std::string& method, const std::string& target,
                                 const std::string& body = "");

  boost::asio::io_context& io_context() { return io_context_; }
  const ClientOptions& options() const { return options_; }
  Client& client() { return client_; }
  bool is_json() const { return is_json_; }

 private:
  [[noreturn]] static void ThrowError(const Error& error);

  boost::asio::io_context io_context_{1};
  ClientOptions options_;
  Client client_;
  bool is_json_;
};

// Adds --min-version to a command from ClientCommand::Add.
void AddMinVersionOption(CLI::App& command);
// The value of a string option as a decimal integer; CLI11 would read 010 as octal.
std::optional<uint64_t> FindUnsignedOption(const CLI::App& command, const std::string& name);

// Writes and flushes standard output. Throws std::system_error if that fails.
void WriteOutput(std::string_view text);
// One "name: value" line per field of a JSON object, or the object itself for --json.
void PrintObject(const ClientCommand& command, std::string_view json);

// Reports long work on standard error: nothing in its first second, then one line per second.
class ProgressReporter {
 public:
  explicit ProgressReporter(std::string label) : label_(std::move(label)) {}

  // `fraction` is the completed part of the work, if known.
  void Update(uint64_t row_count, std::optional<double> fraction);

 private:
  std::string label_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point last_report_time_ = start_time_;
};

}  // namespace spantree
