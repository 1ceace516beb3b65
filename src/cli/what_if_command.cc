#include "cli/what_if_command.h"

#include "cli/change_text.h"
#include "cli/numbered_rows.h"
#include "cli/site_name_client.h"
#include "format/csv_validation.h"
#include "format/distinct_link_ids.h"
#include "format/input_file.h"
#include "format/json_responses.h"

namespace spantree {
namespace {

void CheckRowCount(uint64_t row_count) {
  if (row_count <= kMaxUpdatesPerRequest) return;
  throw InputError(fmt::format("the input has more than {} rows, which is the limit of a what-if",
                               kMaxUpdatesPerRequest));
}

std::vector<Update> ReadScenario(const ClientOptions& client_options, ImportOptions options,
                                 SiteNameCollector& site_names) try {
  options.UseSiteNameCollector(site_names);
  InputFile input(options.path);
  options.csv.is_pipe = input.is_pipe();
  if (input.is_seekable()) ValidateCsvFile(input, options.csv, CheckRowCount);
  CsvReader reader(input.stream(), options.csv);
  options.CheckLinkIdColumn(reader);
  std::vector<Update> updates = reader.ReadUpdates(kMaxUpdatesPerRequest + 1);
  if (updates.empty()) throw InputError("the input has no rows");
  CheckRowCount(updates.size());
  if (!input.is_seekable()) CheckPipeHasNoRevisedName(site_names);
  if (!input.is_seekable() && reader.NeedsDistinctIds()) {
    std::vector<LinkId> ids(updates.size());
    std::ranges::transform(updates, ids.begin(), [](const Update& row) { return row.link.id; });
    DistinctLinkIds().AddIds(ids);
  }
  if (!reader.HasField(kLinkIdField)) {
    NumberedRows(client_options, options, 0).CheckIdsAreUnused(updates.size());
  }
  return updates;
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", options.GetInputName(), error.what()));
}

std::string DescribeWhatIf(const WhatIfResult& result, const SiteNameTable& names) {
  const auto& [before, after, change, no_op_indexes] = result;
  const ChangeKinds kinds = SplitByKind(change);
  return fmt::format(
      "version: {}\ntotal_cost: {} -> {}\nlink_count: {} -> {}\nsite_count: {} -> {}\n"
      "component_count: {} -> {}\nlinks: {}\n{}",
      change.version, before.total_cost.ToString(), after.total_cost.ToString(), before.link_count,
      after.link_count, before.site_count, after.site_count, before.component_count,
      after.component_count, FormatChangeCounts(kinds), FormatChangeLines(kinds, names));
}

std::string FormatWhatIfFeatures(const WhatIfResult& result, const SiteNameTable& names,
                                 GeoJsonFormatter& formatter) {
  std::string text;
  formatter.AppendChange(SplitByKind(result.change), names, text);
  formatter.FinishCollection({{"version", result.change.version.value},
                              {"old_total_cost", result.before.total_cost.ToString()},
                              {"total_cost", result.after.total_cost.ToString()}},
                             text);
  return text;
}

}  // namespace

void PrintWhatIf(ClientCommand& command, const ImportOptions& options, SitesFileFlags sites_file,
                 bool prints_site_ids) {
  if (sites_file.path == "-" && options.path == "-") {
    throw InputError("--sites and the updates cannot both be standard input");
  }
  sites_file.drops_leading_zeros = options.has_site_names == false;
  std::optional<GeoJsonFormatter> geojson_formatter;
  if (!sites_file.path.empty()) geojson_formatter.emplace(sites_file);
  SiteNameClient stored_names(command.options());
  SiteNameCollector input_names = stored_names.MakeCollector(options.has_literal_names);
  const std::vector<Update> updates = ReadScenario(command.options(), options, input_names);
  const auto result = command.Await<WhatIfResult>(
      [&](const auto& callback) { command.client().RunWhatIf(updates, callback); });

  SiteNameTable names;
  if (!prints_site_ids) {
    // The lookup of a name that is not stored would need the log's majority.
    stored_names.AddKnownNames(input_names.table());
    names = stored_names.FetchNamesOfChange(result.change);
  }
  if (geojson_formatter) {
    WriteOutput(FormatWhatIfFeatures(result, names, *geojson_formatter));
  } else {
    WriteOutput(command.is_json() ? InsertSiteNames(FormatWhatIf(result), names)
                                  : DescribeWhatIf(result, names));
  }
  if (command.is_json() || result.no_op_indexes.empty()) return;
  const uint32_t first_index = result.no_op_indexes.front();
  fmt::print(stderr,
             "note: {} of {} rows delete or reprice an absent link; the first is row {}, link {}\n",
             result.no_op_indexes.size(), updates.size(), first_index + 1,
             updates.at(first_index).link.id);
}

}  // namespace spantree
