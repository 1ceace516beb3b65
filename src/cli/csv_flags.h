// The flags that the CSV reader's errors name, for each command that reads links from CSV.
#pragma once

#include <CLI/CLI.hpp>

#include "format/csv_reader.h"

namespace spantree {

// `csv` must outlive `command`.
inline void AddCsvFlags(CLI::App& command, CsvOptions& csv) {
  command
      .add_option("--columns", csv.layout.column_mapping,
                  "The titles of op, link_id, site_a, site_b or cost, as in 'cost=Length km'")
      ->type_name("FIELD=TITLE,...");
  command.add_flag_callback(
      "--no-header", [&] { csv.layout.has_header = false; },
      "The input has no header; --columns takes indices, as in site_a=1,site_b=2,cost=3");
  command.add_option_function<std::string>(
      "--delimiter", [&](const std::string& text) { csv.layout.delimiter = ParseDelimiter(text); },
      "A character, tab, or space for any run of spaces and tabs; by default it is detected");
  command.add_flag_function(
      "--row-names,!--no-row-names", [&](int64_t count) { csv.layout.has_row_names = count > 0; },
      "Each row starts with a row name that has no title, as in R's write.table");
  command.add_option("--encoding", csv.encoding,
                     "The input's encoding, such as windows-1252 or utf-16; by default UTF-8");
  command.add_flag("--ignore-extra-columns", csv.ignores_extra_columns,
                   "Ignore other columns even if they seem to change a row's meaning");
  command.add_flag("--round-costs", csv.rounds_costs,
                   "Round costs to 17 significant digits, half to even");
  command.add_option_function<std::string>(
      "--decimal-separator",
      [&](const std::string& text) { csv.decimal_separator = ParseDecimalSeparator(text); },
      "point or comma; by default it is detected, and an ambiguous cost is an error");
  // CLI11 runs the callbacks in the order of their definition, so the separator is known here.
  command.add_option_function<std::string>(
      "--cost",
      [&](const std::string& text) {
        csv.constant_cost = ParseConstantCost(text, csv.decimal_separator);
      },
      "The cost of every link, for an input without a cost column");
}

// Both values must outlive `command`.
inline void AddSiteNameFlags(CLI::App& command, std::optional<bool>& has_site_names,
                             bool& has_literal_names) {
  command.add_flag_function(
      "--site-names,!--no-site-names", [&](int64_t count) { has_site_names = count > 0; },
      "Sites may be names; by default if both sites of the first link are");
  command.add_flag(
      "--literal-names", has_literal_names,
      "Accept new site names that resemble a missing value, an id or another name, such as NA");
}

}  // namespace spantree
