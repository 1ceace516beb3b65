// Prints links as graph.csv, JSON or GeoJSON.
#pragma once

#include <boost/json/object.hpp>

#include "cli/client_command.h"
#include "cli/incomplete_export_marker.h"
#include "format/csv_writer.h"
#include "format/geojson.h"
#include "graph/change_kinds.h"

namespace spantree {

struct SitesFileFlags {
  std::string path;  // Empty without --sites.
  CsvLayout layout;
  std::string encoding;
  bool drops_leading_zeros = false;
};

// Adds --sites and the options of that file, such as --sites-columns. Unless `has_other_csv_input`,
// they also have short names, such as --columns. Returns the option for the encoding.
CLI::Option* AddSitesFileOptions(CLI::App& command, SitesFileFlags& flags,
                                 bool has_other_csv_input = false);

// Formats feature collections, one after another. Each starts with its first call.
class GeoJsonFormatter {
 public:
  // Reads the sites file. Throws InputError.
  explicit GeoJsonFormatter(const SitesFileFlags& flags);

  // `properties` is as in GeoJsonWriter::AppendFeatures.
  void AppendLinks(std::span<const Link> links, const SiteNameTable& names, std::string& output,
                   std::string_view properties = "");
  // Each feature has the property "change": "left", "entered", or "repriced" with an "old_cost".
  void AppendChange(const ChangeKinds& kinds, const SiteNameTable& names, std::string& output);
  // `members` become further members of the collection. Warns of links without a geometry.
  void FinishCollection(const boost::json::object& members, std::string& output);

 private:
  std::optional<GeoJsonWriter> writer_;
  bool is_collection_open_ = false;
  uint64_t unlocated_count_ = 0;
  std::string first_unlocated_row_;
};

struct ExportFlags {
  std::string format;
  SitesFileFlags sites_file;
  bool prints_site_ids = false;
};

// Adds the read options, --format, --site-ids and those of the sites file, and returns the option
// for its encoding.
CLI::Option* AddExportOptions(CLI::App& command, ExportFlags& flags);

using LinkConsumer = std::function<void(std::span<const Link>)>;
// Prints the links that fetch_links(consumer) supplies. It returns the members that follow them in
// JSON and GeoJSON, which must include "version".
void PrintExport(ClientCommand& command, const ExportFlags& flags,
                 const std::function<boost::json::object(const LinkConsumer&)>& fetch_links);

}  // namespace spantree
