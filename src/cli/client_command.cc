#include "cli/client_command.h"

#include <boost/json.hpp>
#include <cstdio>

#include "format/fields.h"
#include "format/file_streams.h"
#include "format/json_responses.h"
#include "security/tokens.h"

namespace spantree {
namespace {

constexpr const char* kDefaultEndpoints = "127.0.0.1:8000";
constexpr const char* kTokenVariable = "SPANTREE_TOKEN";

struct CommonFlags {
  std::string endpoints = kDefaultEndpoints;
  std::string ca_file;
  std::string token_file;
  bool is_json = false;
  double timeout_seconds = 0;
};

// No flag takes the token itself, because every user of a machine can read a command line.
std::string ReadToken(const std::string& token_file) {
  if (!token_file.empty()) return ParseToken(ReadTextFile(token_file), token_file);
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

CLI::App* ClientCommand::Add(CLI::App& app, const std::string& name, const std::string& description,
                             std::chrono::seconds default_timeout, Body body) {
  CLI::App* command = app.add_subcommand(name, description);
  const auto flags = std::make_shared<CommonFlags>();
  flags->timeout_seconds = static_cast<double>(default_timeout.count());
  command->add_option("--endpoints", flags->endpoints, "Comma-separated HTTP addresses of nodes")
      ->envname("SPANTREE_ENDPOINTS")
      ->capture_default_str();
  command->add_option("--ca-file", flags->ca_file, "The cluster's CA certificate, for HTTPS")
      ->envname("SPANTREE_CA_FILE");
  command->add_option("--token-file", flags->token_file,
                      "File with the access token; by default the token is $SPANTREE_TOKEN");
  command->add_flag("--json", flags->is_json, "Print JSON");
  command->add_option("--timeout", flags->timeout_seconds, "Seconds to retry without progress")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str();
  command->callback([command, flags, body = std::move(body)] {
    const ClientCredentials credentials{flags->ca_file, ReadToken(flags->token_file)};
    ClientOptions options{.endpoints = ParseEndpoints(flags->endpoints, credentials),
                          .distribute_writes = true};
    options.retry_timeout = Duration(static_cast<int64_t>(flags->timeout_seconds * 1e6));
    if (const auto version = FindUnsignedOption(*command, "--min-version")) {
      options.min_version = Version(*version);
    }
    ClientCommand client_command(std::move(options), flags->is_json);
    body(client_command);
  });
  return command;
}

QueryResults ClientCommand::AnswerQuery(const Query& query) {
  return Await<QueryResults>(
      [&](const auto& callback) { client_.AnswerQueries({query}, callback); });
}

boost::json::value ClientCommand::SendRequest(const std::string& method, const std::string& target,
                                              const std::string& body) {
  return Await<boost::json::value>(
      [&](const auto& callback) { client_.SendRequest(method, target, body, callback); });
}

void ClientCommand::ThrowError(const Error& error) {
  throw std::runtime_error(fmt::format("{}: {}", GetErrorCodeName(error.code), error.message));
}

void AddMinVersionOption(CLI::App& command) {
  command
      .add_option("--min-version",
                  "Read this version or a later one from any replica, instead of linearizably")
      ->type_name("UINT");
}

std::optional<uint64_t> FindUnsignedOption(const CLI::App& command, const std::string& name) {
  const CLI::Option* option = command.get_option_no_throw(name);
  if (option == nullptr || option->empty()) return std::nullopt;
  return ParseUnsigned(name, option->as<std::string>());
}

void WriteOutput(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }
}

void PrintObject(const ClientCommand& command, std::string_view json) {
  std::string lines;
  if (!command.is_json()) AppendFieldLines(boost::json::parse(json).as_object(), lines);
  WriteOutput(command.is_json() ? json : lines);
}

void ProgressReporter::Update(uint64_t row_count, std::optional<double> fraction) {
  const auto now = std::chrono::steady_clock::now();
  if (now - last_report_time_ < std::chrono::seconds(1)) return;
  last_report_time_ = now;
  const double elapsed_seconds = std::chrono::duration<double>(now - start_time_).count();
  fmt::print(stderr, "{}: {} rows{}, {:.0f} rows/s\n", label_, row_count,
             fraction ? fmt::format(" ({:.0f}%)", 100 * *fraction) : "",
             static_cast<double>(row_count) / elapsed_seconds);
}

}  // namespace spantree
