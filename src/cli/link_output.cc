#include "cli/link_output.h"

#include <CLI/CLI.hpp>
#include <boost/json/serialize.hpp>

#include "cli/site_name_client.h"
#include "format/input_file.h"
#include "format/json_responses.h"

namespace spantree {
namespace {

// Closes the array that is the first member of an object, and then that object.
std::string FormatObjectEnd(const boost::json::object& members) {
  return "]," + serialize(members).substr(1) + '\n';
}

// Formats links part by part.
class ExportFormatter {
 public:
  ExportFormatter(const ExportFlags& flags, bool is_json) : is_json_(is_json) {
    const bool has_sites_file = !flags.sites_file.path.empty();
    if (!flags.format.empty() && (flags.format == "geojson") != has_sites_file) {
      throw InputError("--format geojson needs --sites FILE, and no other format accepts it");
    }
    if (flags.format == "csv" && is_json) throw InputError("--format csv excludes --json");
    if (has_sites_file) {
      geojson_formatter_.emplace(flags.sites_file);
    } else {
      text_ = is_json ? R"({"links":[)" : kGraphCsvHeader;
    }
  }

  std::string FormatLinks(std::span<const Link> links, const SiteNameTable& names) {
    if (geojson_formatter_) {
      geojson_formatter_->AppendLinks(links, names, text_);
    } else if (is_json_) {
      for (const Link& link : links) {
        if (link_count_ > 0 || &link != links.data()) text_ += ',';
        AppendLinkJson(link, text_);
      }
      if (!names.lines().empty()) text_ = InsertSiteNames(text_, names);
    } else {
      if (!incomplete_marker_) incomplete_marker_.emplace();
      csv_writer_.AppendRows(links, names, text_);
    }
    link_count_ += links.size();
    return std::exchange(text_, {});
  }

  void PrintEnd(const boost::json::object& members) {
    std::string details;
    for (const auto& [name, value] : members) {
      if (name == "version") continue;
      details += fmt::format(", {} {}", std::string_view(name),
                             value.is_string() ? value.get_string().c_str() : serialize(value));
    }
    const std::string summary = fmt::format("exported {} links at version {}{}\n", link_count_,
                                            serialize(members.at("version")), details);
    if (geojson_formatter_) {
      geojson_formatter_->FinishCollection(members, text_);
    } else if (is_json_) {
      text_ += FormatObjectEnd(members);
    }
    WriteOutput(text_);
    IncompleteExportMarker::Dismiss();
    fmt::print(stderr, "{}", summary);
  }

  uint64_t link_count() const { return link_count_; }

 private:
  bool is_json_;
  GraphCsvWriter csv_writer_{GraphCsvWriter::PointMarker::kTrailingZero};
  std::optional<GeoJsonFormatter> geojson_formatter_;
  std::optional<IncompleteExportMarker> incomplete_marker_;  // Unclosed JSON needs none.
  std::string text_;  // The header is not printed until the export has started.
  uint64_t link_count_ = 0;
};

}  // namespace

CLI::Option* AddSitesFileOptions(CLI::App& command, SitesFileFlags& flags,
                                 bool has_other_csv_input) {
  const auto list_names = [=](std::string_view name, std::string_view prefix = "--") {
    const std::string long_name = fmt::format("{}sites-{}", prefix, name);
    return has_other_csv_input ? long_name : fmt::format("{}{},{}", prefix, name, long_name);
  };
  command
      .add_option("--sites", flags.path,
                  "Print GeoJSON, with a CSV file of site_id or name, longitude and latitude")
      ->type_name("FILE|-");
  command
      .add_option(list_names("columns"), flags.layout.column_mapping,
                  "The titles in the sites file")
      ->type_name("FIELD=TITLE,...")
      ->needs("--sites");
  command
      .add_option_function<std::string>(
          list_names("delimiter"),
          [&flags](const std::string& text) { flags.layout.delimiter = ParseDelimiter(text); },
          "The delimiter of the sites file; by default it is detected")
      ->needs("--sites");
  command
      .add_flag_function(
          list_names("row-names") + ',' + list_names("row-names", "!--no-"),
          [&flags](int64_t count) { flags.layout.has_row_names = count > 0; },
          "Each row of the sites file starts with a row name that has no title")
      ->needs("--sites");
  if (!has_other_csv_input) {
    command
        .add_flag("--no-site-names", flags.drops_leading_zeros,
                  "Read 007 in the sites file as the id 7, as import does with this flag")
        ->needs("--sites");
  }
  return command
      .add_option(list_names("encoding"), flags.encoding, "The encoding of the sites file")
      ->needs("--sites");
}

GeoJsonFormatter::GeoJsonFormatter(const SitesFileFlags& flags) try {
  InputFile input(flags.path);
  writer_.emplace(input.stream(), flags.layout, flags.encoding, flags.drops_leading_zeros,
                  input.is_pipe());
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", flags.path, error.what()));
}

void GeoJsonFormatter::AppendLinks(std::span<const Link> links, const SiteNameTable& names,
                                   std::string& output, std::string_view properties) {
  if (!std::exchange(is_collection_open_, true)) {
    output += R"({"type":"FeatureCollection","features":[)";
    writer_->StartArray();
  }
  for (const Link& link : writer_->AppendFeatures(links, names, output, properties)) {
    if (++unlocated_count_ == 1) AppendNamedCsvRows({&link, 1}, names, first_unlocated_row_);
  }
}

void GeoJsonFormatter::AppendChange(const ChangeKinds& kinds, const SiteNameTable& names,
                                    std::string& output) {
  AppendLinks(kinds.left, names, output, R"(,"change":"left")");
  AppendLinks(kinds.entered, names, output, R"(,"change":"entered")");
  for (size_t index = 0; index < kinds.repriced.size(); ++index) {
    AppendLinks(
        kinds.repriced.subspan(index, 1), names, output,
        R"(,"change":"repriced","old_cost":)" + kinds.repriced_at_old_costs[index].cost.ToString());
  }
}

void GeoJsonFormatter::FinishCollection(const boost::json::object& members, std::string& output) {
  AppendLinks({}, {}, output);
  output += FormatObjectEnd(members);
  is_collection_open_ = false;
  if (unlocated_count_ == 0) return;
  fmt::print(stderr,
             "warning: {} links have a null geometry, because the sites file lacks a site or its "
             "position, or has its name twice; the first is {}",
             std::exchange(unlocated_count_, 0), std::exchange(first_unlocated_row_, {}));
}

CLI::Option* AddExportOptions(CLI::App& command, ExportFlags& flags) {
  AddReadOptions(command);
  command.add_option("--format", flags.format, "By default csv, or geojson with --sites")
      ->check(CLI::IsMember({"csv", "geojson"}));
  command.add_flag("--site-ids", flags.prints_site_ids, kSiteIdsDescription);
  return AddSitesFileOptions(command, flags.sites_file);
}

void PrintExport(ClientCommand& command, const ExportFlags& flags,
                 const std::function<boost::json::object(const LinkConsumer&)>& fetch_links) {
  ExportFormatter formatter(flags, command.is_json());
  SiteNameClient names(command.options(), !flags.prints_site_ids);
  ProgressReporter progress("exporting");
  formatter.PrintEnd(fetch_links([&](std::span<const Link> links) {
    WriteOutput(formatter.FormatLinks(links, names.FetchExportedNames(FindNamedSites(links))));
    progress.ReportRows(formatter.link_count());
  }));
}

}  // namespace spantree
