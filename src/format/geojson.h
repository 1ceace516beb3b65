// Writes links as GeoJSON features (RFC 7946), with the coordinates of a sites file.
#pragma once

#include <istream>

#include "format/csv_header.h"
#include "graph/link.h"
#include "graph/site_names.h"

namespace spantree {

class GeoJsonWriter {
 public:
  // Reads the sites file; `column_mapping` is as in CsvLayout. Throws InputError.
  GeoJsonWriter(std::istream& sites_input, const std::string& column_mapping,
                std::string_view encoding = {});

  // Appends one line per link, with the commas of a JSON array between them, also across calls.
  // Returns the links whose geometry is null, because a site has no unique position.
  std::vector<Link> AppendFeatures(std::span<const Link> links, const SiteNameTable& names,
                                   std::string& output);

 private:
  struct Site {
    double longitude = 0;
    double latitude = 0;
    std::string name;
    bool is_ambiguous = false;  // Several sites with ids have this name.
  };

  void AddSite(const CsvHeader& header, CsvRecord record);
  const Site* FindSite(SiteId id) const;
  static void AppendLine(const Site& start, const Site& end, std::string& output);
  static void AppendFeature(const Link& link, const Site* start, const Site* end,
                            const SiteNameTable& names, std::string& output);

  boost::unordered_flat_map<SiteId, Site> sites_;
  bool has_features_ = false;
};

}  // namespace spantree
