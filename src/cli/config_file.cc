#include "cli/config_file.h"

#include <fmt/ranges.h>

// CLI11's own reader ends a value at the first #, even within a string.
#define TOML_ENABLE_FORMATTERS 0
#include <toml++/toml.h>

#include "format/fields.h"
#include "graph/check.h"

namespace spantree {
namespace {

std::string FormatValue(const toml::node& value) {
  if (value.is_string()) return value.as_string()->get();
  if (value.is_integer()) return fmt::to_string(value.as_integer()->get());
  if (value.is_floating_point()) return fmt::to_string(value.as_floating_point()->get());
  throw InputError("expected a string or a number");
}

void ApplyValue(const toml::node& value, CLI::Option& option) {
  std::vector<std::string> texts;
  if (option.get_expected_max() == 0) {
    if (!value.is_boolean()) throw InputError("expected true or false");
    if (value.as_boolean()->get()) texts.emplace_back("true");
  } else if (value.is_array()) {
    for (const toml::node& element : *value.as_array()) texts.push_back(FormatValue(element));
    if (option.get_name() == "--seeds") {
      texts = {fmt::to_string(fmt::join(texts, ","))};
    } else if (option.get_expected_max() == 1) {
      throw InputError("expected one value, not an array");
    }
  } else {
    texts.push_back(FormatValue(value));
  }
  if (option.empty()) option.add_result(texts);
}

void ApplyConfigFile(CLI::App& command, const std::string& path) try {
  for (const auto& [key, value] : toml::parse_file(path)) {
    try {
      CLI::Option* option = command.get_option_no_throw(fmt::format("--{}", key.str()));
      if (option == nullptr || !option->get_configurable()) {
        throw InputError("unknown key; the keys are the flags that --help lists");
      }
      ApplyValue(value, *option);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{} line {}: {}: {}", path, key.source().begin.line,
                                   QuoteValue(key.str()), error.what()));
    }
  }
} catch (const toml::parse_error& error) {
  throw InputError(
      fmt::format("{} line {}: {}", path, error.source().begin.line, error.description()));
}

}  // namespace

void AddConfigFlag(CLI::App& command) {
  command
      .add_option_function<std::string>(
          "--config", [&command](const std::string& path) { ApplyConfigFile(command, path); },
          "A TOML file with a key per flag, like data-dir = \"/srv/x\"; flags take precedence")
      ->check(CLI::ExistingFile)
      ->configurable(false);
}

}  // namespace spantree
